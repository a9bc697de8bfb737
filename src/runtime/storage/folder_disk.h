#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/protocol/replica/replica_host.h"
#include "runtime/storage/file.h"
#include "runtime/storage/log.h"

namespace paceline {

// A replica's log and snapshot, in a folder of its own.
class FolderDisk final : public Disk {
 public:
  static constexpr uint64_t kSegmentBytes = uint64_t{16} << 20;
  static constexpr const char* kSnapshotName = "snapshot";

  // Creates the folder if need be. Throws Error, and changes nothing, if another process uses it or
  // it belongs to another job or shard, or to a later release. It takes over files of `former_ids`:
  // the jobs that this one was copied from.
  FolderDisk(const std::filesystem::path& folder, std::string_view job_id, ShardIndex shard,
             uint64_t segment_bytes = kSegmentBytes,
             const std::vector<std::string>& former_ids = {});

  // The shard that the folder's files name, or none if it has no readable one. Changes nothing.
  // Throws Error if they belong to none of those jobs, of which the first is the caller's.
  static std::optional<uint32_t> ShardIn(const std::filesystem::path& folder, uint32_t shards,
                                         const std::vector<std::string>& job_ids);

  // It follows the folder through renames.
  std::filesystem::path path() const { return folder_.CurrentPath(); }
  Log::Span segments() const { return log_.span(); }
  // What ReadSnapshot and ReadLog have to read, about.
  uint64_t StoredBytes() const;
  // Whether an earlier release was the last to write to the log.
  bool IsOfEarlierRelease() const;
  // How many of its bytes they have read. Any thread may ask.
  uint64_t loaded_bytes() const { return loaded_bytes_; }

  void Append(Version version, const Payload& record) override { log_.Append(version, record); }
  void AppendAhead(Version version, const Payload& record) override {
    log_.AppendAhead(version, record);
  }
  void FreeSpares() override;
  void DropThrough(Version version) override { log_.DropThrough(version); }
  std::set<RecordNumber> Erase(const std::set<RecordNumber>& records) override {
    return log_.Erase(records);
  }
  void ReadLog(const std::function<void(Payload)>& visit) override;
  void ScanLog(Version after, const std::function<bool(Payload)>& visit) override {
    log_.Scan(after, visit);
  }
  void WriteSnapshot(const ShardImage& image) override;
  bool ReadSnapshot(const std::function<void(Payload)>& visit) override;

 private:
  std::filesystem::path SnapshotFile() const { return path() / kSnapshotName; }

  const std::string owner_;
  const File folder_;  // Holds the lock.
  Log log_;
  std::atomic<uint64_t> loaded_bytes_ = 0;
};

}  // namespace paceline
