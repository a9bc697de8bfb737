#pragma once

#include <optional>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/exposure.h"

namespace paceline {

// Gives the seat of a lost member of etcd to a spare. It only writes that in the commit record, and
// the spare's host does the rest.
class SeatPlanner {
 public:
  SeatPlanner(const CoordinatorConfig& config, RecordKeeper& keeper, const Exposure& exposure,
              EventLog& event_log)
      : members_(config.etcd_members), keeper_(keeper), exposure_(exposure), event_log_(event_log) {}

  // Replaces a member that has been away for this long.
  void Review(Duration patience);
  // A spare that is drained while its host is silent is retired, so that no founding waits for it.
  void OnVacate(const pb::MoveRequest& request);

 private:
  std::optional<size_t> BestSpare(const EtcdSeats& seats, size_t leaver) const;
  void Retire(size_t leaver, std::optional<size_t> successor);

  const std::vector<EtcdCandidate>& members_;
  RecordKeeper& keeper_;
  const Exposure& exposure_;
  EventLog& event_log_;
};

}  // namespace paceline
