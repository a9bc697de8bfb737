#pragma once

#include <optional>

#include "core/protocol/coordinator/client_roster.h"

namespace paceline {

// Chooses the bound under `mode auto`: the tightest in the operator's range at which the fleet
// hardly waits at the gate. It forgets all at a takeover, since the ledger has the range.
class BoundTuner {
 public:
  BoundTuner(const Ledger& ledger, ClientRoster& clients) : ledger_(ledger), clients_(clients) {}

  // Call at even intervals.
  void Sample();
  // The bound that the next round should schedule, if another is better.
  std::optional<int64_t> Change() const;

 private:
  // What the gate has done under the present bound, from one minimum on.
  struct Spell {
    Clock from = 0;
    int samples = 0;
    double waiting = 0;    // The sum of the fleet's shares that waited for the gate.
    bool reached = false;  // A worker has wanted the last clock that the bound allows.
  };

  const Ledger& ledger_;
  ClientRoster& clients_;
  std::optional<Spell> spell_;
};

}  // namespace paceline
