// How hosts agree, with no etcd to agree through, on what each should do about its etcd member.
//
// A member that has lost its data has also lost its votes, so it may never come back under its old
// identity. But an empty folder looks the same on the first day and after a lost disk. So hosts
// tell each other which founding of the cluster their data is from.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace paceline {

struct EtcdStanding {
  uint64_t founding = 0;     // Counts from 1. 0 for a member without data.
  bool established = false;  // That cluster has had a leader.

  bool operator==(const EtcdStanding&) const = default;
};

struct EtcdDecision {
  enum Action : uint8_t {
    kRun,      // From its data.
    kDiscard,  // Its data is of a cluster that the others have given up.
    kJoin,     // As a new member of a running cluster.
    kFound,    // A new cluster, with the others.
    kWait,     // For a host that does not answer.
  };
  Action action = kWait;
  uint64_t founding = 0;  // To join or to found.

  bool operator==(const EtcdDecision&) const = default;
};

// `others` has none for a member whose host does not answer.
EtcdDecision DecideAboutEtcd(const EtcdStanding& own,
                             std::span<const std::optional<EtcdStanding>> others);

}  // namespace paceline
