#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/record_keeper.h"
#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

bool IsRetired(const std::string& server, const Releases& releases);

// In a job with spare machines, retires the servers of a silent machine once others hold all of
// their slots. They get no slot again, so no later step is theirs alone, and no recovery need wait
// for them. See journal/spare-machines.md.
class LostMachines {
 public:
  LostMachines(const CoordinatorConfig& config, const Host& host, const ReplicaRoster& roster,
               RecordKeeper& keeper, EventLog& event_log);

  void Review(Duration patience);

 private:
  struct Machine {
    std::vector<std::string> servers;
    bool began_with_slots = false;
    Time heard;
  };

  bool IsReplaced(const Machine& machine) const;
  bool AreShardsSpread() const;
  void Retire(const std::string& host, const Machine& machine);

  const Host& host_;
  const ReplicaRoster& roster_;
  RecordKeeper& keeper_;
  EventLog& event_log_;
  std::map<std::string, Machine, std::less<>> machines_;  // By host. None without spare machines.
};

}  // namespace paceline
