#include <fmt/core.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "client/serving/promotion.h"
#include "client/serving/tracker.h"
#include "runtime/config/job.h"

namespace paceline {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kLongestInterval = std::chrono::hours(1);
constexpr Duration kFreshEnough = 750ms;
constexpr int kMostCatchUps = 4;
constexpr Duration kPauseAfterError = 250ms;
// While the job has no newer snapshot to give.
constexpr Duration kPauseBeforeRetry = 20ms;
constexpr Duration kBetweenLooksAtJobFile = 1s;

Time Now() { return std::chrono::steady_clock::now(); }

// What tells a job from one that has been built in its place.
std::vector<std::string> IdentityOf(const Job& job) {
  std::vector<std::string> identity = {job.credentials.job_id};
  for (const pb::Node& node : job.CoordinatorNodes()) identity.push_back(node.address());
  return identity;
}

}  // namespace

class Follower::State {
 public:
  State(const Job& job, const FollowOptions& options)
      : interval_(std::chrono::duration_cast<Duration>(options.interval)),
        job_file_(job.file),
        tables_(options.tables),
        averaged_(options.averaged),
        gate_(options.promoted ? std::make_unique<PromotionLoader>(tables_) : nullptr),
        identity_(IdentityOf(job)),
        tracker_(std::make_unique<Tracker>(job_file_, tables_, averaged_)),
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
    // The job may have got its steps back, so an earlier refusal counts only at the deadline.
    const uint64_t refused_views = tracker_->RefusedViews();
    changed_.notify_all();
    while (!changed_.wait_until(lock,
                                std::min(deadline.value_or(Time::max()), Now() + kInterruptPeriod),
                                [&] { return fresh_at_ >= asked; })) {
      if (refusal_ && (!latest_ || (gate_ && refused_at_ >= asked)))
        std::rethrow_exception(refusal_);
      tracker_->ThrowIfRefused(refused_views);
      if (deadline && Now() >= *deadline) {
        tracker_->ThrowIfRefused(0);
        throw Unavailable(
            (loading_.empty()
                 ? "timed out waiting for the job's newest version: " + tracker_->Obstacle()
                 : "timed out: the promoted version is still being read from " + loading_) +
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
    set_interrupt_check([this, stop] { return stop.stop_requested() || JobWasRebuilt(); });
    while (!stop.stop_requested()) {
      const Time start = Now();
      const std::optional<Version> before = copied_;
      const bool failed = !TryLook(start);
      tracker_->Tidy();
      std::unique_lock lock(mutex_);
      if (failed || (copied_ == before && !needs_.empty())) {
        changed_.wait_for(lock, stop, failed ? kPauseAfterError : kPauseBeforeRetry,
                          [] { return false; });
      }
      if (failed) continue;
      changed_.wait_until(lock, stop, start + interval_, [&] { return wanted_at_ > fresh_at_; });
    }
  }

  // Reads the job file again, unless the job has answered lately.
  bool JobWasRebuilt() {
    if (successor_ || Now() < job_seen_at_ + kBetweenLooksAtJobFile) return successor_.has_value();
    job_seen_at_ = Now();
    try {
      if (auto identity = IdentityOf(LoadJob(job_file_)); identity != identity_) {
        successor_ = std::move(identity);
      }
    } catch (const std::exception&) {
      return false;  // The folder is being removed or written.
    }
    return successor_.has_value();
  }

  // The new job's versions and shards have nothing to do with the old one's.
  void FollowSuccessor() {
    std::vector<std::string> identity = std::exchange(successor_, std::nullopt).value();
    auto tracker = std::make_unique<Tracker>(job_file_, tables_, averaged_);
    tracker->Log("the follower has found another job in " + job_file_);
    identity_ = std::move(identity);
    needs_.clear();
    copied_.reset();
    const std::scoped_lock lock(mutex_);
    std::swap(tracker_, tracker);
  }

  bool TryLook(Time start) {
    try {
      if (JobWasRebuilt()) FollowSuccessor();
      Look(start);
      return true;
    } catch (const Interrupted&) {
      return false;
    } catch (const Unavailable& error) {
      NoteTrouble(start, error, nullptr);
    } catch (const SnapshotLost& error) {
      NoteTrouble(start, error, nullptr);
    } catch (const std::exception& error) {
      NoteTrouble(start, error, std::current_exception());
    }
    return false;
  }

  void Look(Time start) {
    const Version needed = tracker_->NeededVersion();
    job_seen_at_ = Now();
    if (gate_) return LookAtPromotion(start);
    needs_[needed] = start;
    std::unique_lock lock(mutex_);
    if (!copied_ || *copied_ < needed) {
      // Followers that look at about the same time share a snapshot, as a job keeps few.
      const Duration max_age = wanted_at_ > fresh_at_ ? Duration{} : interval_ / 2;
      lock.unlock();
      std::optional<Model> model = tracker_->Advance(needed, max_age);
      lock.lock();
      // A rebuilt job is empty until it is restored, and the old model is of more use.
      if (model && (copied_ || !latest_ || latest_->tables().empty() || !model->tables().empty())) {
        copied_ = model->version();
        latest_ = std::move(model);
      }
      if (!copied_ && latest_) throw Unavailable("the new job has no tables yet");
      if (!copied_) return;
    }
    const auto unmet = needs_.upper_bound(*copied_);
    if (unmet != needs_.begin()) fresh_at_ = std::prev(unmet)->second;
    needs_.erase(needs_.begin(), unmet);
    trouble_.clear();
    changed_.notify_all();
  }

  void LookAtPromotion(Time start) {
    const pb::Promotion promotion = tracker_->Promotion();
    NoteLoading(promotion.path());
    std::optional<Model> model = gate_->Load(promotion, [&] {
      NoteLoading("");
      tracker_->NeededVersion();
      return tracker_->Promotion();
    });
    const std::scoped_lock lock(mutex_);
    loading_.clear();
    if (model) latest_.swap(model);  // The old one is freed outside the lock.
    fresh_at_ = start;
    trouble_.clear();
    changed_.notify_all();
  }

  void NoteLoading(const std::string& path) {
    const std::scoped_lock lock(mutex_);
    loading_ = path;
  }

  void NoteTrouble(Time start, const std::exception& error, std::exception_ptr refusal) {
    needs_.clear();
    const std::scoped_lock lock(mutex_);
    loading_.clear();
    refusal_ = std::move(refusal);
    refused_at_ = start;
    const std::string before = std::exchange(trouble_, error.what());
    if (latest_ && (before.empty() || (gate_ && refusal_ && before != trouble_))) {
      tracker_->Log(fmt::format("the follower stays at version {} for now: {}", latest_->version(),
                                trouble_));
    }
  }

  const Duration interval_;
  const std::string job_file_;
  const std::vector<std::string> tables_;
  const bool averaged_;
  const std::unique_ptr<PromotionLoader> gate_;  // With one, nothing comes from the replicas.
  // The thread's own.
  std::vector<std::string> identity_;
  std::optional<std::vector<std::string>> successor_;
  Time job_seen_at_ = Now();
  std::unique_ptr<Tracker> tracker_;  // Replaced under the lock, which lets others ask it too.
  std::optional<Version> copied_;     // The latest of this job's versions to be served.
  std::map<Version, Time> needs_;  // The version that held all that was acknowledged at that time.

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<Model> latest_;
  Time fresh_at_ = Time::min();
  Time wanted_at_ = Now();  // When somebody last began to wait.
  std::string loading_;     // The promoted export that is being read.
  std::string trouble_;
  std::exception_ptr refusal_;  // An error that waiting may not mend.
  Time refused_at_;             // When the look that met it began.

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
  if (options.promoted && options.averaged) {
    throw InvalidArgument(
        "a promoted export is served as it is. Leave out `averaged` here, and give it to `export`");
  }
  Follower follower(std::make_shared<Follower::State>(LoadJob(job), options));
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
