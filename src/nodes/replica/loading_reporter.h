#pragma once

#include <cstdint>
#include <thread>

#include "runtime/config/job.h"
#include "runtime/storage/folder_disk.h"

namespace paceline {

// While it lives, it tells the coordinators how much of its disk a starting replica has read, so
// that they keep its slot for it. It makes no connection for a start that is quick.
// Meanwhile SIGINT and SIGTERM end the process.
class LoadingReporter {
 public:
  LoadingReporter(const Job& job, const ServerSpec& spec, uint64_t boot, const FolderDisk& disk);

 private:
  std::jthread thread_;
};

}  // namespace paceline
