#pragma once

#include <functional>
#include <set>
#include <vector>

#include "core/base/parallel.h"
#include "core/model/shard.h"
#include "core/protocol/host.h"

namespace paceline {

// Counts from 0 the records that ReadLog visits, and then those that are appended.
using RecordNumber = uint64_t;

// A replica's files. Calls block, and throw Error if the disk fails. The log and the snapshot are
// used from different threads.
class Disk {
 public:
  virtual ~Disk() = default;

  // Returns once the record would survive a power cut. It is kept until `version` is dropped.
  virtual void Append(Version version, const Payload& record) = 0;
  // The same, but it need survive only once the next Append has returned.
  virtual void AppendAhead(Version version, const Payload& record) { Append(version, record); }
  // Gives back the space that it keeps from dropped records.
  virtual void FreeSpares() {}
  // May forget records up to this version.
  virtual void DropThrough(Version version) = 0;
  // Gives back the space of those of these records that it can, and returns them. A power cut
  // leaves each whole or gone, and all others as they were. Every Append before it must have
  // returned.
  virtual std::set<RecordNumber> Erase(const std::set<RecordNumber>& /*records*/) { return {}; }
  // Called once, before any Append. Visits the records in order and cuts the log at a bad one.
  virtual void ReadLog(const std::function<void(Payload)>& visit) = 0;
  // Visits, in order and until `visit` returns false, the records that are kept beyond a version.
  virtual void ScanLog(Version /*after*/, const std::function<bool(Payload)>& /*visit*/) {}

  // Replaces the snapshot, whole or not at all.
  virtual void WriteSnapshot(const ShardImage& image) = 0;
  // Visits the pieces in order. False if there is none, or it turns out to be damaged.
  virtual bool ReadSnapshot(const std::function<void(Payload)>& visit) = 0;
};

// Slow work leaves the state machine's thread for a lane. Each lane but kRead runs its work in
// order, one at a time. kRead work may overlap itself, but never overlaps kApply work.
enum class Lane : uint8_t { kSum, kLog, kApply, kRead, kChores, kSnapshot };

class ReplicaHost : public Host {
 public:
  // Runs `work` on the lane, then calls `done` (if set) as it would call the state machine, in the
  // lane's order. `work` may call Send and nothing else here. If it throws, the process must stop.
  virtual void Run(Lane lane, std::function<void()> work, std::function<void()> done) = 0;
  // How many more bytes the process may take. Negative if it has too many. It must be quick.
  virtual int64_t FreeMemory() const = 0;
};

struct ReplicaConfig {
  pb::Node node;
  uint64_t boot = 0;  // Random, and new at each start.
  ShardIndex shard;
  std::vector<pb::Node> coordinators;
  Parallel parallel = RunInTurn;
  pb::PromiseReply::Founding founding = pb::PromiseReply::UNMARKED;

  size_t staging_bytes = size_t{1} << 30;  // Memory for pushes that are arriving or staged.
  pb::Capacity capacity;                   // While it replays its log, before anybody can set it.
  // Hears about how much more memory each round takes, before it is applied.
  std::function<void(size_t)> before_round = [](size_t) {};
  size_t servers_on_host = 1;         // They share its link.
  bool can_restart_from_disk = true;  // Not with memory durability.

  // A snapshot is due once the log passes this, and several times the shard's size, if the disk
  // allows.
  size_t min_log_bytes = size_t{64} << 20;
  // It is also due once replaying the log's rows would take this much Shard::row_work, which is
  // about 12 s, and longer than loading the tables. See journal/large-shards.md.
  uint64_t max_replay_work = uint64_t{30} << 30;
  // Applied rounds kept in memory in any case: the shard's size, within these limits. A peer that
  // lags gets more. MemoryAccount holds all of these within the replica's memory.
  size_t min_recent_bytes = size_t{4} << 20;
  size_t max_recent_bytes = size_t{256} << 20;
  // A replica with this much still to log or apply, or to send to a backup, skips rounds.
  size_t max_backlog_bytes = size_t{256} << 20;
  // Of an answer that memory cannot hold whole. It is the same on every replica.
  size_t answer_piece_bytes = size_t{4} << 20;
};

}  // namespace paceline
