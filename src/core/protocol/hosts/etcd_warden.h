// How hosts agree, with no etcd to agree through, on when each may run its etcd member.
//
// An old disk looks like a clean reboot, and its member has forgotten votes and commits. So after
// every start a host proves itself, in one of two ways. A majority of the others may add its member
// afresh. Or else it hears from all of them, and the longest logs start first. See
// journal/hosts.md.
#pragma once

#include <optional>
#include <span>

#include "core/base/time.h"
#include "core/protocol/hosts/etcd_standing.h"

namespace paceline {

struct EtcdDecision {
  enum Action : uint8_t {
    kWait,   // Change nothing.
    kRun,    // From its data.
    kJoin,   // As a new member, which only a majority of the others can add.
    kFound,  // An empty cluster, with the others. The replicas supply what the record held.
  };
  Action action = kWait;
  uint64_t founding = 0;  // To join or to found.

  bool operator==(const EtcdDecision&) const = default;
};

// Decides for one member, from its host's start to its end.
class EtcdWarden {
 public:
  // By member. None for one whose host does not answer. The entry for itself is ignored.
  using Survey = std::span<const std::optional<EtcdStanding>>;

  // After this many in a row, the member's data counts as damaged.
  static constexpr int kMostFailedStarts = 3;
  // Members that have all been heard elect a leader in much less, unless their data cannot agree.
  static constexpr Duration kLongestElection = std::chrono::seconds(15);

  EtcdWarden(size_t member, const EtcdStanding& on_disk) : member_(member), own_(on_disk) {}

  const EtcdStanding& standing() const { return own_; }

  // Ask whenever the member has no leader.
  EtcdDecision Decide(Survey survey, Time now);
  // The operator gives up on the hosts that do not answer, and on what etcd holds.
  void GoOn(uint64_t founding) { consented_founding_ = founding; }

  void OnStarted(const EtcdDecision& decision);
  void OnHealth(bool has_leader);
  void OnEnded(bool has_data);

 private:
  EtcdDecision DecideWithAllHeard(std::span<const EtcdStanding> all, Time now);
  bool IsNextToStart(std::span<const EtcdStanding> all) const;

  size_t member_;
  EtcdStanding own_;
  bool running_ = false;
  int failed_starts_ = 0;  // Since it last had a leader.
  uint64_t consented_founding_ = 0;
  uint64_t awaited_founding_ = 0;  // Whose election it has been waiting for, if any.
  Time awaited_since_;
};

}  // namespace paceline
