#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "runtime/storage/folder_disk.h"
#include "runtime/storage/linked_files.h"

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
  // Call it before the first write. From the time that `is_due`, the files also have names in
  // `folder`, if that can be done. Every write asks, and so does LinkIfDue.
  void PlanLinks(std::filesystem::path folder, std::function<bool()> is_due);
  void LinkIfDue();
  // Each gives `folder` the files. No later write succeeds, so it has all that is ever
  // acknowledged. The first renames the links' folder, and is false unless that has them all.
  bool EndInLinks(const std::filesystem::path& folder);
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
  void FinishAppend();
  // These three need the lock.
  void ChangeLinks(const std::function<void()>& change);
  void DiscardLinks();
  bool IsDeleted(const File& file) const;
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
  std::filesystem::path links_folder_;
  std::function<bool()> links_are_due_;
  int failed_links_ = 0;
  std::optional<LinkedFiles> links_;
};

}  // namespace paceline
