#include "core/protocol/ledger/pins.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/ledger/schedule.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

// Those who can do with an older version leave the last few pins to those who cannot.
constexpr int kPinsBeforeSharing = kMaxPins * 3 / 4;
// From this many on, followers that rest move together to free a version.
constexpr int kPinsOfRestingFollowers = kMaxPins / 2;
constexpr int64_t kLongestCountedGapMillis = kPinLease.count() / 12;
constexpr size_t kLongestHolder = 96;

template <typename Repeated, typename Test>
void EraseIf(Repeated& items, const Test& test) {
  items.erase(std::remove_if(items.begin(), items.end(), test), items.end());
}

void DropUnheld(pb::Pins& pins) {
  EraseIf(*pins.mutable_pins(), [](const pb::Pin& pin) { return pin.holds().empty(); });
}

int PinsOfFollowers(const pb::Pins& pins) {
  return static_cast<int>(std::ranges::count_if(pins.pins(), [](const pb::Pin& pin) {
    return std::ranges::all_of(pin.holds(), &pb::Pin::Hold::follower);
  }));
}

// What has changed since an older version includes what has changed since a newer one. So the
// holds of a pin on which all rest can move to the pin before. It picks those who will then have
// the least more to fetch, in proportion.
void MergeRestingPin(pb::Pins& pins) {
  const auto& all = pins.pins();
  const auto cost = [&](int i) {
    return static_cast<double>(all[i].taken() - all[i - 1].taken()) /
           static_cast<double>(pins.millis() - all[i].taken() + 1);
  };
  int best = 0;
  for (int i = 1; i < all.size(); ++i) {
    if (!std::ranges::all_of(all[i].holds(), &pb::Pin::Hold::resting)) continue;
    if (best == 0 || cost(i) < cost(best)) best = i;
  }
  if (best == 0) return;
  pins.mutable_pins(best - 1)->mutable_holds()->MergeFrom(all[best].holds());
  pins.mutable_pins()->DeleteSubrange(best, 1);
}

// Followers never wait for each other to let go. If they are all fetching, one that finishes will.
bool MakeRoomForFollower(pb::Pins& pins) {
  if (PinsOfFollowers(pins) >= kPinsOfRestingFollowers || LimitedPins(pins) >= kMaxPins) {
    MergeRestingPin(pins);
  }
  const int held = PinsOfFollowers(pins);
  return held == 0 || (held < kPinsBeforeSharing && LimitedPins(pins) < kMaxPins);
}

bool CanShareNewest(const pb::Pins& pins, const pb::PinRequest& request) {
  const pb::Pin& newest = *pins.pins().rbegin();
  return newest.version() >= pins.tables_changed() ||
         (request.at_least() != 0 && newest.version() >= request.at_least()) ||
         pins.millis() - newest.taken() < request.max_age_millis() ||
         (request.may_be_older() && LimitedPins(pins) >= kPinsBeforeSharing);
}

Version Take(pb::Pins& pins, const pb::PinRequest& request, PinAsker asker, pb::Pin now,
             Version resharded_at) {
  int holds = 0;
  for (const pb::Pin& pin : pins.pins()) holds += pin.holds_size();
  if (holds >= kMaxPinHolds) {
    throw InvalidArgument(
        fmt::format("the job has {} snapshots open, which is the limit: close one", holds));
  }
  const bool is_first = pins.pins().empty() || pins.pins().rbegin()->version() <= resharded_at;
  if (is_first ||
      (!CanShareNewest(pins, request) && (!request.follower() || MakeRoomForFollower(pins)))) {
    if (!request.of_worker() && LimitedPins(pins) >= kMaxPins) {
      throw InvalidArgument(fmt::format(
          "snapshots of {} versions are open, which is the limit: close one", LimitedPins(pins)));
    }
    now.set_taken(pins.millis());
    *pins.add_pins() = std::move(now);
  }
  pb::Pin& pin = *pins.mutable_pins()->rbegin();
  pb::Pin::Hold& hold = *pin.add_holds();
  hold.set_session(asker.session);
  hold.set_sequence(asker.sequence);
  hold.set_follower(request.follower());
  hold.set_of_worker(request.of_worker());
  if (request.holder().size() <= kLongestHolder) hold.set_holder(request.holder());
  hold.set_lapses(pins.millis() + kPinLease.count());
  return pin.version();
}

}  // namespace

int LimitedPins(const pb::Pins& pins) {
  return static_cast<int>(std::ranges::count_if(pins.pins(), [](const pb::Pin& pin) {
    return !std::ranges::all_of(pin.holds(), &pb::Pin::Hold::of_worker);
  }));
}

pb::Pin MomentOf(const pb::LedgerState& state) {
  pb::Pin pin;
  pin.set_version(state.version());
  pin.set_minimum(state.minimum());
  pin.set_progress(state.progress());
  if (const auto bound = BoundAt(state.schedule(), state.minimum())) pin.set_bound(*bound);
  return pin;
}

Version RunPinRequest(pb::Pins& pins, const pb::PinRequest& request, PinAsker asker, pb::Pin now,
                      Version resharded_at) {
  if (request.hold() == 0) return Take(pins, request, asker, std::move(now), resharded_at);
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

void DropFollowers(pb::Pins& pins) {
  for (pb::Pin& pin : *pins.mutable_pins())
    EraseIf(*pin.mutable_holds(), [](const auto& hold) { return hold.follower(); });
  DropUnheld(pins);
}

Version SetResting(pb::Pins& pins, PinAsker holder, bool resting) {
  for (pb::Pin& pin : *pins.mutable_pins()) {
    for (pb::Pin::Hold& hold : *pin.mutable_holds()) {
      if (hold.session() != holder.session || hold.sequence() != holder.sequence) continue;
      hold.set_resting(resting);
      return pin.version();
    }
  }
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
