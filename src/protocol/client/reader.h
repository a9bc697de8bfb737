#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/read_plan.h"
#include "protocol/client/job_view.h"
#include "protocol/host.h"

namespace paceline {

// Every shard's answer to one read. Both are empty where a shard was not asked.
struct ReadResult {
  std::vector<std::optional<pb::ReadReply>> replies;
  std::vector<Payload> answers;
  std::string error;
};

// Sends each read to one home replica a shard, and to the next if that one is slow or away.
class Reader {
 public:
  Reader(Host& host, const JobView& job);

  uint64_t Start(std::vector<Payload> queries, MemberId member, std::optional<Clock> clock,
                 Version at_least, Version pinned = 0);
  std::optional<ReadResult> Take(uint64_t id);
  void Cancel(uint64_t id) { reads_.erase(id); }
  // Where the answers should arrive. Of a shard's replicas, only the first to answer gets them.
  void SetPlaces(uint64_t id, Places places) { reads_.at(id).places = std::move(places); }
  std::vector<Buffer> TakePlaces(const pb::ReadReply& reply);

  // True if it completed a read.
  bool OnReply(Peer from, Message message);
  void OnPlacement();
  void OnDisconnect(Peer peer);
  void Tick();

  std::optional<uint32_t> UnansweredShard() const;
  // Whether a read is queued at its replicas or arriving from them, and none has gone quiet.
  bool Downloading() const;
  // Shards of which no replica answers. They stay so, with or without reads, until one does.
  std::vector<uint32_t> SilentShards() const { return {}; }

 private:
  struct Ask {
    Payload query;  // Empty once answered.
    size_t seat = 0;
    size_t tries = 0;
    uint32_t lost = 0;  // Bit i is set if replica i lacks the snapshot.
    Time sent;
  };
  struct Read {
    pb::ReadRequest request;
    std::vector<Ask> asks;
    size_t unanswered = 0;
    Time started;
    Time last_answer;
    Places places;
    ReadResult result;
  };

  bool Serving(uint32_t shard, size_t seat) const;
  size_t FirstSeat(uint32_t shard) const;
  Time HedgeTime(const Read& read, uint32_t shard) const;
  void Send(Read& read, uint32_t shard);
  void SendElsewhere(Read& read, uint32_t shard);
  bool SeekSnapshot(Read& read, uint32_t shard, size_t lacking_seat);
  void OnUnavailable(Peer peer, Read& read, uint32_t shard);

  Host& host_;
  const JobView& job_;
  std::vector<size_t> homes_;
  std::vector<uint32_t> served_before_;  // Each shard's serving bits in the last placement.
  std::vector<bool> answers_large_;      // By shard, going by the last one.
  std::map<uint64_t, Read> reads_;
  uint64_t generation_ = 0;  // Of the last placement.
  uint64_t last_id_ = 0;
  Duration usual_ = 250ms;  // A slowly falling maximum of read times.
};

}  // namespace paceline
