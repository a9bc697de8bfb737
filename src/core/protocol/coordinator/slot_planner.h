#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/record_keeper.h"
#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// Decides who holds each slot. A move starts with a newcomer that follows the shard without a vote,
// and ends in the very write that commits a round which a majority of the new holders has logged.
// Every stage is in the commit record, so another coordinator carries on where this one stops.
class SlotPlanner {
 public:
  SlotPlanner(Host& host, const ReplicaRoster& roster, RecordKeeper& keeper, EventLog& event_log);

  // Starts a move in each shard that needs one, if spares are there for all that it asks. The
  // operator repeats it for a shard's next. Returns why not; empty if they are under way or done.
  std::string OnRequest(const pb::MoveRequest& request);
  // Sends spares to the slots of replicas that have been away for this long, and to those that
  // crowd a shard into one host or zone.
  void Review(Duration patience);
  // A sentence for each shard that one host or zone could stop, in a job that has others.
  std::vector<std::string> Warnings() const;
  // Whether an operator has moved or drained it, and it has been offered no slot since.
  bool WasVacated(const std::string& server) const;
  // Takes the shard's move one stage on, with the record's next write. `logged` is the slot map
  // that the prepared round holds.
  void Promote(uint32_t shard, const pb::SlotMap& logged);

 private:
  using Position = ReplicaRoster::Position;
  using Spare = ReplicaRoster::Spare;
  // Of a newcomer, or of a holder since it last served.
  struct Trouble {
    std::optional<Time> away_since;
    Time last_away;
    uint64_t boot = 0;
    int boots = 0;
    std::set<uint64_t> loads = {};  // The boots in which it was heard to read its disk.
  };

  std::string Plan(Position at, const pb::MoveRequest& request, Assignments& plan) const;
  // The same, whatever other move the shard has.
  std::string SeatSpare(Position at, const pb::MoveRequest& request, Assignments& plan) const;
  const pb::Assignment* MoveOf(uint32_t shard, const Assignments& plan) const;
  const Spare* BestSpare(Position at, const pb::MoveRequest& request,
                         const Assignments& plan) const;
  std::pair<size_t, size_t> Crowding(Position at, const pb::Node& node,
                                     const Assignments& plan = {}) const;
  bool IsDecisive(size_t others) const {
    return 2 * (others + 1) >= roster_.voters() && others > 0;
  }
  void Replace(Duration patience);
  void Watch(const ReplicaRoster::Slot& slot, Duration patience, Trouble& trouble) const;
  void Spread(uint32_t shard, Duration patience);
  void Adopt(Assignments plan, std::string_view why);
  void Note(std::string text) { event_log_.Note("move", std::move(text)); }

  Host& host_;
  const ReplicaRoster& roster_;
  RecordKeeper& keeper_;
  EventLog& event_log_;
  std::map<Peer, Trouble> troubles_;
  std::set<Peer> failed_;             // Spares whose moves were called off. Others are tried first.
  std::map<Peer, Time> spare_since_;  // Reachable ever since.
};

}  // namespace paceline
