#include "core/protocol/ledger/former_runs.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>

#include "core/protocol/ledger/fleet.h"

namespace paceline {
namespace {

bool AnyoneTrains(const Ledger& ledger) {
  const auto trains = [&](Ledger::Member member) {
    return Trains(ledger.record(member), ledger.record(member).part(), ledger.state());
  };
  return std::ranges::any_of(ledger.live(), trains) || std::ranges::any_of(ledger.parked(), trains);
}

std::string WithoutDigits(std::string name) {
  std::erase_if(name, absl::ascii_isdigit);
  return name;
}

bool TookPartInRun(const pb::WorkerRecord& worker, const pb::LedgerState& state) {
  return worker.part().turn() > state.fleet().first_turn();
}

// Once all have left, only its name says that a newcomer is one more rank of their run.
bool IsLateRank(const pb::Join& join, const pb::LedgerState& state) {
  if (join.default_name()) return false;
  const std::string stem = WithoutDigits(join.name());
  return std::ranges::any_of(state.workers(), [&](const pb::WorkerRecord& other) {
    return TookPartInRun(other, state) && WithoutDigits(other.name()) == stem;
  });
}

}  // namespace

std::optional<uint64_t> JoinRunAsBefore(const Ledger& ledger, pb::LedgerState& state,
                                        const pb::WorkerRecord& worker, const pb::Join& join,
                                        bool resumes, int64_t unix_millis) {
  pb::FleetRecord& fleet = *state.mutable_fleet();
  const auto is_young = [&] {
    return !IsPastStartTimeout(unix_millis - fleet.began_unix_millis(), state);
  };
  const auto belongs = [&] {
    return resumes || (!TookPartInRun(worker, state) && IsLateRank(join, state));
  };
  if (!state.started() || (!AnyoneTrains(ledger) && !(is_young() && belongs()))) {
    fleet.set_first_turn(FrontOf(fleet));
    fleet.set_began_unix_millis(unix_millis);
  }
  if (resumes || TookPartInRun(worker, state)) return std::nullopt;
  return is_young() ? fleet.first_turn() : FrontOf(fleet);
}

}  // namespace paceline
