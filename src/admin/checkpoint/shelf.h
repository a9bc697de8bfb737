// How a checkpoint appears, moves and goes as a whole. That is all that differs between a disk,
// which has renames and locks, and a bucket, which has neither.
#pragma once

#include <functional>
#include <memory>

#include "runtime/locations/location.h"
#include "runtime/storage/piece_file.h"

namespace paceline {

constexpr const char* kDraftSuffix = ".partial";
// Where there are no locks, a file of this name beside a folder says that a writer has taken it.
constexpr const char* kClaimSuffix = ".partial.claim";

// A checkpoint that one process is writing. Unless it is published, it is removed again.
class CheckpointDraft {
 public:
  virtual ~CheckpointDraft() = default;

  // Where the shards' files go.
  virtual Location folder() const = 0;
  virtual void RequireNotDisplaced() const {}
  virtual void Publish(const Payload& index) = 0;
};

class Shelf {
 public:
  virtual ~Shelf() = default;

  // Throws InvalidArgument if the folder holds anything, or is being written by another process.
  virtual std::unique_ptr<CheckpointDraft> Begin(const Location& folder) const = 0;
  // Whether a folder that has a claim is no checkpoint yet, or none any more.
  virtual bool IsDraft(const Location& folder) const = 0;
  // Removes what a killed process has left of one, but never a whole checkpoint.
  virtual void RemoveDraft(const Location& folder) const = 0;
  virtual void RemoveLeftOvers(const Location& /*series*/) const {}

  // RemoveUnlessHeld spares the checkpoint while the result lives. Null if that cannot be had.
  virtual std::shared_ptr<const void> Hold(const Location& folder) const = 0;
  // See Checkpoint::HoldForRollback.
  virtual std::shared_ptr<const void> HoldForRollback(const Location& folder,
                                                      bool is_locked) const = 0;
  // `is_needed` is asked once it has no holder, and can get none.
  virtual void RemoveUnlessHeld(const Location& folder,
                                const std::function<bool()>& is_needed) const = 0;
  // Likewise. False if it stays.
  virtual bool MoveUnlessHeld(const Location& from, const Location& to,
                              const std::function<bool()>& is_needed) const = 0;
};

const Shelf& DiskShelf();
const Shelf& BucketShelf();

inline const Shelf& ShelfOf(const Location& folder) {
  return folder.bucket() != nullptr ? BucketShelf() : DiskShelf();
}

}  // namespace paceline
