#include "core/protocol/client/step_timer.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "core/protocol/timing/workers.h"

namespace paceline {
namespace {

// Room for a worker at the fleet's pace to finish despite noise.
constexpr double kSlack = 0.1;
// In lockstep the whole fleet waits out whatever room the last worker uses. But a trim gives up a
// whole micro-batch, so where those are long it does not pay to save a small part of one.
constexpr double kLeastSlackInLockstep = 0.04;
constexpr int kMicroBatchesPerSlack = 5;
// Nobody has waited for a dropped step, which may have hung for any time. So it counts as no longer
// than this, or than so many usual ones.
constexpr Duration kLongestDropped = 10s;
constexpr int kGrowthByDropped = 3;

}  // namespace

void StepTimer::Begin(Time now, bool lockstep) {
  lockstep_ = lockstep;
  begun_ = now;
  micro_batch_begun_.reset();
  suspended_.reset();
  trimmed_ = false;
}

// A step's opening read is paid once, so it says nothing of how long the next micro-batch takes.
void StepTimer::OnRead(Time now) {
  if (!micro_batch_begun_) micro_batch_begun_ = now;
}

bool StepTimer::OutOfTime(Time now, float pace_seconds) {
  if (trimmed_ || pace_seconds <= 0) return trimmed_;
  micro_batch_ = now - std::exchange(micro_batch_begun_, now).value_or(begun_);
  const Duration most = FromSeconds(pace_seconds * kSlack);
  const Duration least = lockstep_ ? FromSeconds(pace_seconds * kLeastSlackInLockstep) : most;
  const Duration slack = std::clamp(micro_batch_ / kMicroBatchesPerSlack, least, most);
  trimmed_ = now + micro_batch_ > begun_ + FromSeconds(pace_seconds) + slack + timing::kTrimJitter;
  return trimmed_;
}

Duration StepTimer::End(Time now, double done, bool counts) {
  const Duration elapsed = now - begun_;
  if (done > 0) {
    whole_step_ = trimmed_
                      ? std::max(elapsed + micro_batch_, FromSeconds(ToSeconds(elapsed) / done))
                      : elapsed;
    if (counts) cycle_ = input_ + whole_step_;
    NoteCycle(input_ + whole_step_, counts);
  }
  input_ = {};
  input_since_ = now;
  return elapsed;
}

void StepTimer::NoteCycle(Duration cycle, bool counts) {
  if (!counts) cycle = std::min(cycle, std::max(kLongestDropped, kGrowthByDropped * usual_));
  latest_.at(cycles_++ % latest_.size()) = cycle;
  auto longest = latest_;
  std::ranges::sort(longest, std::greater());
  usual_ = longest.at(cycles_ > 1 ? 1 : 0);
}

Duration StepTimer::EndInput(Time now) {
  if (!input_since_) return {};
  input_ = std::max(now - *std::exchange(input_since_, std::nullopt), Duration{});
  return input_;
}

void StepTimer::Suspend(Time now) {
  input_since_.reset();
  if (!suspended_) suspended_ = now;
}

Duration StepTimer::Resume(Time now) {
  const Duration away = now - std::exchange(suspended_, std::nullopt).value_or(now);
  begun_ += away;
  if (micro_batch_begun_) *micro_batch_begun_ += away;
  return away;
}

void StepTimer::OnBlocked(Duration blocked) {
  if (input_since_) *input_since_ += blocked;
}

}  // namespace paceline
