#pragma once

#include <filesystem>
#include <memory>

#include "admin/checkpoint/checkpoint.pb.h"
#include "runtime/storage/piece_file.h"

namespace paceline {

class Checkpoint;

// Builds a checkpoint, which appears at `folder` whole or not at all.
//
// A new folder is built as FOLDER.partial and renamed. One that exists may be a mount point, which
// nothing can be renamed onto, so it is filled in place, and counts once it has its index.
class CheckpointWriter {
 public:
  // Throws InvalidArgument if the folder holds anything, or is being written by another process.
  explicit CheckpointWriter(const std::filesystem::path& folder);
  ~CheckpointWriter();

  // Where the shards' files go.
  const std::filesystem::path& draft() const { return draft_.path(); }
  Checkpoint Finish(const pb::CheckpointIndex& index);

 private:
  bool InPlace() const { return draft_.path() == folder_; }

  const std::filesystem::path folder_;
  const File draft_;  // Holds the lock.
  std::unique_ptr<PieceWriter> index_;
  bool finished_ = false;
};

}  // namespace paceline
