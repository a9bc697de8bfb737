#pragma once

#include <algorithm>
#include <optional>

#include "core/protocol/timing/workers.h"
#include "core/protocol/wire/control.pb.h"

namespace paceline {

// A worker's side of the coordinator's Quorum. After a step that read the tower, the next read of
// it waits until the coordinator releases the worker, or until a deadline.
class QuorumWait {
 public:
  void OnBegin() {
    read_tower_ = asked_for_preview_ = false;
    tower_progress_.reset();
  }

  void OnTowerRead(double progress, bool asked_for_preview) {
    tower_progress_ = std::min(tower_progress_.value_or(progress), progress);
    asked_for_preview_ = asked_for_preview_ || asked_for_preview;
  }
  bool asked_for_preview() const { return asked_for_preview_; }

  void FillStep(pb::Step& step) const {
    if (tower_progress_ > step.read_progress()) step.set_tower_progress(*tower_progress_);
  }

  // `steps` counts the worker's pushes. `bounded` is whether this step and the next have a bound.
  void OnPush(uint64_t steps, bool bounded) {
    follows_ = read_tower_ && bounded;
    awaited_ = follows_ ? steps : 0;
    waiting_since_.reset();
  }

  void OnView(const pb::View::Fleet& fleet) {
    if (fleet.released() >= awaited_) awaited_ = 0;
    if (fleet.longest_wait() > 0) longest_wait_ = FromSeconds(fleet.longest_wait());
  }

  // `cycle` is the worker's own step with its input.
  bool TryRead(Time now, bool may_wait, Duration cycle) {
    read_tower_ = true;
    if (!waiting_since_) waiting_since_ = now;
    const Duration longest = std::max(
        {longest_wait_, timing::kCyclesToAwaitQuorum * cycle, timing::kLeastWaitForQuorum});
    if (may_wait && awaited_ != 0 && now - *waiting_since_ < longest) return false;
    awaited_ = 0;
    waiting_since_.reset();
    return true;
  }

  // Whether the last TryRead was false.
  bool Waits() const { return waiting_since_.has_value(); }

  void FillBeat(pb::WorkerBeat& beat) const {
    beat.set_follows_waves(follows_);
    beat.set_awaits_wave(awaited_);
  }

 private:
  // Of the open step.
  bool read_tower_ = false;
  bool asked_for_preview_ = false;
  std::optional<double> tower_progress_;

  bool follows_ = false;
  uint64_t awaited_ = 0;
  std::optional<Time> waiting_since_;
  Duration longest_wait_{};
};

}  // namespace paceline
