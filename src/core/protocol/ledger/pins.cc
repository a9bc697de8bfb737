#include "core/protocol/ledger/pins.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/ledger/schedule.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

// Those who can do with an older version leave the last few pins to those who cannot.
constexpr int kPinsBeforeSharing = kMaxPins * 3 / 4;
constexpr int64_t kLongestCountedGapMillis = kPinLease.count() / 12;

template <typename Repeated, typename Test>
void EraseIf(Repeated& items, const Test& test) {
  items.erase(std::remove_if(items.begin(), items.end(), test), items.end());
}

void DropUnheld(pb::Pins& pins) {
  EraseIf(*pins.mutable_pins(), [](const pb::Pin& pin) { return pin.holds().empty(); });
}

bool CanShareNewest(const pb::Pins& pins, const pb::PinRequest& request) {
  if (pins.pins().empty()) return false;
  const pb::Pin& newest = *pins.pins().rbegin();
  return newest.version() >= pins.tables_changed() ||
         pins.millis() - newest.taken() < request.max_age_millis() ||
         (request.may_be_older() && pins.pins_size() >= kPinsBeforeSharing);
}

Version Take(pb::Pins& pins, const pb::PinRequest& request, PinAsker asker, pb::Pin now) {
  int holds = 0;
  for (const pb::Pin& pin : pins.pins()) holds += pin.holds_size();
  if (holds >= kMaxPinHolds) {
    throw InvalidArgument(
        fmt::format("the job has {} snapshots open, which is the limit: close one", holds));
  }
  if (!CanShareNewest(pins, request)) {
    if (pins.pins_size() >= kMaxPins) {
      throw InvalidArgument(fmt::format(
          "snapshots of {} versions are open, which is the limit: close one", pins.pins_size()));
    }
    now.set_taken(pins.millis());
    *pins.add_pins() = std::move(now);
  }
  pb::Pin& pin = *pins.mutable_pins()->rbegin();
  pb::Pin::Hold& hold = *pin.add_holds();
  hold.set_session(asker.session);
  hold.set_sequence(asker.sequence);
  hold.set_lapses(pins.millis() + kPinLease.count());
  return pin.version();
}

}  // namespace

pb::Pin MomentOf(const pb::LedgerState& state) {
  pb::Pin pin;
  pin.set_version(state.version());
  pin.set_minimum(state.minimum());
  pin.set_progress(state.progress());
  if (const auto bound = BoundAt(state.schedule(), state.minimum())) pin.set_bound(*bound);
  return pin;
}

Version RunPinRequest(pb::Pins& pins, const pb::PinRequest& request, PinAsker asker, pb::Pin now) {
  if (request.hold() == 0) return Take(pins, request, asker, std::move(now));
  for (pb::Pin& pin : *pins.mutable_pins()) {
    auto& holds = *pin.mutable_holds();
    const auto hold = std::find_if(holds.begin(), holds.end(), [&](const pb::Pin::Hold& each) {
      return each.session() == asker.session && each.sequence() == request.hold();
    });
    if (hold == holds.end()) continue;
    const Version version = pin.version();
    if (request.release()) {
      holds.erase(hold);
      DropUnheld(pins);
    } else {
      hold->set_lapses(pins.millis() + kPinLease.count());
    }
    return version;
  }
  if (!request.release()) throw InvalidArgument(kSnapshotLapsed);
  return 0;
}

void NoteTablesChanged(pb::Pins& pins, Version version) { pins.set_tables_changed(version); }

void ExpirePins(pb::Pins& pins, int64_t unix_millis) {
  // Coordinators' clocks may differ, or jump.
  const int64_t gap = unix_millis - pins.last_unix_millis();
  pins.set_millis(pins.millis() + std::clamp<int64_t>(gap, 0, kLongestCountedGapMillis));
  pins.set_last_unix_millis(unix_millis);
  for (pb::Pin& pin : *pins.mutable_pins()) {
    EraseIf(*pin.mutable_holds(), [&](const auto& hold) { return hold.lapses() < pins.millis(); });
  }
  DropUnheld(pins);
}

}  // namespace paceline
