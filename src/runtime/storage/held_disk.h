#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "runtime/storage/folder_disk.h"

namespace paceline {

// For a local cluster, whose folder `mv` may copy to another file system and then delete. Keeps
// every file of a replica open, so that what it has acknowledged outlasts their names, and
// can be rescued. See admin/local_cluster/rescue.h.
class HeldDisk final : public Disk {
 public:
  // A process that has this file open has all the others open too.
  static constexpr const char* kProof = "identity";

  // It holds none once there are more than `most_files`.
  HeldDisk(FolderDisk& disk, std::filesystem::path job_file, size_t most_files);

  // A write that fails because the job's folder was deleted throws only after this call. It must
  // not return, and the process must not end.
  void StopWaiting() { stopped_ = true; }
  // Whether it holds all of the replica's files, and all of them have been deleted.
  bool HoldsOnlyDeletedFiles();
  // Copies them. No later write succeeds, so the copy has all that is ever acknowledged.
  void EndInCopy(const std::filesystem::path& folder);

  void Append(Version version, const Payload& record) override;
  void AppendAhead(Version version, const Payload& record) override;
  void FreeSpares() override;
  void DropThrough(Version version) override;
  std::set<RecordNumber> Erase(const std::set<RecordNumber>& records) override;
  void ReadLog(const std::function<void(Payload)>& visit) override;
  void ScanLog(Version after, const std::function<bool(Payload)>& visit) override;
  void WriteSnapshot(const ShardImage& image) override;
  bool ReadSnapshot(const std::function<void(Payload)>& visit) override;

 private:
  template <typename Work>
  void Guard(const Work& work);
  void HoldSegments();
  void Hold(const std::string& name);
  bool HasLostAFile();
  void AwaitRescue();

  FolderDisk& disk_;
  const std::filesystem::path job_file_;
  const size_t most_files_;
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> has_ended_ = false;
  Log::Span held_segments_;
  std::mutex mutex_;  // For the rest.
  bool has_given_up_ = false;
  std::map<std::string, File> files_;
};

}  // namespace paceline
