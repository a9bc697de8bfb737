#pragma once

#include <filesystem>

#include "admin/checkpoint/checkpoint.pb.h"
#include "runtime/storage/piece_file.h"

namespace paceline {

class Checkpoint;

// Builds a checkpoint, which appears at `folder` whole or not at all.
//
// A lock may not reach other machines, so each writer has a folder of its own, and takes away those
// of earlier ones. A new folder is built inside FOLDER.partial and renamed. One that exists may be
// a mount point, which nothing can be renamed onto, so the files are moved into it, the index last.
class CheckpointWriter {
 public:
  // Throws InvalidArgument if the folder holds anything, or is being written by another process.
  explicit CheckpointWriter(const std::filesystem::path& folder);
  ~CheckpointWriter();

  // Where the shards' files go.
  const std::filesystem::path& draft() const { return own_; }
  // Throws InvalidArgument if a later writer has taken those.
  void RequireNotDisplaced() const;
  Checkpoint Finish(const pb::CheckpointIndex& index);

 private:
  bool InPlace() const { return draft_.path() == folder_; }
  void DisplaceOthers() const;
  void Withdraw() const;

  const std::filesystem::path folder_;
  const File draft_;  // Holds the lock.
  const std::filesystem::path own_;
  bool half_moved_ = false;  // Its folder then stays, to mark the moved files as left over.
};

}  // namespace paceline
