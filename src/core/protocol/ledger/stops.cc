#include "core/protocol/ledger/stops.h"

#include <algorithm>

#include "core/base/hash.h"
#include "core/protocol/ledger/rules.h"

namespace paceline {
namespace {

constexpr int kNamesKept = 1024;

void AddStop(pb::LedgerState& state) {
  state.set_stops(state.stops() + 1);
  state.set_stopped_member(state.last_member());
}

bool CountFinalStop(pb::LedgerState& state) {
  if (state.finally_stopped_member() == state.last_member()) return false;
  AddStop(state);
  state.set_finally_stopped_member(state.last_member());
  return true;
}

bool CountNamedStop(const pb::Command::Stop& stop, pb::LedgerState& state) {
  auto& stops = *state.mutable_named_stops();
  const uint64_t name = HashOf(stop.name());
  const auto earlier = std::ranges::find(stops, name, &pb::NamedStop::name);
  if (earlier != stops.end() && earlier->last_member() >= stop.first_member()) {
    // Until another follows it, it also reaches the workers that have connected since.
    if (earlier->number() == state.stops()) {
      earlier->set_last_member(state.last_member());
      state.set_stopped_member(state.last_member());
    }
    return false;
  }
  if (earlier != stops.end()) stops.erase(earlier);
  if (stops.size() == kNamesKept) stops.erase(stops.begin());
  AddStop(state);
  pb::NamedStop& added = *stops.Add();
  added.set_name(name);
  added.set_last_member(state.last_member());
  added.set_number(state.stops());
  return true;
}

bool CountStopAsBefore(const pb::Command::Stop& stop, pb::LedgerState& state) {
  if (state.rules() >= kRulesWithStoppedMembers) state.set_stopped_member(state.last_member());
  if (stop.seen() < state.stops()) return false;
  state.set_stops(state.stops() + 1);
  return true;
}

}  // namespace

// Only requests before rules 11 have `extends`. Their outcomes hold these very words.
std::string StopError(const pb::Command::Stop& stop, const pb::LedgerState& state) {
  if (stop.extends() && stop.seen() < state.cleared_stop()) {
    return "this worker is still under an earlier stop, after which others have trained again. "
           "To stop them too, call clear_stop() first. If the call is for that earlier stop, "
           "make it only while worker.stopped is false";
  }
  return "";
}

bool CountStop(const pb::Command::Stop& stop, pb::LedgerState& state) {
  if (state.rules() < kRulesWithNamedStops) return CountStopAsBefore(stop, state);
  return stop.name().empty() ? CountFinalStop(state) : CountNamedStop(stop, state);
}

void ListStops(const pb::LedgerState& state, uint64_t heard,
               google::protobuf::RepeatedPtrField<pb::NamedStop>& stops) {
  const auto& all = state.named_stops();
  stops.Add(std::ranges::lower_bound(all, heard, {}, &pb::NamedStop::number), all.end());
}

}  // namespace paceline
