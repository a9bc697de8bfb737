#pragma once

#include <optional>

#include "core/base/time.h"
#include "core/protocol/ledger/schedule.h"
#include "core/protocol/wire/control.pb.h"

namespace paceline {

// Decides when the rows of a worker's next step are asked for. It only saves bytes and time:
// whether they may be used is checked by the read. See journal/early-rows.md.
class PrefetchTiming {
 public:
  // Older rows begin to cost loss.
  static constexpr Clock kOldest = 3;

  // The worker has named rows in its step at `clock`. A laggard's next step will skip clocks.
  void OnPrefetch(Time now, Clock clock, int64_t bound, bool lags) {
    if (!asked_ || asked_->clock != clock) asked_ = {now, clock, bound, lags};
  }

  // Call it after each view, until the next step reads.
  bool IsDue(Time now, const pb::LedgerView& view) {
    if (!asked_) return false;
    const Clock next = asked_->clock + 1;
    const Clock saved_below = view.worker().next_clock();
    if (!asked_->all_saved && saved_below >= asked_->clock) asked_->all_saved = now;
    if (saved_below < next - kOldest) return false;
    if (asked_->lags && now < asked_->at + 2 * compute_ / 3) return false;
    if (!asked_->all_saved && commits_early_) return false;
    const bool is_held = asked_->bound != kAsync && view.minimum() < next - asked_->bound;
    asked_->was_held = asked_->was_held || is_held;
    return !is_held;
  }

  // A download takes about half as long as an upload with its commit, which begins just before a
  // read. If the compute has room for both, rows wait for the commit, and none is fetched twice.
  void OnRead(Time now, Clock clock) {
    if (!asked_ || clock <= asked_->clock) return;
    compute_ = now - asked_->at;
    const Time saved = asked_->all_saved.value_or(now);
    const Time pushed = std::exchange(last_read_, now).value_or(asked_->at);
    commits_early_ = saved + (saved - pushed) / 2 < now;
    was_held_ = asked_->was_held;
    asked_.reset();
  }

  // The share of the step that the bound cost, if its read `waited` so long for the rows. A short
  // wait costs nothing, since the wave's exchange runs beside it.
  float HeldShare(Duration waited) const {
    const Duration lost = waited - compute_ / kComputesPerExchange;
    if (!was_held_ || lost <= Duration{}) return 0;
    return static_cast<float>(ToSeconds(lost) / ToSeconds(compute_ + waited));
  }

 private:
  static constexpr int kComputesPerExchange = 8;

  struct Asked {
    Time at;
    Clock clock = 0;
    int64_t bound = 0;
    bool lags = false;
    std::optional<Time> all_saved;  // When its earlier steps were.
    bool was_held = false;          // By the bound alone, for a time.
  };

  std::optional<Asked> asked_;
  // Of the last step.
  std::optional<Time> last_read_;
  Duration compute_{};
  bool commits_early_ = false;
  bool was_held_ = false;
};

}  // namespace paceline
