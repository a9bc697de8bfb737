#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "core/protocol/coordinator/event_log.h"
#include "core/protocol/coordinator/recovery.h"
#include "core/protocol/coordinator/replica_roster.h"

namespace paceline {

// Which replica is each shard's primary, and which should be. It proposes changes, and the director
// carries them out.
class Primaries {
 public:
  struct Change {
    uint32_t shard = 0;
    std::optional<uint32_t> primary;
    std::string_view why;  // Said of the old primary.
    std::string_view kind = "failover";
  };

  Primaries(const Host& host, const ReplicaRoster& roster, EventLog& event_log,
            const Inheritance& inheritance);

  std::optional<uint32_t> of(uint32_t shard) const { return shards_[shard].primary; }
  // The primary, or else the slot that is expected to become it.
  uint32_t Likely(uint32_t shard) const { return of(shard).value_or(shards_[shard].preferred); }
  // When the primary was named; 0 if there is none.
  Stamp term(uint32_t shard) const { return shards_[shard].term; }
  // Doubles with each recent change on mere suspicion.
  int Patience(uint32_t shard) const { return 1 << shards_[shard].strikes; }

  void Apply(const Change& change, Stamp term);
  void OnCommit(Version version) { committed_version_ = version; }

  // Replaces a primary that is missing or does not serve.
  std::optional<Change> Review(uint32_t shard);
  // The replica has started, or is heard for the first time.
  std::optional<Change> OnBoot(ReplicaRoster::Position at);
  std::optional<Change> OnSlotsChanged(uint32_t shard);
  std::optional<Change> OnComplaints(uint32_t shard);
  std::optional<Change> Suspect(uint32_t shard, std::string_view why);
  // Failovers and restarts bunch the primaries up, so each goes back to its own slot once that has
  // been well for a while. Any change makes every worker say again what is ready, so they go
  // together.
  std::vector<Change> Handovers();

 private:
  struct Candidate {
    uint64_t boot = 0;
    Time demoted_at;
  };
  struct Shard {
    std::map<Peer, Candidate> candidates;
    uint32_t preferred = 0;
    std::optional<uint32_t> primary;
    Peer primary_peer = 0;
    uint64_t primary_boot = 0;
    Stamp term = 0;
    Time named_at;
    int strikes = 0;
    std::optional<Time> home_fit_since;
  };

  Candidate CandidateAt(ReplicaRoster::Position at) const;
  std::optional<uint32_t> BestCandidate(uint32_t shard, std::optional<uint32_t> other_than) const;
  uint32_t HomeOf(uint32_t shard) const { return shard % roster_.voters(); }
  // For how long the shard's own slot has been fit to take over from a stand-in.
  Duration ReviewHome(uint32_t shard);

  const Host& host_;
  const ReplicaRoster& roster_;
  EventLog& event_log_;
  const Time started_;
  Version committed_version_;
  std::vector<Shard> shards_;
};

}  // namespace paceline
