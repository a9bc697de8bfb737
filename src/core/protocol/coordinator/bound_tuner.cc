#include "core/protocol/coordinator/bound_tuner.h"

#include <algorithm>

#include "core/protocol/wire/fleet_size.h"

namespace paceline {
namespace {

// Waiting costs at once, and a bound that nobody uses costs little. So it widens quickly.
constexpr double kShareWorthWidening = 0.02;
constexpr Clock kClocksToWiden = 2;
constexpr Clock kClocksToTighten = 32;

}  // namespace

void BoundTuner::Sample() {
  const pb::LedgerState& state = ledger_.state();
  if (!state.started() || ledger_.live().empty()) return;
  const pb::ModeChange& mode = *state.schedule().rbegin();
  if (state.minimum() < mode.from_clock()) return;
  if (!spell_ || spell_->from < mode.from_clock() ||
      (state.minimum() - spell_->from >= kClocksToTighten && !Change())) {
    spell_ = {.from = state.minimum()};
  }
  ++spell_->samples;
  // Then it is the window that holds the workers, and no bound would free them.
  if (state.horizon() < state.minimum() + mode.bound()) return;
  double waiting = clients_.tally().needs_gate;
  if (clients_.tally().at_horizon > 0) spell_->reached = true;
  // Early rows need the gate of the clock after their worker's. See journal/hot-rows.md.
  for (const auto& client : clients_.all()) {
    const pb::WorkerBeat& beat = client->beat.worker();
    if (!beat.has_held_rows_share() || clients_.WorkerOf(*client) == nullptr) continue;
    if (beat.held_rows_share() > 0) waiting += std::min(beat.held_rows_share(), 1.0F);
    if (beat.wanted_clock() >= state.horizon() - 1) spell_->reached = true;
  }
  spell_->waiting += waiting / static_cast<double>(ledger_.live().size());
}

std::optional<int64_t> BoundTuner::Change() const {
  if (ledger_.state().schedule().empty()) return std::nullopt;
  const pb::ModeChange& mode = *ledger_.state().schedule().rbegin();
  if (!mode.has_range()) return std::nullopt;
  // Among many, some first steps are always slow. See journal/the-first-seconds.md.
  if (ledger_.state().minimum() == 0 && ledger_.live().size() >= kCrowd)
    return mode.bound() < mode.range().most() ? std::optional(mode.range().most()) : std::nullopt;
  if (!spell_ || spell_->from < mode.from_clock()) return std::nullopt;
  const Clock clocks = ledger_.state().minimum() - spell_->from;
  int64_t bound = mode.bound();
  if (clocks >= kClocksToWiden && spell_->waiting > kShareWorthWidening * spell_->samples) {
    bound = std::min(2 * bound, mode.range().most());
  } else if (clocks >= kClocksToTighten && !spell_->reached) {
    bound = std::max(bound - 1, mode.range().least());
  }
  return bound != mode.bound() ? std::optional(bound) : std::nullopt;
}

}  // namespace paceline
