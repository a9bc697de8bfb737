#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "core/model/shard.h"
#include "core/protocol/flow/round_cost.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/replica/ledger_gauge.h"
#include "core/protocol/replica/lent_images.h"
#include "core/protocol/replica/replica_host.h"
#include "core/protocol/replica/round.h"
#include "core/protocol/wire/replication.pb.h"

namespace paceline {

// The ledger and the tables at one version. Piece 0 is an ImageHeader; the tables' pieces follow.
struct Image {
  Version version = 0;
  ShardImage pieces;
};

// Builds the ledger and the tables again from an image's pieces. Throws InvalidArgument.
class ImageLoader {
 public:
  explicit ImageLoader(const ReplicaConfig& config);
  void Add(const Payload& piece);
  // Call after the last piece. It takes seconds for a large shard.
  void Finish() { shard_->EndLoading(); }

  const pb::LedgerState& ledger() const { return ledger_; }
  const std::shared_ptr<Shard>& shard() const { return shard_; }
  Image Freeze() const;

 private:
  ShardIndex index_;
  bool has_header_ = false;
  pb::LedgerState ledger_;
  std::shared_ptr<Shard> shard_;
};

// The committed tables, with what a reply must say of them. They change on the apply lane and are
// read on the read lane, so every reply is of exactly one version.
//
// An image keeps the old values of the rows that change. Before each round, those that would not
// fit give way. For one that cannot, the round waits until the image has been written or sent.
class ServedShard {
 public:
  struct Summary {
    Version version = 0;
    uint64_t digest = 0;
    size_t rows = 0;
    size_t bytes = 0;       // With the ledger, and the new rows of the pieces that are held.
    size_t held_bytes = 0;  // Of those pieces.
    size_t pinned_bytes = 0;
    uint64_t evicted_rows = 0;
    uint64_t row_work = 0;    // Of all rounds that this process has applied. See Shard::row_work.
    size_t record_bytes = 0;  // Of `bytes`: the ledger and its archive.

    size_t image_bytes() const { return bytes + held_bytes; }
  };
  // Which of how many, if an answer comes in pieces.
  struct Piece {
    size_t index;
    size_t count;
  };
  using Run = std::function<void(Lane, std::function<void()>, std::function<void()>)>;

  // `changed` is called after each change of summary().
  ServedShard(const ReplicaConfig& config, ReplicaHost& host, Run run,
              std::function<void()> changed);

  // In each, `ledger` is at the version concerned: the last that was queued.
  void Apply(RoundPtr round, RoundEffect effect, const Ledger& ledger);
  void Replace(std::shared_ptr<Shard> shard, const Ledger& ledger);
  // Frees the tables. Until Replace, reads are turned away, and nothing may be applied or frozen.
  void Release();
  bool released() const { return released_; }
  // For a snapshot. Call Thaw once it is written.
  void Freeze(const Ledger& ledger, std::function<void(Image)> done);
  void Thaw();
  void Lend(const Ledger& ledger, std::shared_ptr<LentImage> image, std::function<void()> done);
  // The same for the ledger's latest Copy. It is void if the tables have not followed the one
  // before.
  void LendCopy(const Ledger& ledger, std::shared_ptr<LentImage> image, std::function<void()> done);
  // Loads the pieces of a Copy of changes.
  void Patch(std::vector<Payload> pieces, const Ledger& ledger);
  // Shows `work` the tables at the last version that was queued, on a lane.
  void Inspect(std::function<void(const Shard&)> work, std::function<void()> done);

  // Snapshots give way before they exhaust the replica's memory.
  void SetCapacity(const pb::Capacity& capacity);

  // Call now and then, since a round may be waiting for memory or for a lent image.
  void Resume();
  pb::ReplicaBeat::Copying waits_for() const;

  // Puts off every later change until MoveOn. Calls `ready` once the earlier ones are made.
  void StandStill(std::function<void()> ready);
  void MoveOn();

  // Calls `done`, if set, once the answer is made.
  void Read(Peer from, Message request, std::function<void()> done = nullptr, Piece piece = {});
  // Adds each table's size to the message's status.
  void SendWithSizes(Peer to, Message message, const Catalog& catalog);
  void MeasureGrowth(Payload slice, std::function<void(Growth)> done);
  void Refuse(Peer from, const pb::ReadRequest& request);

  const Summary& summary() const { return summary_; }
  size_t queued_bytes() const { return queued_bytes_; }
  uint64_t reads() const { return reads_; }

 private:
  struct Clocks {
    Version version = 0;
    Clock minimum = 0;
    double progress = 0;
    Schedule schedule;
    std::vector<std::pair<MemberId, Clock>> next_clocks;
    bool restoring = false;
    bool replacing = false;
    bool released = false;
    std::map<TableId, std::string> loading;  // With their names.
    std::vector<pb::Pin> pins;               // Without their holds.
    std::vector<Version> followed;           // Those that a follower holds.
    Version tables_changed = 0;
    uint64_t ledger_digest = 0;
    std::optional<pb::Seen> history;  // None before the ledger listed its terms.
  };

  struct Postponed {
    std::function<void()> work;
    std::function<void()> done;
  };

  struct Queued {
    size_t needs = 0;  // More memory, while an image is kept.
    std::function<void()> start;
  };

  void InOrder(size_t needs, std::function<void()> start);
  pb::ReplicaBeat::Copying KeptImage() const;
  bool MustWait(size_t needs) const;
  void OnApplyLane(std::function<void()> work, std::function<void()> done);
  void Change(const Ledger& ledger, size_t bytes, size_t needs, std::function<void()> work);
  void MakeRoom(const RoundCost& cost, const RoundEffect& effect, const LentImages::Limits& limits);
  void LendInOrder(std::shared_ptr<LentImage> image, std::function<void()> work,
                   std::function<void()> done);
  void FollowPins(size_t most_bytes);
  Message Answer(const Message& request) const;
  void DescribePresent(const pb::ReadRequest& read, pb::ReadReply& reply) const;
  void RequireWhole(const Payload& query) const;
  void DescribePin(Version version, bool may_be_given_up, pb::ReadReply& reply) const;
  Payload List(const pb::ListQuery& query, Version version) const;

  ShardIndex index_;
  ReplicaHost& host_;
  Run run_;
  std::function<void()> changed_;
  std::function<void(size_t)> before_round_;
  Summary summary_;
  size_t queued_bytes_ = 0;
  LedgerGauge ledger_gauge_;
  uint64_t reads_ = 0;
  bool released_ = false;
  bool stands_still_ = false;
  std::vector<Postponed> postponed_;
  LentImages::Limits limits_;
  std::deque<Queued> queued_;  // The first waits for an image.
  size_t started_needs_ = 0;   // Of the changes that are on the lane.
  size_t snapshots_ = 0;       // That are frozen, and not yet written.
  std::vector<std::weak_ptr<LentImage>> begun_images_;

  // The lanes' own.
  std::shared_ptr<Shard> shard_;
  Clocks clocks_;
  Chores chores_;
  uint64_t row_work_ = 0;
  Version last_followed_ = 0;
  RoundId tracked_since_ = 0;  // The Copy since which the shard has tracked its changes.
  LentImages lent_;
};

}  // namespace paceline
