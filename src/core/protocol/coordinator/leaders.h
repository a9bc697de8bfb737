#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/coordinator/machine_health.h"
#include "core/protocol/coordinator/record_keeper.h"

namespace paceline {

// Keeps the two roles that every commit waits for off slow machines: the active coordinator's, and
// that of etcd's leader. Standbys report, and the active coordinator decides.
class Leaders {
 public:
  Leaders(const CoordinatorConfig& config, CoordinatorHost& host, const ReplicaRoster& roster,
          RecordKeeper& keeper, MachineHealth& health)
      : config_(config), host_(host), roster_(roster), keeper_(keeper), health_(health) {}

  void OnStandbyBeat(Peer from, const pb::StandbyBeat& beat);
  void Tick(bool sequences);

 private:
  struct Moves {
    std::optional<Time> last;
    size_t count = 0;
  };

  void OnCoordinatorMeters(Peer coordinator, const Meters& meters);
  void Report(Meters meters);
  void PlaceCoordinator();
  void PlaceEtcdLeader();
  // One of the candidates that is fit, and another each time, since a move may fail. None if the
  // last move was only just asked for.
  std::optional<std::string> Successor(std::vector<std::string> candidates, Duty duty);

  const CoordinatorConfig& config_;
  CoordinatorHost& host_;
  const ReplicaRoster& roster_;
  RecordKeeper& keeper_;
  MachineHealth& health_;
  std::optional<Time> reviewed_;
  std::map<Peer, std::optional<Time>> could_lead_;  // When each standby last said so.
  std::map<Duty, Moves> moves_;
};

}  // namespace paceline
