#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/lineage.h"
#include "core/protocol/replica/archive.h"
#include "core/protocol/replica/filler.h"
#include "core/protocol/replica/heartbeat.h"
#include "core/protocol/replica/image_cache.h"
#include "core/protocol/replica/memory_account.h"
#include "core/protocol/replica/peer_watch.h"
#include "core/protocol/replica/previewer.h"
#include "core/protocol/replica/rebuilder.h"
#include "core/protocol/replica/replica_host.h"
#include "core/protocol/replica/request_dispatcher.h"
#include "core/protocol/replica/round_fetcher.h"
#include "core/protocol/replica/round_supplier.h"
#include "core/protocol/replica/round_tree.h"
#include "core/protocol/replica/served_shard.h"
#include "core/protocol/replica/staging_area.h"
#include "core/protocol/timing/replication.h"

namespace paceline {

// One replica of one shard.
class Replica {
 public:
  static constexpr Duration kTick = timing::kReplicaTick;

  // Loads the snapshot and replays the log, on the calling thread.
  Replica(ReplicaConfig config, ReplicaHost& host, Disk& disk);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  // The slow checks of a message. Call it first, on any thread and without the lock. It answers a
  // bad slice itself, and then returns false.
  bool Screen(Sender from, Message& message) const;
  void OnMessage(Sender from, Message message);
  void OnDisconnect(Peer peer) { images_.OnDisconnect(peer); }
  void Tick();
  // What this server has room for. The coordinator works out the shard's limit from it.
  void SetCapacity(pb::Capacity capacity) {
    capacity_ = std::move(capacity);
    served_.SetCapacity(capacity_);
  }
  // Writes all that it holds, as if the disk had kept nothing so far, and then calls `done`.
  void SaveEverything(std::function<void()> done);

  // What it last told the coordinator, for metrics and health checks.
  pb::ReplicaBeat Report() const;
  bool IsWitness() const;
  // Of the applied rounds that it keeps for peers.
  size_t kept_bytes() const { return tree_.recent_bytes(); }
  // It holds steps that the job has gone on without. It then does nothing more, so that its owner
  // can set its files aside before they are overwritten.
  bool diverged() const { return diverged_; }
  // The last that it knows to be committed. Its tables may be a little behind.
  Version version() const { return ledger_.version(); }
  // Of the rounds that it holds, known to be committed or not.
  Version HighestVersion() const;
  // It freed its tables for a peer's image, which then failed to arrive. It does nothing more, and
  // its owner must start it again from its disk.
  bool must_restart() const {
    return served_.released() && !rebuilder_.running() && !filler_.running();
  }

 private:
  struct RoundSummary {
    RoundId id = 0;
    uint64_t digest = 0;
    size_t bytes = 0;
    std::optional<pb::Squares> part = {};
  };

  struct HeldSeal {
    pb::Manifest manifest;
    Bytes bytes;
    Time since;
  };

  // replica.cc: the life of a round.
  void LoadFromDisk(Disk& disk);
  void OnNodeMessage(Peer from, Message message);
  void OnCoordinatorMessage(Peer from, const Message& message);
  void OnImageRequest(Sender from, const Message& message);
  void OnSeal(const Message& message);
  void TrySeal();
  void OnRounds(Peer from, const Message& message);
  void Hold(std::vector<RoundPtr> rounds);
  void EraseAbandoned();
  // Any message or record that names a committed round.
  template <typename Word>
  void OnCommitted(const Word& word) {
    if (word.has_committed_squares())
      tree_.LearnSquares(word.committed_round(), word.committed_squares());
    Commit(word.committed_round());
  }
  void Commit(RoundId id);
  RoundEffect ApplyTo(Ledger& ledger, const Round& round) const;
  void OnApplied();
  void CatchUp();
  void Fetch();
  void OnNothingMissing();
  void MakeRoomForImage();
  // Its ledger and its disk's snapshot must stay as they are.
  bool AwaitsImage() const {
    return rebuilder_.running() || filler_.running() || served_.released();
  }
  void OnRebuildEnded(const ImageLoader* image, Peer source);
  void Adopt(const ImageLoader& image);
  void Patch(std::vector<Payload> pieces);
  // The ledger and the tables have jumped to another version.
  void Restart();
  bool Lacking() const;
  bool IsTooLong(size_t queued_bytes);
  bool LogIsFull();
  bool Overloaded();
  static RoundSummary Summarize(const Round& round);

  // replica_history.cc: whether it is on the job's history.
  bool JoinsEraOf(const pb::Directive& directive);
  Terms TermsThrough(RoundId logged) const;
  // Each with the version at which it parts from the job.
  std::map<RoundId, Version> UnheardSteps(const Tip& job) const;
  void NoteHeardBy(const pb::Promise& promise);
  bool HasServedSinceReshard() const;

  // replica_votes.cc: what it tells its peers, and tells and promises the coordinator.
  void OnDirective(Peer from, const pb::Directive& directive);
  void OnRelay(Peer from, Message message);
  void OnPulse(Peer from, const pb::Pulse& pulse);
  void WatchPeers();
  void OnPromiseRequest(Peer from, const pb::Promise& asked);
  void OnLedgerRequest(Peer from, const pb::LedgerRequest& request);
  void OnStatusRequest(Peer from, const pb::StatusRequest& request);
  void MeetPeers();
  void Obey(uint64_t generation);
  bool IsStale(RoundId id) const;
  bool IsPrimary() const;
  bool CaughtUp() const;
  pb::ReplicaBeat::Stall Stall() const;

  const ReplicaConfig config_;
  ReplicaHost& host_;
  bool loading_ = true;
  bool diverged_ = false;

  pb::Promise promise_;
  pb::Directive directive_;
  uint64_t era_ = 0;  // In which it was found to be on the job's history. 0 at each start.
  uint64_t objects_to_ = 0;
  std::map<RoundId, Version> claims_;  // The unheard steps for which it objects.
  std::set<uint64_t> heard_in_eras_;   // This disk has answered their recoveries.
  std::vector<Peer> peers_;            // The shard's other replicas, the primary first.
  pb::Capacity capacity_;
  std::optional<Version> floor_;   // What was committed when the coordinator confirmed this boot.
  uint64_t floor_generation_ = 0;  // That coordinator's.
  bool distrusts_tables_ = false;  // They differ from the majority's.
  bool far_behind_ =
      false;  // It needs an image, or the rounds that were committed since its image.

  RoundId highest_seen_ = 0;
  RoundId committed_ = 0;
  RoundId sealing_ = 0;
  std::optional<HeldSeal> held_seal_;
  RoundId missing_ = 0;
  RoundSummary received_;
  RoundSummary logged_;
  Time ticked_;
  std::optional<Time> starved_since_;  // It lacks a committed round, and nothing is arriving.
  Duration link_time_{};

  Ledger ledger_;  // At the tree's root. The served tables follow a little behind.
  RoundTree tree_;
  MemoryAccount memory_{config_, host_, tree_, capacity_};
  ServedShard served_;
  StagingArea staging_area_;
  RequestDispatcher dispatcher_;
  Previewer previewer_{config_, host_, ledger_, served_, memory_, [this] { return CaughtUp(); }};
  ImageCache images_;
  ImageCache copies_;  // For a reshard.
  Archive archive_;
  PeerWatch watch_;
  RoundSupplier supplier_;
  RoundFetcher fetcher_;
  Rebuilder rebuilder_;
  Filler filler_;
  Heartbeat heartbeat_;
};

}  // namespace paceline
