#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/protocol/coordinator/replica_roster.h"
#include "core/protocol/ledger/ledger.h"

namespace paceline {

// Takes a reshard from copy to copy, and to its fence. See ledger/resharding.h.
//
// For the last copy it holds the job: no round is sealed until the fence, which must follow that
// copy at once. So any other round ends the hold, as a new coordinator's first does.
class Resharder {
 public:
  Resharder(Host& host, const ReplicaRoster& roster, const Ledger& tip)
      : host_(host), roster_(roster), tip_(tip) {}

  void OnFilled(Peer from, const pb::Filled& filled);
  // Call on each tick and after each answer, once this generation has committed a round.
  void Review();
  void OnCommit(const pb::Manifest& manifest);

  bool holds() const { return held_until_.has_value(); }
  bool WantsRound() const { return next_.reshard_case() != pb::Manifest::RESHARD_NOT_SET; }
  void Complete(pb::Manifest& manifest) const;
  // For people. Empty unless a reshard is under way.
  std::string Progress() const;

 private:
  struct Server {
    std::string name;
    ShardIndex shard;
    pb::Filled filled;
    Time heard;
    bool has_answered = false;
  };

  const pb::Copy& copy() const { return tip_.state().resharding().copy(); }
  void Meet();
  void SendFills();
  void Plan();
  bool HasRoom();
  void PlanCopy(bool whole, bool is_last);
  void OnSetback(std::string cause);
  const Server* FindSilent(Duration silence) const;
  const Server* FindFailed(pb::Filled::Failure failure) const;
  bool AllHaveCopy() const;

  Host& host_;
  const ReplicaRoster& roster_;
  const Ledger& tip_;
  std::map<Peer, Server> servers_;
  pb::Manifest next_;  // Only its part for the reshard.
  bool next_is_last_ = false;
  Time sent_at_;
  Time copied_at_;
  std::optional<Duration> last_copy_;  // How long it took.
  Duration longest_copy_{};
  std::optional<Time> held_until_;
  int setbacks_ = 0;
  int losses_ = 0;       // Of those, the ones that may be for want of memory.
  std::string setback_;  // The latest.
};

}  // namespace paceline
