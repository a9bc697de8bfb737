#include "runtime/storage/held_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "core/base/time.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

// If the job file outlasts a replica's files by this long, only that replica has lost its disk.
constexpr Duration kLongestDeletion = 10s;
// A segment may be dropped just as it is to be linked, so a failure need not last.
constexpr int kMostFailedLinks = 20;

}  // namespace

HeldDisk::HeldDisk(FolderDisk& disk, fs::path job_file, size_t most_files)
    : disk_(disk), job_file_(std::move(job_file)), most_files_(most_files) {
  for (const fs::path& file : fs::directory_iterator(disk_.path())) {
    if (is_regular_file(file) && !file.has_extension() && file.filename() != kProof)
      Hold(file.filename());
  }
}

template <typename Work>
void HeldDisk::Guard(const Work& work) {
  try {
    work();
    if (has_ended_) throw Error("this replica's files have been moved to another file system");
  } catch (const std::exception&) {
    if (HasLostAFile()) AwaitRescue();
    throw;
  }
}

void HeldDisk::Append(Version version, const Payload& record) {
  Guard([&] {
    disk_.Append(version, record);
    FinishAppend();
  });
}

void HeldDisk::AppendAhead(Version version, const Payload& record) {
  Guard([&] {
    disk_.AppendAhead(version, record);
    FinishAppend();
  });
}

void HeldDisk::FinishAppend() {
  HoldSegments();
  LinkIfDue();
  const std::scoped_lock lock(mutex_);
  // The log itself notices only the loss of a file's last name.
  if (links_ && IsDeleted(files_.at(Log::SegmentName(held_segments_.end - 1))))
    throw Error("this replica's log has been deleted, or moved to another file system");
}

void HeldDisk::FreeSpares() {
  Guard([&] { disk_.FreeSpares(); });
}

void HeldDisk::DropThrough(Version version) {
  Guard([&] {
    disk_.DropThrough(version);
    HoldSegments();
  });
}

// A segment that was written anew is another file, and the old one takes room while it is held.
std::set<RecordNumber> HeldDisk::Erase(const std::set<RecordNumber>& records) {
  std::set<RecordNumber> erased;
  Guard([&] {
    erased = disk_.Erase(records);
    held_segments_ = {};
    HoldSegments();
  });
  return erased;
}

void HeldDisk::ReadLog(const std::function<void(Payload)>& visit) {
  disk_.ReadLog(visit);
  HoldSegments();
  Hold(kProof);
}

void HeldDisk::ScanLog(Version after, const std::function<bool(Payload)>& visit) {
  Guard([&] { disk_.ScanLog(after, visit); });
}

void HeldDisk::WriteSnapshot(const ShardImage& image) {
  Guard([&] {
    disk_.WriteSnapshot(image);
    Hold(FolderDisk::kSnapshotName);
  });
}

bool HeldDisk::ReadSnapshot(const std::function<void(Payload)>& visit) {
  return disk_.ReadSnapshot(visit);
}

void HeldDisk::HoldSegments() {
  const Log::Span kept = disk_.segments();
  for (uint64_t number = std::max(kept.first, held_segments_.end); number < kept.end; ++number)
    Hold(Log::SegmentName(number));
  const std::scoped_lock lock(mutex_);
  for (uint64_t number = held_segments_.first; number < std::min(kept.first, held_segments_.end);
       ++number) {
    files_.erase(Log::SegmentName(number));
    if (links_) ChangeLinks([&] { links_->Remove(Log::SegmentName(number)); });
  }
  held_segments_ = kept;
}

// An older file of that name is let go only once this one is open.
void HeldDisk::Hold(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  has_given_up_ = has_given_up_ || files_.size() >= most_files_;
  if (has_given_up_) {
    if (links_are_due_) DiscardLinks();
    files_.erase(kProof);
    return files_.clear();
  }
  std::map<std::string, File> opened;
  opened.try_emplace(name, disk_.path() / name, O_RDONLY);
  files_.erase(name);
  files_.merge(opened);
  if (links_) ChangeLinks([&] { links_->Add(disk_.path() / name); });
}

void HeldDisk::PlanLinks(fs::path folder, std::function<bool()> is_due) {
  const std::scoped_lock lock(mutex_);
  links_folder_ = std::move(folder);
  links_are_due_ = std::move(is_due);
}

void HeldDisk::LinkIfDue() {
  const std::scoped_lock lock(mutex_);
  if (links_ || has_ended_ || failed_links_ >= kMostFailedLinks || !files_.contains(kProof)) return;
  if (!links_are_due_ || !links_are_due_()) return;
  const auto names = std::views::keys(files_);
  ChangeLinks([&] {
    links_.emplace(disk_.path(), std::vector<std::string>(names.begin(), names.end()),
                   links_folder_);
  });
}

// The job does not depend on the links, so it goes on without.
void HeldDisk::ChangeLinks(const std::function<void()>& change) {
  try {
    change();
  } catch (const std::exception& failure) {
    if (++failed_links_ == kMostFailedLinks)
      spdlog::info("this replica's files get no names beside the job's folder: {}", failure.what());
    DiscardLinks();
  }
}

// Links that lack a file must not be taken for all that the replica holds.
void HeldDisk::DiscardLinks() {
  links_.reset();
  LinkedFiles::Discard(links_folder_);
}

// Whether it has lost its name in the replica's folder.
bool HeldDisk::IsDeleted(const File& file) const {
  std::error_code unlinked;
  return has_ended_ || file.IsDeleted() ||
         (links_ && hard_link_count(links_folder_ / file.path().filename(), unlinked) == 1);
}

bool HeldDisk::HasLostAFile() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(files_, [this](const auto& file) { return IsDeleted(file.second); });
}

bool HeldDisk::HoldsOnlyDeletedFiles() {
  const std::scoped_lock lock(mutex_);
  return files_.contains(kProof) &&
         std::ranges::all_of(files_, [this](const auto& file) { return IsDeleted(file.second); });
}

bool HeldDisk::EndInLinks(const fs::path& folder) {
  has_ended_ = true;
  const std::scoped_lock lock(mutex_);
  if (!links_) return false;
  links_.reset();
  // The folder above the job's may be what is deleted, and the links with it.
  std::error_code gone;
  fs::rename(links_folder_, folder, gone);
  if (gone) return false;
  const auto is_there = [&](const std::string& name) { return exists(folder / name, gone); };
  if (std::ranges::all_of(std::views::keys(files_), is_there)) {
    File::SyncFolder(folder.parent_path());
    return true;
  }
  LinkedFiles::Discard(folder);
  return false;
}

void HeldDisk::EndInCopy(const fs::path& folder) {
  has_ended_ = true;
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, file] : files_) file.CopyTo(folder / name);
}

void HeldDisk::AwaitRescue() {
  spdlog::error(
      "this replica's files have been deleted, and it acknowledges nothing more. If the job's "
      "folder was moved, run `paceline down` on the new one");
  const Time give_up = Time::clock::now() + kLongestDeletion;
  std::error_code unreadable;
  while (!stopped_ && (Time::clock::now() < give_up || !exists(job_file_, unreadable)))
    std::this_thread::sleep_for(50ms);
}

}  // namespace paceline
