#include "nodes/replica/capacity.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "core/base/host_name.h"
#include "core/protocol/wire/capacity.h"
#include "runtime/config/cgroup.h"
#include "runtime/storage/folder_disk.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

// The other half is for staged slices, and for the old rows that a snapshot keeps.
constexpr uint64_t kMemoryPerTableByte = 2;
constexpr uint64_t kMemoryPerStagedByte = 4;
// The log is dropped in whole segments.
constexpr uint64_t kDiskReserve = 2 * FolderDisk::kSegmentBytes;

// Where the folder is, or will be once its server has started.
dev_t DeviceOf(fs::path folder) {
  struct stat status {};
  while (stat(folder.c_str(), &status) != 0 && folder.has_relative_path()) {
    folder = folder.parent_path();
  }
  return status.st_dev;
}

size_t ServersOnDisk(const Job& job, const ServerSpec& spec) {
  const dev_t device = DeviceOf(spec.data_dir);
  return std::ranges::count_if(job.servers, [&](const ServerSpec& server) {
    return OnOneHost(server.address, spec.address) && DeviceOf(server.data_dir) == device;
  });
}

// What the folder holds, and its share of what is free. Files come and go while they are counted.
uint64_t DiskSpace(const fs::path& folder, size_t sharers) {
  std::error_code error;
  uint64_t bytes = fs::space(folder, error).available / sharers;
  if (error) return 0;
  for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
    const uint64_t size = entry->file_size(error);
    if (!error) bytes += size;
  }
  return bytes;
}

}  // namespace

uint64_t MemoryOf(const Job& job, const ServerSpec& spec) {
  if (job.resources.memory_bytes > 0) return job.resources.memory_bytes;
  const uint64_t machine = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const uint64_t neighbours = ServersOnHost(job, spec);
  const uint64_t group = CgroupMemoryLimit().value_or(machine);
  return job.IsLocal() || job.resources.shared_cgroup ? std::min(machine, group) / neighbours
                                                      : std::min(machine / neighbours, group);
}

int64_t ResidentBytes() {
  int64_t mapped_pages = 0;
  int64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

size_t ServersOnHost(const Job& job, const ServerSpec& spec) {
  return std::ranges::count_if(job.servers, [&](const ServerSpec& server) {
    return OnOneHost(server.address, spec.address);
  });
}

size_t StagingBytes(const Job& job, const ServerSpec& spec) {
  return MemoryOf(job, spec) / kMemoryPerStagedByte;
}

CapacityGauge::CapacityGauge(const Job& job, const ServerSpec& spec)
    : job_(job), spec_(spec), servers_on_disk_(ServersOnDisk(job, spec)) {}

pb::Capacity CapacityGauge::Measure() const {
  pb::Capacity capacity;
  capacity.set_memory(MemoryOf(job_, spec_) / kMemoryPerTableByte);
  const uint64_t disk = DiskSpace(spec_.data_dir, servers_on_disk_);
  capacity.set_disk((disk - std::min(disk / 2, kDiskReserve)) / kDiskPerTableByte);
  return capacity;
}

}  // namespace paceline
