#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/model/read_plan.h"
#include "core/protocol/client/arriving_answer.h"
#include "core/protocol/client/job_view.h"
#include "core/protocol/client/replica_choice.h"
#include "core/protocol/flow/flow_window.h"
#include "core/protocol/host.h"

namespace paceline {

// Every shard's answer to one read. Both are empty where a shard was not asked.
struct ReadResult {
  std::vector<std::optional<pb::ReadReply>> replies;
  std::vector<Payload> answers;
  std::string error;
  bool moved = false;  // The error is that the job has other shards now. Plan the read again.
};

// Sends each read to one replica a shard, and to the next if that one shows no progress. It asks
// for only a few large answers at a time.
class Reader {
 public:
  Reader(Host& host, const JobView& job);
  ~Reader();

  // For how many shards to cut a read of that pinned version, or with 0 of the present.
  uint32_t ShardsAt(Version pinned) const;

  uint64_t Start(std::vector<Payload> queries, MemberId member, std::optional<Clock> clock,
                 Version at_least, Version pinned = 0);
  uint64_t Start(std::vector<Payload> queries, pb::ReadRequest request);
  std::optional<ReadResult> Take(uint64_t id);
  void Cancel(uint64_t id);
  // Where the answers should arrive. Of a shard's replicas, only the first to answer gets them.
  void SetPlaces(uint64_t id, Places places);
  std::vector<Buffer> TakePlaces(const pb::ReadReply& reply);

  // True if it completed a read.
  bool OnReply(Peer from, Message message);
  // The job has other servers. Snapshots stay with those `before`, which know nothing of its later
  // history, and so are reached by a host that does not name it. Call it before OnPlacement.
  void OnLayout(JobView before, Host& unfenced);
  void OnPlacement();
  // Call with each newer ledger.
  void FollowRollback();
  void OnDisconnect(Peer peer);
  void Tick();

  std::optional<uint32_t> UnansweredShard() const;
  // Whether a read is queued at its replicas or arriving from them, and none has gone quiet.
  bool Downloading() const;
  // Shards of which no replica answers. They stay so, with or without reads, until one does.
  std::vector<uint32_t> SilentShards() const { return choice_.SilentShards(); }

 private:
  struct Ask {
    Payload query;     // Empty once answered.
    size_t bytes = 0;  // Of the answer.
    size_t slot = 0;
    size_t tries = 0;
    uint32_t lost = 0;       // Bit i is set if replica i lacks the snapshot.
    uint32_t turns = 0;      // Bit i is set if replica i may have a turn for it.
    uint32_t announced = 0;  // Bit i is set if replica i has yet to ask for the query.
    bool quiet = false;      // It was sent again, and nothing has come of that yet.
    Time moved;              // When it was sent, or last showed progress.
    Time opened;             // When it was first sent.
    size_t crowd = 0;
    ArrivingAnswer arriving;

    bool open() const { return !query.empty() && tries > 0; }
  };
  struct Read {
    pb::ReadRequest request;
    std::vector<Ask> asks;
    size_t unanswered = 0;
    bool has_large = false;
    Time started;
    Time last_answer;
    Places places;
    ReadResult result;
  };

  struct Former;

  bool IsFormer(Version pinned) const;
  void TickFormer();
  void EndAll(std::map<uint64_t, ReadResult>& ended);
  bool IsLarge(const Ask& ask) const { return ask.bytes > job_.turn_free_bytes; }
  void FillWindow();
  Time HedgeTime(const Read& read, uint32_t shard) const;
  void Watch(Ask& ask, Peer replica);
  void Send(Read& read, uint32_t shard, size_t slot);
  void Request(const Read& read, uint32_t shard, size_t slot);
  void SendFirst(Read& read, uint32_t shard);
  void EndTurns(Read& read, uint32_t shard, std::optional<size_t> answered_by);
  bool SeekSnapshot(Read& read, uint32_t shard, size_t lacking_slot);
  void OnUnavailable(Peer peer, Read& read, uint32_t shard);
  void OnSignOfLife(Read& read, uint32_t shard, size_t slot);
  bool OnPiece(Read& read, size_t slot, Message message);
  bool OnAnswer(Read& read, size_t slot, Message message);

  Host& host_;
  const JobView& job_;
  ReplicaChoice choice_;
  FlowWindow window_;
  size_t open_bytes_ = 0;                // As of the last FillWindow.
  std::vector<uint32_t> served_before_;  // Each shard's serving bits in the last placement.
  std::map<uint64_t, Read> reads_;
  std::map<uint64_t, ReadResult> ended_;  // At a change of layout.
  std::unique_ptr<Former> former_;
  uint64_t generation_ = 0;  // Of the last placement.
  Version rolled_back_at_ = 0;
  uint64_t last_id_ = 0;
  Duration usual_ = timing::kUnknownReadTime;  // A slowly falling maximum of small reads' times.
};

}  // namespace paceline
