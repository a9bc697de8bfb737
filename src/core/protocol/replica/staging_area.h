#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/protocol/ledger/ledger.h"
#include "core/protocol/replica/delta_traits.h"
#include "core/protocol/replica/replica_host.h"
#include "core/protocol/replica/round.h"
#include "core/protocol/replica/running_sum.h"
#include "core/protocol/wire/staging_key.h"

namespace paceline {

inline StagingKey KeyOf(const pb::Stage& stage) { return {stage.source(), stage.index()}; }
std::optional<TableId> DeclaredBy(const pb::Stage& stage);
Message ReceiptFor(const pb::Stage& stage, pb::Receipt::Result result, const std::string& error);

// A primary's work: it keeps staged slices until the ledger settles them, and sums them into
// rounds. A receipt promises nothing, so any replica may give one, and may lose the slice after it.
class StagingArea {
 public:
  struct Listener {
    std::function<void(StagingKey)> on_drop;
    std::function<void(StagingKey)> on_fold;
    std::function<bool()> lacks_memory;
    std::function<void()> on_room;  // Slices have been folded, or more can be.
  };

  StagingArea(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger);
  void Listen(Listener listener) { listener_ = std::move(listener); }

  // Whether the slice is here already, or no longer needed.
  bool Vouch(const pb::Stage& stage) const;
  bool Holds(StagingKey key) const { return staged_.contains(key); }
  // Its sender still wants it, so an upload's lifetime begins again.
  void Renew(StagingKey key);
  // Throws InvalidArgument. The ledger must be as new as the sender's, and the slice still needed.
  void Check(Sender from, const pb::Stage& stage, const Payload& slice) const;
  // A declaration waits for a rollback to end, so it must not take the memory that this needs.
  bool PutsOff(const pb::Stage& stage) const;
  // False if its source has too many here, or it should be offered again later.
  bool Add(const pb::Stage& stage, Payload slice);

  void SumAhead(const pb::Instalment& instalment);
  // False if a slice of the manifest is not here. Otherwise `done` gets the round, later.
  bool Seal(const pb::Manifest& manifest, Bytes manifest_bytes, std::function<void(RoundPtr)> done);
  // A slice that round after round has named, though its sender has not staged it in between. One
  // that is merely lost is staged again.
  std::optional<StagingKey> Withheld() const;
  void ForgetSum();
  // Call when the ledger has changed, and now and then.
  void DropSettled();

  // Sums about this many bytes of steps that the coordinator has yet to name. False if there is
  // nothing to fold then.
  bool SumUnnamed(size_t bytes);
  // Soon keeps summed steps only in their sum, unless that has more than `most_bytes`. They are
  // lost if the next round does not hold them all. Outside lockstep none is lost so twice.
  void Fold(size_t most_bytes);
  // Then the next round may hold any part of the last one's steps.
  bool RoundsFail() const { return retried_ > ledger_.round(); }

  size_t staged_bytes() const { return staged_bytes_; }
  // Of a round with all the steps that are here. Rows that they share count once they are folded.
  RoundCost cost() const { return folded_ > 0 ? slices_cost_ + sums_cost_ : slices_cost_; }
  // The same with one more slice, and with each row counted once. It sums all steps for that.
  void MeasureWith(Payload slice, std::function<void(RoundCost)> done);
  // Whether the coordinator has named any of them, so that a commit should soon take some away.
  bool ExpectsCommit() const;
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
    bool is_rest = false;
    RoundCost cost;  // Until it is folded.
  };

  void CheckTables(const pb::Stage& stage, const Payload& slice) const;
  bool IsSettled(Key key) const;
  bool IsBeaten(std::optional<TableId> declares) const;
  std::vector<Key> WithUrgentParts(std::vector<Key> keys) const;
  void Sum(std::span<const Key> keys);
  void SumNamed();
  void DropLost();
  std::shared_ptr<const DeltaTraits> Traits();
  void DropIf(const std::function<bool(Key, const Staged&)>& which);

  ShardIndex shard_;
  ReplicaHost& host_;
  const Ledger& ledger_;
  Listener listener_;
  std::map<Key, Staged> staged_;
  Version reshaped_at_ = 0;  // All that is staged fits the tables of this version.
  size_t staged_bytes_ = 0;
  RoundCost slices_cost_;
  RoundCost sums_cost_;  // At the last fold.
  size_t folded_ = 0;
  size_t pushed_bytes_ = 0;
  bool waits_for_link_ = false;
  std::optional<Version> catalog_version_;
  std::shared_ptr<const DeltaTraits> traits_;  // At that version.

  RunningSum sum_;
  bool folding_ = false;
  std::set<Key> lost_;       // With their sum, and not yet settled.
  RoundId last_summed_ = 0;  // With steps.
  RoundId last_sealed_ = 0;  // Or asked for.
  RoundId retried_ = 0;      // The last that took the place of an abandoned one.
  struct Lack {
    Key key;
    RoundId last_round = 0;
    int rounds = 0;
  } lack_;
  RoundId named_after_ = 0;
  std::vector<Key> named_;  // By instalments for the round after that, and not yet summed.
};

}  // namespace paceline
