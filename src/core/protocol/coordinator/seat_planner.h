#pragma once

#include <optional>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/exposure.h"

namespace paceline {

// Gives the seat of a lost member of etcd to a spare. It only writes that in the commit record, and
// the spare's host does the rest.
//
// It also keeps the members' entries among the slot map's releases. A spare that the operator has
// released is away for as long as its host is, and may be seated later. One that has left is
// retired there too, so that the replicas know of it.
class SeatPlanner {
 public:
  SeatPlanner(const CoordinatorConfig& config, RecordKeeper& keeper, const Exposure& exposure,
              EventLog& event_log)
      : config_(config),
        members_(config.etcd_members),
        keeper_(keeper),
        exposure_(exposure),
        event_log_(event_log) {}

  // Replaces a member that has been away for this long.
  void Review(Duration patience);
  // Empty unless a spare has given one zone the majority.
  std::string Warning() const;

 private:
  void ReviewSeats(const EtcdSeats& seats, Duration patience);
  bool IsGoneForGood(const pb::Node& spare, Duration patience) const;
  void ReviewRelease(const pb::Node& spare, Releases& releases);
  void UpdateReleases();
  // The seated members but `except` that are in this one's zone.
  size_t InZoneOf(size_t member, const EtcdSeats& seats, size_t except) const;
  std::optional<size_t> BestSpare(const EtcdSeats& seats, size_t leaver) const;
  void Retire(size_t leaver, std::optional<size_t> successor);

  const CoordinatorConfig& config_;
  const std::vector<EtcdCandidate>& members_;
  RecordKeeper& keeper_;
  const Exposure& exposure_;
  EventLog& event_log_;
};

}  // namespace paceline
