#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/driver.h"
#include "core/protocol/ledger/pins.h"
#include "paceline/paceline.h"

namespace paceline {

struct Observer::State {
  struct Renewal {
    Time due = std::chrono::steady_clock::now() + kPinRenewalInterval;
    uint64_t command = 0;  // Until it is answered.
  };

  explicit State(const std::string& job);
  ~State() { driver.Stop(); }

  void RenewHolds(Session& session);

  Driver driver;
  std::map<uint64_t, Renewal> holds;  // On pinned versions. The driver's lock guards them.
};

// A hold on a pinned version.
struct Snapshot::State {
  ~State();

  // Renews or releases the hold, and lets a follower's `base` rest. It gives up after a moment.
  void Tell(bool release, uint64_t base) const;

  std::shared_ptr<Observer::State> observer;
  uint64_t hold = 0;
  Version version = 0;
  std::set<TableId> loading;  // A rollback makes the job forget which these were.
  // For a follower.
  bool rides = false;        // Tell returns at once, and the job hears of it in its next round.
  Version base_version = 0;  // Where the request's `base` was.
  uint64_t base_after = 0;   // The hold that rests once this is released.
};

std::shared_ptr<Snapshot::State> TakeSnapshot(std::shared_ptr<Observer::State> observer,
                                              const pb::PinRequest& request, Deadline deadline);

}  // namespace paceline
