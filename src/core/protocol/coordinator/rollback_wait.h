#pragma once

#include <optional>
#include <string>

#include "core/protocol/coordinator/client_roster.h"

namespace paceline {

// A rollback ends every membership, and a worker in mid-batch rejoins only at its next call.
// Lockstep's next step waits for it, or the batches of the others would weigh more.
class RollbackWait {
 public:
  RollbackWait(const Ledger& ledger, const ClientRoster& clients)
      : ledger_(ledger), clients_(clients), rolled_back_at_(ledger.state().rolled_back_at()) {}

  // Call after each commit, and now and then.
  void Review(Time now);
  // One of the workers that hold the step, or nothing.
  const std::string& awaited() const { return awaited_; }

 private:
  bool IsComing(const pb::WorkerRecord& worker) const;

  const Ledger& ledger_;
  const ClientRoster& clients_;
  Version rolled_back_at_;
  std::optional<Time> since_;
  std::string awaited_;
};

}  // namespace paceline
