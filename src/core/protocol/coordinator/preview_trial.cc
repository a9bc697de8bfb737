#include "core/protocol/coordinator/preview_trial.h"

#include <algorithm>
#include <utility>

#include "core/protocol/wire/fleet_size.h"

namespace paceline {
namespace {

constexpr int kWavesToSettle = 3;
constexpr int kWavesToTime = 12;
// Doubled for each trial that changes nothing.
constexpr int kWavesBetweenTrials = 128;
constexpr int kMostDoublings = 4;
// A quicker preview is better than any commit, and a short one leaves too little to gain.
constexpr double kSuspectShareOfCommit = 0.5;
constexpr Duration kShortestSuspectTransfer = 40ms;

}  // namespace

void PreviewTrial::OnWave(const Totals& totals, Duration commit) {
  // A crowd's exact waves take twice as long, so a trial would cost seconds.
  if (totals.workers >= kCrowd) {
    *this = {};
    return;
  }
  if (waves_to_wait_ > 0) {
    --waves_to_wait_;
    return;
  }
  const double steps = totals.steps - began_.steps;
  if (waves_timed_++ == 0 || totals.workers != began_.workers || steps < 0) {
    began_ = totals;
    waves_timed_ = 1;
  } else if (waves_timed_ > kWavesToTime && steps > 0) {
    Judge(steps / ToSeconds(totals.at - began_.at),
          FromSeconds((totals.transfer_seconds - began_.transfer_seconds) / steps), commit);
  }
}

void PreviewTrial::Judge(double pace, Duration transfer, Duration commit) {
  if (const auto to_beat = std::exchange(pace_to_beat_, std::nullopt)) {
    const bool has_won = pace > *to_beat;
    if (!has_won) previews_ = !previews_;
    lost_trials_ = has_won ? 0 : std::min(lost_trials_ + 1, kMostDoublings);
    return Wait(kWavesBetweenTrials << lost_trials_);
  }
  const bool is_suspect = transfer > kShortestSuspectTransfer &&
                          ToSeconds(transfer) > kSuspectShareOfCommit * ToSeconds(commit);
  if (previews_ && !is_suspect) return Wait(0);
  pace_to_beat_ = pace;
  previews_ = !previews_;
  Wait(kWavesToSettle);
}

void PreviewTrial::Wait(int waves) {
  waves_to_wait_ = waves;
  waves_timed_ = 0;
}

}  // namespace paceline
