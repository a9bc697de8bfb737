#pragma once

#include <map>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/shard_director.h"

namespace paceline {

// Tells the job's history to those who get no views or directives, but may know of steps that it
// lacks: clients that have seen a version that it never made, and servers without a slot.
//
// To a deposed coordinator, everybody seems to know more. So each is told only once this generation
// has been confirmed since it was heard.
class Outsiders {
 public:
  Outsiders(Host& host, const ReplicaRoster& roster, RecordKeeper& keeper, ShardDirector& director,
            EventLog& event_log)
      : host_(host), roster_(roster), keeper_(keeper), director_(director), event_log_(event_log) {}

  // Both only once this generation has committed.
  void OnClientAhead(Peer client, Version seen, Peer via);
  void Review();

 private:
  struct Ahead {
    Version seen = 0;
    Peer via = 0;  // The standby that passed its beat on, if any.
  };
  // Those that one confirmation serves.
  struct Batch {
    std::map<Peer, Ahead> clients;
    std::map<Peer, uint64_t> boots;  // Of servers.
    uint64_t record_ticket = 0;
    Stamp replicas_ticket = 0;
  };

  void Gather();
  void TellClient(Peer client, const Ahead& ahead);
  void TellServer(Peer server, uint64_t boot);

  Host& host_;
  const ReplicaRoster& roster_;
  RecordKeeper& keeper_;
  ShardDirector& director_;
  EventLog& event_log_;
  std::map<Peer, Ahead> ahead_;
  std::optional<Batch> batch_;
  Version noted_ = 0;  // The highest lost version that an event names.
};

}  // namespace paceline
