// How much of a clock the gradient of one sparse row stands for.
#pragma once

#include <map>

#include "core/model/expiry.h"
#include "core/model/stored_table.h"

namespace paceline {

// Progress stamps count these parts of a clock.
constexpr int32_t kTicksPerClock = 1024;

inline uint64_t TicksOf(uint64_t progress) {
  return progress / (kProgressPerClock / kTicksPerClock);
}

inline bool SpansClocks(const TableUpdate& update) {
  return update.round != nullptr && update.round->steps > 1 && update.round->share > 1;
}

// A row's gradient stands for all the time since its last one, up to a clock: in lockstep a rare
// row gets a whole update each time, and short rounds must not shrink that. In a long round it
// stands for as many clocks as pushed to it.
class RowRules {
 public:
  RowRules(const TableUpdate& update, uint64_t progress)
      : update_(update),
        now_(TicksOf(progress)),
        of_round_(update.rule(update.share)),
        of_clock_(update.share >= 1 ? of_round_ : update.rule(1)) {}

  const UpdateRule& of_round() const { return of_round_; }

  // `steps` is 1 unless the round spans clocks.
  const UpdateRule& Of(float stamp, uint32_t steps) {
    if (steps == 1) return Since(stamp);
    const auto [rule, is_new] = by_steps_.try_emplace(steps);
    if (is_new) rule->second = update_.rule(ClocksOf(steps));
    return rule->second;
  }

 private:
  const UpdateRule& Since(float stamp) {
    const int32_t ticks = SinceStamp(stamp, now_);
    if (ticks < 0 || ticks >= kTicksPerClock) return of_clock_;
    if (ticks <= update_.share * kTicksPerClock + 1) return of_round_;
    if (ticks != last_ticks_) last_ = update_.rule(static_cast<double>(ticks) / kTicksPerClock);
    last_ticks_ = ticks;
    return last_;
  }

  // A sum does not say which steps they were, so this is the mean over all choices of that many.
  // It is exact for a lone worker, and for a row that all steps push to.
  double ClocksOf(uint32_t steps) const {
    const TableRound& round = *update_.round;
    const double in_a_clock = round.steps / round.share;
    double missed = 1;
    for (uint32_t i = 0; i < std::min(steps, round.steps); ++i)
      missed *= std::max(1 - in_a_clock / (round.steps - i), 0.0);
    return round.share * (1 - missed);
  }

  const TableUpdate& update_;
  uint64_t now_;
  UpdateRule of_round_;
  UpdateRule of_clock_;
  UpdateRule last_;
  int32_t last_ticks_ = -1;
  std::map<uint32_t, UpdateRule> by_steps_;
};

}  // namespace paceline
