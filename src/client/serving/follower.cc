#include <fmt/core.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "client/serving/tracker.h"

namespace paceline {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kLongestInterval = std::chrono::hours(1);
constexpr Duration kFreshEnough = 750ms;
constexpr int kMostCatchUps = 4;
constexpr Duration kPauseAfterError = 250ms;

Time Now() { return std::chrono::steady_clock::now(); }

}  // namespace

class Follower::State {
 public:
  State(const std::string& job, const FollowOptions& options)
      : interval_(std::chrono::duration_cast<Duration>(options.interval)),
        tracker_(job, options.tables),
        thread_(std::bind_front(&State::Run, this)) {}

  Model Latest() {
    const std::scoped_lock lock(mutex_);
    return latest_.value();
  }

  Duration Staleness() {
    const std::scoped_lock lock(mutex_);
    return Now() - fresh_at_;
  }

  Model Wait(Deadline deadline) {
    std::unique_lock lock(mutex_);
    const Time asked = wanted_at_ = Now();
    changed_.notify_all();
    while (!changed_.wait_until(lock,
                                std::min(deadline.value_or(Time::max()), Now() + kInterruptPeriod),
                                [&] { return fresh_at_ >= asked; })) {
      if (!latest_ && refusal_) std::rethrow_exception(refusal_);
      if (deadline && Now() >= *deadline) {
        throw Unavailable("timed out waiting for the job's newest version: " + tracker_.Obstacle() +
                          (trouble_.empty() ? "" : "; the last try ended with: " + trouble_));
      }
      lock.unlock();
      if (IsInterrupted()) throw Interrupted("interrupted while waiting for a follower");
      lock.lock();
    }
    return latest_.value();
  }

 private:
  void Run(const std::stop_token& stop) {
    set_interrupt_check([stop] { return stop.stop_requested(); });
    while (!stop.stop_requested()) {
      const Time start = Now();
      const bool failed = !TryLook(start);
      tracker_.Tidy();
      std::unique_lock lock(mutex_);
      changed_.wait_until(lock, stop, failed ? Now() + kPauseAfterError : start + interval_,
                          [&] { return !failed && wanted_at_ > fresh_at_; });
    }
  }

  bool TryLook(Time start) {
    try {
      Look(start);
      return true;
    } catch (const Interrupted&) {
      return false;
    } catch (const Unavailable& error) {
      NoteTrouble(error, nullptr);
    } catch (const SnapshotLost& error) {
      NoteTrouble(error, nullptr);
    } catch (const std::exception& error) {
      NoteTrouble(error, std::current_exception());
    }
    return false;
  }

  void Look(Time start) {
    const Version needed = tracker_.NeededVersion();
    needs_[needed] = start;
    std::unique_lock lock(mutex_);
    if (!latest_ || latest_->version() < needed) {
      // Followers that look at about the same time share a snapshot, as a job keeps few.
      const Duration max_age = wanted_at_ > fresh_at_ ? Duration{} : interval_ / 2;
      lock.unlock();
      std::optional<Model> model = tracker_.Advance(max_age);
      if (!model) return;
      lock.lock();
      latest_ = std::move(model);
    }
    const auto unmet = needs_.upper_bound(latest_->version());
    if (unmet != needs_.begin()) fresh_at_ = std::prev(unmet)->second;
    needs_.erase(needs_.begin(), unmet);
    trouble_.clear();
    changed_.notify_all();
  }

  void NoteTrouble(const std::exception& error, std::exception_ptr refusal) {
    needs_.clear();
    const std::scoped_lock lock(mutex_);
    refusal_ = std::move(refusal);
    if (std::exchange(trouble_, error.what()).empty() && latest_) {
      tracker_.Log(fmt::format("the follower stays at version {} for now: {}", latest_->version(),
                               trouble_));
    }
  }

  const Duration interval_;
  // The thread's own.
  Tracker tracker_;
  std::map<Version, Time> needs_;  // The version that held all that was acknowledged at that time.

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<Model> latest_;
  Time fresh_at_ = Time::min();
  Time wanted_at_ = Now();  // When somebody last began to wait.
  std::string trouble_;
  std::exception_ptr refusal_;  // An error that waiting may not mend.

  std::jthread thread_;
};

Model Follower::latest() const { return state_->Latest(); }
Model Follower::wait(Timeout timeout) const { return state_->Wait(DeadlineAfter(timeout)); }
std::chrono::duration<double> Follower::staleness() const { return state_->Staleness(); }

Follower follow(const std::string& job, const FollowOptions& options) {
  if (!(options.interval.count() >= 0.01 && options.interval <= kLongestInterval)) {
    throw InvalidArgument(fmt::format("interval must be from 0.01 to {} seconds, not {}",
                                      kLongestInterval.count(), options.interval.count()));
  }
  Follower follower(std::make_shared<Follower::State>(job, options));
  const Deadline deadline = DeadlineAfter(options.timeout);
  follower.wait(options.timeout);
  // A large first copy is seconds old when it is whole, and what it has missed takes a while too.
  for (int i = 0; i < kMostCatchUps && follower.staleness() > kFreshEnough; ++i) {
    try {
      follower.wait(deadline ? Timeout(std::max(*deadline - Now(), Duration{})) : std::nullopt);
    } catch (const Unavailable&) {
      break;
    }
  }
  return follower;
}

}  // namespace paceline
