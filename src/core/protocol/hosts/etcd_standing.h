#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/protocol/hosts/etcd_seats.h"
#include "core/protocol/hosts/record_floor.h"

namespace paceline {

// By seated member: the ticket with which it may start as a founder, or 0 if it is left out.
using Founders = std::vector<uint64_t>;

// What a host tells the others about its etcd member.
struct EtcdStanding {
  uint64_t roster = 0;    // A hash of the members that its job file lists.
  uint64_t run = 0;       // Random, and new for each of its processes. 0 without one.
  uint64_t founding = 0;  // Which cluster that process belongs to.
  Founders founders;      // Of that cluster, if the process is one of them and has had no leader.
  bool led = false;       // It answers as part of a majority.
  // It has been led since its host started, and has lost nothing since. So a majority of such
  // members knows of every commit.
  bool unbroken = false;
  // Offers to found a new cluster. It is random, and good for one start.
  uint64_t ticket = 0;
  RecordFloor floor;
  std::vector<size_t> unheard;  // The members whose hosts did not answer this one, for `can-stop`.

  bool operator==(const EtcdStanding&) const = default;
};

// By member. None for one whose host does not answer.
using EtcdSurvey = std::span<const std::optional<EtcdStanding>>;

RecordFloor HighestFloorIn(EtcdSurvey survey);
// As a working majority has them, or else as the highest floor that is heard of.
EtcdSeats SeatsIn(EtcdSurvey survey, std::span<const EtcdCandidate> members);

}  // namespace paceline
