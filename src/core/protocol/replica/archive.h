#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/protocol/replica/served_shard.h"
#include "core/protocol/replica/unsettled_records.h"

namespace paceline {

// Writes a replica's log and snapshots. Each `done` is called once the writing would survive a
// power cut.
class Archive {
 public:
  using Done = std::function<void()>;

  // Every log record carries the ledger's round and the promise, as they are when it is made.
  Archive(const ReplicaConfig& config, ReplicaHost& host, Disk& disk, const Ledger& ledger,
          const pb::Promise& promise, ServedShard& served);

  // Visits the log's records in order, on the calling thread.
  void Replay(const std::function<void(const pb::LogEntry&, std::vector<RoundPtr>)>& visit,
              const std::function<void(RoundId since, std::vector<Payload> pieces)>& visit_patch);

  // Records that come while one is being written share the next sync.
  void Append(const std::vector<RoundPtr>& rounds, Done done);
  void AfterAppends(Done done);
  // The pieces that take the ledger and the tables to a reshard's next copy.
  void AppendPatch(std::span<const Payload> pieces, Done done);

  // The replica has forgotten these rounds as rivals. Call it before OnCommitted.
  void OnAbandoned(std::span<const RoundId> rounds) { unsettled_.Abandon(rounds); }
  // Takes such rounds out of the log, if they take much room, before anything more is written.
  void EraseAbandoned(const pb::Capacity& capacity);
  // Call after each round that the ledger applies.
  void OnCommitted();
  // So that this disk alone can show the last step to have been acknowledged.
  void LogCommitIfDue();
  // Of a committed round. Null if it does not clip, or has been dropped from the log.
  const pb::Squares* SquaresAt(Version version) const;
  // Whether the committed rounds after `version` have not been dropped from the log.
  bool HasAllAfter(Version version) const { return version >= dropped_through_; }
  // Gives `done` the first of them, about `max_bytes`. None if the disk keeps no log.
  void ReadAfter(Version version, size_t max_bytes,
                 std::function<void(const std::vector<RoundPtr>&)> done);
  // The ledger has been replaced by an image's.
  void Restart();
  // Drops what the last snapshot covers, unless a peer needs it and the disk has room. The next
  // snapshot drops it in any case.
  void TrimLog(Version needed_after, const pb::Capacity& capacity);

  void SnapshotIfDue(const pb::Capacity& capacity);
  void Snapshot(Done done);
  // Whether the disk has no room for another round until a snapshot has been written.
  bool LacksRoom(const pb::Capacity& capacity) const;
  // Whether a few such rounds at once could fill the disk.
  bool IsLarge(const Round& round, const pb::Capacity& capacity) const;
  // Makes a peer's image the snapshot. `done` must adopt it.
  void Install(std::shared_ptr<const ImageLoader> image, Done done);

  bool snapshotting() const { return snapshotting_; }
  size_t queued_bytes() const { return queued_bytes_; }
  size_t logged_bytes() const { return logged_bytes_; }
  // For how long the write that is under way has taken.
  Duration WriteAge() const { return queued_bytes_ == 0 ? 0s : host_.Now() - busy_since_; }
  Duration busy_time() const { return busy_time_; }

 private:
  struct Cut {
    Version version = 0;
    size_t logged_bytes = 0;
  };

  struct Unwritten {
    Version needed_until = 0;
    Payload record;
    Done done;
  };

  void WriteUnwritten();
  void Enqueue(Payload record, const std::vector<RoundPtr>& rounds, Done done);
  // After all that has been appended.
  void RunOnLog(std::function<void()> work, Done done);
  void WriteSnapshot(bool frees_spares, std::function<ShardImage()> image, Done done);
  // Returns the version until which it is needed.
  Version CountRecord(const std::vector<RoundPtr>& rounds, size_t bytes);
  size_t RoomForLog(const pb::Capacity& capacity) const;
  size_t LargeBytes(const pb::Capacity& capacity) const { return RoomForLog(capacity) / 16; }
  bool RivalsFillLog(const pb::Capacity& capacity) const;
  size_t LargestRecord() const { return std::max(largest_, largest_before_); }
  void DropCovered();
  void DropLogThrough(Version version);
  size_t RoomForSnapshot() const;

  const ReplicaConfig& config_;
  ReplicaHost& host_;
  Disk& disk_;
  const Ledger& ledger_;
  const pb::Promise& promise_;
  ServedShard& served_;

  std::vector<Unwritten> unwritten_;
  size_t writes_ = 0;               // Under way.
  std::map<Version, size_t> kept_;  // Bytes of the log, by the version whose drop frees them.
  size_t kept_bytes_ = 0;
  RecordNumber next_record_ = 0;
  UnsettledRecords unsettled_;
  Version snapshot_version_ = 0;  // Of the last one that this process began.
  size_t snapshot_bytes_ =
      0;                   // Of the one on the disk, or of the one being written if that is larger.
  bool is_tight_ = false;  // The disk has no room for spares.
  // The largest record since the last snapshot began, and before that.
  size_t largest_ = 0;
  size_t largest_before_ = 0;
  Version dropped_through_ = 0;
  std::deque<RoundId> committed_;           // From the version after that one.
  std::map<Version, pb::Squares> squares_;  // Of those that clip.
  std::optional<Cut> covered_;              // By the last snapshot, and not yet dropped.
  size_t logged_at_drop_ = 0;
  std::optional<Time> unlogged_commit_since_;
  Time busy_since_;
  Duration busy_time_{};
  size_t queued_bytes_ = 0;
  size_t logged_bytes_ = 0;
  size_t logged_at_snapshot_ = 0;
  uint64_t work_at_snapshot_ = 0;
  bool snapshotting_ = false;
};

}  // namespace paceline
