#pragma once

#include <set>

#include "core/protocol/coordinator/client_roster.h"
#include "core/protocol/coordinator/complaints.h"

namespace paceline {

// A machine's own transfers can keep its link's queue so full that every other connection stands
// still. From here that looks like a pause, and only those that receive the transfers know better.
// So before a worker or a replica is given up, they are asked. Their answers go to the rosters.
class Inquirer {
 public:
  Inquirer(Host& host, const Ledger& ledger, ClientRoster& clients, const ReplicaRoster& replicas,
           const Primaries& primaries)
      : host_(host),
        ledger_(ledger),
        clients_(clients),
        replicas_(replicas),
        primaries_(primaries) {}

  void Review(const Complaints& complaints);

 private:
  bool IsInDoubt(const Client& client) const;
  bool IsInDoubt(ReplicaRoster::Position at, const Reach& reach) const;
  void AddClients(std::set<Peer>& witnesses) const;

  Host& host_;
  const Ledger& ledger_;
  ClientRoster& clients_;
  const ReplicaRoster& replicas_;
  const Primaries& primaries_;
  Time asked_at_;
};

}  // namespace paceline
