#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "model/summer.h"
#include "protocol/flow/rank.h"
#include "protocol/ledger/ledger.h"
#include "protocol/replica/replica_host.h"
#include "protocol/replica/round.h"
#include "protocol/wire/staging_key.h"

namespace paceline {

inline StagingKey KeyOf(const pb::Stage& stage) { return {stage.source(), stage.index()}; }
std::optional<TableId> DeclaredBy(const pb::Stage& stage);

// A primary's work: it keeps staged slices until the ledger settles them, and sums them into
// rounds. A receipt promises nothing, so any replica may give one, and may lose the slice after it.
class Intake {
 public:
  struct Listener {
    std::function<void(StagingKey)> on_drop;
    std::function<void(StagingKey)> on_fold;
    std::function<void()> on_freed;  // The memory of folded slices is free.
  };

  Intake(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger);
  void Listen(Listener listener) { listener_ = std::move(listener); }

  static void Answer(Host& host, Peer to, const pb::Stage& stage, pb::Receipt::Result result,
                     const std::string& error = "");
  // Whether the slice is here already, or no longer needed. If so, older releases are void.
  bool Vouch(const pb::Stage& stage);
  bool Holds(StagingKey key) const { return staged_.contains(key); }
  // Throws InvalidArgument. The ledger must be as new as the sender's, and the slice still needed.
  void Check(Sender from, const pb::Stage& stage, const Payload& slice) const;
  // False if its source has too many here, or it no longer passes the check.
  bool Add(Peer from, const pb::Stage& stage, Payload slice);

  void SumAhead(const pb::Instalment& instalment);
  // False if a slice of the manifest is not here. Otherwise `done` gets the round, later.
  bool Seal(const pb::Manifest& manifest, Bytes manifest_bytes, std::function<void(RoundPtr)> done);
  void ForgetSum();
  // Call when the ledger has changed, and now and then.
  void DropSettled();

  // Keeps about this many bytes of steps only in the sum. They are lost unless the next round holds
  // them all, as a round in lockstep does. False if no memory is about to be freed.
  bool Fold(size_t bytes);
  // Asks the senders of this many bytes that rank after `waiter` to release them.
  void Recall(const TurnRank& waiter, size_t bytes);
  void Release(Peer from, const pb::Stage& stage);
  // Drops the sums of groups whose first step is being staged by itself.
  void DropSumsOf(const std::function<bool(StagingKey)>& goes_alone);
  // Drops the last in rank. A round that names one is abandoned, and its worker sends it again.
  void Evict(size_t bytes);
  bool AwaitsCommit() const { return last_summed_ > ledger_.round(); }

  size_t staged_bytes() const { return staged_bytes_; }
  size_t pushed_bytes() const { return pushed_bytes_; }
  // Whether pushes wait for a turn because the link is full.
  bool WaitsForLink() const { return waits_for_link_; }
  void set_waits_for_link(bool waits) { waits_for_link_ = waits; }

 private:
  using Key = StagingKey;
  struct Staged {
    Payload slice;  // Empty once it is folded.
    Time since;
    std::optional<TableId> declares;
    TurnRank rank;
    Peer sender = 0;
    uint64_t attempt = 0;  // The last that was answered.
  };

  void CheckTables(const pb::Stage& stage, const Payload& slice) const;
  bool IsSettled(Key key) const;
  bool IsBeaten(std::optional<TableId> declares) const;
  void Sum(std::span<const Key> keys);
  std::shared_ptr<const std::set<TableId>> Bf16Tables();
  void DropIf(const std::function<bool(Key, const Staged&)>& which);
  std::set<Key> LastInRank(size_t bytes,
                           const std::function<bool(Key, const Staged&)>& among) const;

  ShardIndex shard_;
  ReplicaHost& host_;
  const Ledger& ledger_;
  Listener listener_;
  std::map<Key, Staged> staged_;
  Version reshaped_at_ = 0;  // All that is staged fits the tables of this version.
  size_t staged_bytes_ = 0;
  size_t pushed_bytes_ = 0;
  bool waits_for_link_ = false;
  std::optional<Version> catalog_version_;
  std::shared_ptr<const std::set<TableId>> bf16_tables_;  // At that version.

  Summer summer_;         // Used on the sum lane only.
  Payload sealed_sum_;    // Likewise. A delta with folded slices, in case its round is abandoned.
  std::set<Key> summed_;  // What those two hold once that lane has caught up.
  bool has_folded_ = false;
  bool folding_ = false;
  RoundId last_summed_ = 0;
};

}  // namespace paceline
