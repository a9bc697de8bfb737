#pragma once

#include <memory>
#include <string>
#include <thread>

#include "runtime/config/job.h"
#include "runtime/config/rescue_notice.h"
#include "runtime/storage/held_disk.h"

namespace paceline {

// Once a local cluster's folder has been moved to another file system, what a server has saved
// since the copy is only in its open files. This gives those second names as soon as the copy
// shows, or else writes them out after the deletion, so a kill loses nothing.
// admin/local_cluster/rescue.h takes them into the new folder.
class SelfRescue {
 public:
  // `disk` is null for a spare, which leaves an empty folder to show that it held nothing.
  SelfRescue(const Job& job, std::string server, HeldDisk* disk);

 private:
  void Watch(const std::stop_token& stop) const;
  void LinkIfCopied() const;
  bool IsDue() const;
  void Rescue() const;

  const std::string server_;
  HeldDisk* const disk_;
  std::shared_ptr<const RescueNotice> notice_;
  std::jthread watcher_;
};

}  // namespace paceline
