#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <tuple>
#include <vector>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/machine_health.h"
#include "core/protocol/coordinator/recovery.h"
#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// What the workers say of one shard's replicas.
struct Reach {
  std::vector<uint32_t> unreached;  // By slot: the workers that it does not answer.
  bool costly = false;              // The primary's silence has cost as much as a change would.
};

// Which replica is each shard's primary, and which should be. It proposes changes, and the director
// carries them out.
class Primaries {
 public:
  struct Change {
    uint32_t shard = 0;
    std::optional<uint32_t> primary;
    std::string_view why;  // Said of the old primary.
    enum class Cause : uint8_t { kLoss, kSuspicion, kHandover } cause = Cause::kLoss;
  };
  struct Occasion {
    std::string_view stall;     // How the primary holds up the open round, if it does.
    bool handing_over = false;  // Some shard is due to go home, and no round is open.
  };

  Primaries(const Host& host, const ReplicaRoster& roster, const MachineHealth& health,
            EventLog& event_log, const Inheritance& inheritance);

  std::optional<uint32_t> of(uint32_t shard) const { return shards_[shard].primary; }
  // The primary, or else the slot that is expected to become it.
  uint32_t Likely(uint32_t shard) const { return of(shard).value_or(shards_[shard].preferred); }
  // When the primary was named; 0 if there is none.
  Stamp term(uint32_t shard) const { return shards_[shard].term; }
  Time named_at(uint32_t shard) const { return shards_[shard].named_at; }
  // Doubles with each change on suspicion of a primary that had not settled.
  int Patience(uint32_t shard) const { return 1 << shards_[shard].strikes; }

  void OnCommit(Version version);
  void OnReach(uint32_t shard, const Reach& reach) { shards_[shard].reach = reach; }
  // A bit for each slot that reads should avoid.
  uint32_t SlowSlots(uint32_t shard) const;

  // A primary sits at home if that serves the fleet as well as any replica, and else where it is
  // served best. None if it should stay.
  std::optional<Change> Place(uint32_t shard, const Occasion& occasion);
  void Apply(const Change& change, Stamp term);
  bool HandoverIsDue() const;
  // Whether a replica that more workers reach, or as many and faster, could be primary now.
  bool CouldDoBetter(uint32_t shard) const;

 private:
  struct Shard {
    uint32_t preferred = 0;
    std::optional<uint32_t> primary;
    Peer primary_peer = 0;
    uint64_t primary_boot = 0;
    Stamp term = 0;
    Time named_at;
    Reach reach;
    Time troubled_at;      // When it was named, or last seemed to do harm.
    bool settled = false;  // It has served well for a while.
    int strikes = 0;
    int returns = 0;  // To its home, since it last stayed there.
    std::optional<Time> home_fit_since;
  };

  std::optional<Change> Fill(uint32_t shard) const;
  bool IsFit(uint32_t shard, uint32_t slot, Duty duty) const;
  // The workers that it would not answer, and how slow it is. Less is better.
  std::tuple<uint32_t, bool, bool> Harm(uint32_t shard, uint32_t slot) const;
  std::optional<uint32_t> Best(uint32_t shard, std::optional<uint32_t> other_than) const;
  uint32_t HomeOf(uint32_t shard) const { return shard % roster_.voters(); }
  // The versions that it has yet to apply, past a few.
  Version Lag(const ReplicaRoster::Slot& slot) const;
  void ReviewHome(uint32_t shard);
  // How much of its wait the shard's home has served: 1 once it is due to take over.
  double HomeReadiness(uint32_t shard) const;

  const Host& host_;
  const ReplicaRoster& roster_;
  const MachineHealth& health_;
  EventLog& event_log_;
  const Time started_;
  Version committed_version_;
  std::vector<Shard> shards_;
  std::map<Peer, Stamp> deposed_;  // The term that each lost last.
};

}  // namespace paceline
