#pragma once

#include <set>
#include <string>

#include "core/protocol/coordinator/client_roster.h"

namespace paceline {

// A rollback ends every membership, and a worker in mid-batch rejoins only at its next call.
// Lockstep's next step waits for it, or the batches of the others would weigh more.
class RollbackWait {
 public:
  RollbackWait(const Ledger& ledger, const ClientRoster& clients)
      : ledger_(ledger), clients_(clients) {}

  void BeforeCommit(const pb::Manifest& manifest, Time now);
  // Call after each commit, and now and then.
  void Review(Time now);
  const std::set<std::string>& awaited() const { return awaited_; }

 private:
  bool IsComing(const std::string& name) const;

  const Ledger& ledger_;
  const ClientRoster& clients_;
  Time since_;
  bool all_paused_ = false;  // Ranks that all pause before a clock take it together.
  std::set<std::string> removed_;
  std::set<std::string> awaited_;
};

}  // namespace paceline
