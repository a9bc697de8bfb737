#pragma once

#include <map>
#include <memory>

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

  std::shared_ptr<Observer::State> observer;
  uint64_t hold = 0;
  Version version = 0;
};

std::shared_ptr<const Snapshot::State> TakeSnapshot(std::shared_ptr<Observer::State> observer,
                                                    const pb::PinRequest& request,
                                                    Deadline deadline);

}  // namespace paceline
