#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/exposure.h"
#include "core/protocol/coordinator/record_keeper.h"
#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

bool IsRetired(const std::string& server, const Releases& releases);
// The names of those on its host.
std::vector<std::string> ServersBeside(const pb::Node& node, const CoordinatorConfig& config);

// In a job with spare machines, retires the servers of a silent machine once they hold no
// slot. They get none again, so no later step is theirs alone, and no recovery need wait for them.
// See journal/spare-machines.md.
class LostMachines {
 public:
  LostMachines(const CoordinatorConfig& config, const Host& host, const ReplicaRoster& roster,
               const Exposure& exposure, RecordKeeper& keeper, EventLog& event_log);

  void Review(Duration patience);

 private:
  struct Machine {
    pb::Node any_server;
    std::vector<std::string> servers;
    std::vector<std::string> first_holders;  // Those that the job file gives a slot.
    Time heard;
  };

  bool IsAwaitedWithoutSlot(const Machine& machine) const;
  bool WasUsed(const Machine& machine) const;
  bool IsLostSpare(const Machine& machine, Duration patience) const;
  bool AreShardsSpread() const;
  void Retire(const Machine& machine);

  const Host& host_;
  const ReplicaRoster& roster_;
  const Exposure& exposure_;
  RecordKeeper& keeper_;
  EventLog& event_log_;
  std::map<std::string, Machine, std::less<>> machines_;  // By host. None without spare machines.
};

}  // namespace paceline
