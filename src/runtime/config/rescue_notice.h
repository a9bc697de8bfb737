// Tells a local cluster's servers where to put their files if `mv` deletes them, and tells the
// folder's copy where to look. Neither can know where the other is.
//
// The notice is a file that only a copy of the folder reads. So its time of access tells a move
// from a plain deletion, after which nothing may come back. See journal/moved-jobs.md.
#pragma once

#include <filesystem>

#include "runtime/config/job.h"
#include "runtime/storage/file.h"

namespace paceline {

class RescueNotice {
 public:
  // Names a new place beside the job's folder. Call it before the job's first node starts.
  static void Post(const Job& job);
  static void Remove(const Job& job);
  static bool IsPosted(const Job& job);

  explicit RescueNotice(const Job& job);

  // It gets a folder for each server that has rescued its files.
  const std::filesystem::path& place() const { return place_; }
  // Likewise for hard links to their files, from the time of the copy on. It may be a backup, so
  // these count as rescued only once the files have no other names.
  std::filesystem::path links() const { return place_.string() + ".links"; }
  bool WasCopied() const { return file_.HasBeenRead(); }
  bool WasCopiedAndDeleted() const { return file_.IsDeleted() && file_.MayHaveBeenRead(); }

 private:
  File file_;
  std::filesystem::path place_;
};

}  // namespace paceline
