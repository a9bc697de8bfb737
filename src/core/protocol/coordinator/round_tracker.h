#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "core/protocol/coordinator/primaries.h"

namespace paceline {

// Follows the one open round from its seal until a majority of every shard has logged it, alike.
class RoundTracker {
 public:
  struct Straggler {
    uint32_t shard = 0;
    std::string_view why;
  };

  RoundTracker(Host& host, const ReplicaRoster& roster, const Primaries& primaries);

  // Sends the seal to every primary.
  void Open(const pb::Manifest& manifest);
  void Close() { round_.reset(); }
  bool open() const { return round_.has_value(); }
  bool Prepared() const { return round_ && round_->shards_left == 0; }
  // Whether the round is open, and the shard has yet to log it.
  bool Awaits(uint32_t shard) const { return round_ && !shards_[shard].prepared; }
  // The same, until it has reached a majority. The rest is up to their disks.
  bool AwaitsDelivery(uint32_t shard) const;
  // Whether the shard would also have a majority with its newcomer assigned.
  bool PreparedWithNewcomer(uint32_t shard) const { return shards_[shard].with_newcomer; }
  // Of the round that was last prepared.
  pb::Squares Squares() const;
  // The open round, once the shard's primary has summed it; else 0.
  RoundId SummedRound(uint32_t shard) const;
  // For how long the round has been open.
  Duration Age() const { return host_.Now() - round_.value().since; }
  // When a replica last came closer to having an open round.
  Time moved_at() const { return moved_at_; }

  // False if the primary lacks a step of the round.
  bool OnPrimaryBeat(uint32_t shard, const pb::ReplicaBeat& beat);
  // While `moving`, the slots as they will be after the move must agree too.
  void CountVotes(uint32_t shard, bool moving);
  void VoidVotes(uint32_t shard);
  void OnSlotsChanged(uint32_t shard) { shards_[shard].with_newcomer = false; }
  // Closes a round that the shard can no longer log, and repeats a lost seal. True if the backups
  // are due a reminder, upon which one that lacks the round fetches it.
  bool Review(uint32_t shard);

  // The shards whose primaries have held the round up for too long.
  std::vector<Straggler> Stragglers() const;
  // Rounds may simply have become this slow, and one that is abandoned would never show it.
  void ExpectRoundsOf(Duration length) { usual_round_ = std::max(usual_round_, length); }

 private:
  struct Shard {
    bool prepared = false;
    bool with_newcomer = false;
    Time sealed_at;
    bool summed = false;
    uint64_t progress = 0;  // Of the replicas that lack the round.
    Time moved_at;
    pb::Squares part = {};
  };
  struct Round {
    RoundId id = 0;
    Message seal;
    Time since;
    size_t shards_left = 0;
  };

  const ReplicaRoster::Slot& PrimaryOf(uint32_t shard) const;
  void ReviewProgress(uint32_t shard);
  bool HasRound(const ReplicaRoster::Slot& slot) const;
  Duration StallLimit(uint32_t shard) const;
  void SendSeal(uint32_t shard);
  std::optional<std::string_view> WhyStraggling(uint32_t shard, int patience) const;

  Host& host_;
  const ReplicaRoster& roster_;
  const Primaries& primaries_;
  std::vector<Shard> shards_;
  std::optional<Round> round_;
  Time moved_at_;
  Duration usual_round_{};  // A slowly falling maximum.
};

}  // namespace paceline
