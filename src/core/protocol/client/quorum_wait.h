#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/protocol/timing/workers.h"
#include "core/protocol/wire/control.pb.h"
#include "core/protocol/wire/ids.h"

namespace paceline {

// A worker's side of the coordinator's Quorum. After a step that read the tower, the next read of
// it waits until the coordinator releases the worker, or until a deadline.
class QuorumWait {
 public:
  void OnBegin() {
    read_tower_ = asked_for_preview_ = false;
    tower_progress_.reset();
  }

  void OnTowerRead(double progress) {
    tower_progress_ = std::min(tower_progress_.value_or(progress), progress);
    read_in_ = fleet_wave_;
  }
  // See PrefetchTiming::HeldShare.
  void OnEarlyRows(float held_share) { held_share_ = std::max(held_share_, {held_share}); }
  void AskForPreview() { asked_for_preview_ = true; }
  // A loop that waits for its tickets gains nothing by previews.
  void OnTicketWait() { waited_for_ticket_ = true; }
  bool WantsPreviews() const { return asked_for_preview_ && !waited_for_ticket_; }

  // Whether no wave has been released since the step read its tower.
  bool IsInWave() const { return read_tower_ && read_in_ == fleet_wave_; }
  bool HasMissedWave() const { return read_tower_ && !IsInWave() && fleet_clock_ >= 0; }
  // Of the present wave's steps, or -1.
  Clock fleet_clock() const { return fleet_clock_; }

  // Of a read that the open step makes now.
  pb::Cohort CohortOfRead() const {
    pb::Cohort cohort;
    if (!follows_) return cohort;
    cohort.set_early(awaited_ != 0);
    cohort.set_wave(fleet_wave_ + (cohort.early() ? 1 : 0));
    cohort.set_stray(cohort.early() ? read_in_ != fleet_wave_ : pushed_in_ == fleet_wave_);
    return cohort;
  }
  // Of the step that has just been pushed.
  pb::Cohort CohortOfPush() const {
    pb::Cohort cohort;
    if (!follows_) return cohort;
    cohort.set_wave(read_in_);
    cohort.set_stray(!IsInWave());
    return cohort;
  }

  void FillStep(pb::Step& step) const {
    if (tower_progress_ > step.read_progress()) step.set_tower_progress(*tower_progress_);
  }

  // `steps` counts the worker's pushes. `bounded` is whether this step and the next have a bound.
  void OnPush(uint64_t steps, bool bounded) {
    follows_ = read_tower_ && bounded;
    awaited_ = follows_ ? steps : 0;
    previews_ = follows_ && WantsPreviews();
    pushed_in_ = fleet_wave_;
    last_held_share_ = std::exchange(held_share_, std::nullopt);
    waited_for_ticket_ = false;
    waiting_since_.reset();
  }

  // True if it releases the worker.
  bool OnView(const pb::View::Fleet& fleet) {
    if (fleet.longest_wait() > 0) longest_wait_ = FromSeconds(fleet.longest_wait());
    if (fleet.wave() >= fleet_wave_) fleet_clock_ = fleet.has_clock() ? fleet.clock() : -1;
    fleet_wave_ = std::max(fleet_wave_, fleet.wave());
    return fleet.released() >= awaited_ && std::exchange(awaited_, 0) != 0;
  }
  Duration longest_wait() const { return longest_wait_; }
  bool follows() const { return follows_; }
  // Whether its last step said that it reads previews.
  bool previews() const { return previews_; }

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
    beat.set_reads_previews(previews_);
    if (last_held_share_) beat.set_held_rows_share(*last_held_share_);
  }

 private:
  // Of the open step.
  bool read_tower_ = false;
  bool asked_for_preview_ = false;
  std::optional<double> tower_progress_;
  Stamp read_in_ = 0;
  std::optional<float> held_share_;

  std::optional<float> last_held_share_;
  Stamp fleet_wave_ = 0;
  Stamp pushed_in_ = 0;
  Clock fleet_clock_ = -1;
  bool waited_for_ticket_ = false;  // Since the last push.
  bool previews_ = false;
  bool follows_ = false;
  uint64_t awaited_ = 0;
  std::optional<Time> waiting_since_;
  Duration longest_wait_{};
};

}  // namespace paceline
