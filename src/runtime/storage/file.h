#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

namespace paceline {

// An open file or folder. Every failure throws Error, naming the path and the cause.
class File {
 public:
  // `flags` are those of open(2). A file that this creates is closed to other users.
  File(std::filesystem::path path, int flags);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  const std::filesystem::path& path() const { return path_; }
  // Where it is now: it, or a folder above it, may have been renamed since it was opened.
  std::filesystem::path CurrentPath() const;
  uint64_t Size() const;
  void Read(uint64_t offset, std::span<std::byte> out) const;
  void Write(uint64_t offset, std::span<const std::byte> bytes) const;
  void Truncate(uint64_t size) const;
  void SyncData() const;
  bool IsDeleted() const;
  // A deleted file takes writes and syncs, but keeps nothing.
  void RequireNotDeleted() const;
  // Whether anything has read it since ForgetReads, but with O_NOATIME. Always true on a file
  // system that keeps no times of access.
  bool MayHaveBeenRead() const;
  // Likewise, but false on such a file system.
  bool HasBeenRead() const;
  void ForgetReads() const;
  // Also if it has been deleted.
  void CopyTo(const std::filesystem::path& path) const;
  // Syncs the data, then gives the file a name that survives a power cut.
  void Publish(std::filesystem::path path);

  // From here on, offsets, sizes and memory must be aligned to 4,096 bytes.
  void BypassCache() const;
  // False if another File holds the lock. It ends with this object or its process.
  bool TryLock() const;
  void Lock() const;
  // Any number of Files may hold a mark. Others can ask about it without getting in their way.
  void Mark() const;
  bool IsMarkedByAnother() const;
  // Any number of Files may hold one, or a single File keep them all waiting. That fails while
  // there is a holder. On a file system without locks neither has any effect, and Hold is false.
  bool Hold() const;
  bool ExcludeHolders() const;
  // Locks a draft of `destination`. Throws InvalidArgument if another writer has it. On a file
  // system without locks it makes the draft's ClaimFile instead, which a killed writer leaves.
  void ClaimAsDraftOf(const std::filesystem::path& destination) const;

  static void SyncFolder(const std::filesystem::path& folder);
  // With the files that lie in it. Whoever copied them there may not have synced them.
  static void SyncFolderAndFiles(const std::filesystem::path& folder);

 private:
  [[noreturn]] void Fail(std::string_view action) const;

  std::filesystem::path path_;
  int descriptor_;
  mutable std::filesystem::path claim_;  // Set if there is one to remove.
};

inline std::filesystem::path ClaimFile(const std::filesystem::path& draft) {
  return draft.string() + ".claim";
}

// A file that replaces the one at `path` whole, or is removed.
class PartialFile {
 public:
  enum class Folder : uint8_t { kShared, kClaimed };

  // In a shared folder, throws InvalidArgument while another writer has one for this path.
  explicit PartialFile(std::filesystem::path path, Folder folder = Folder::kShared);
  ~PartialFile();

  const File& file() const { return file_; }
  void Publish() { file_.Publish(path_); }

 private:
  const std::filesystem::path path_;
  File file_;
};

// Creates the folder if need be. What either does survives a power cut once it returns.
File OpenFolder(const std::filesystem::path& folder);
void Rename(const std::filesystem::path& from, const std::filesystem::path& to);
// Renames a folder. Overlayfs refuses that for one of a container's image, which then moves file by
// file, with `last` after the others. A second call finishes one that was cut short.
void MoveFolder(const std::filesystem::path& from, const std::filesystem::path& to,
                std::string_view last = "");

}  // namespace paceline
