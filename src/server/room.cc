#include "server/room.h"

#include <unistd.h>

#include <algorithm>

#include "base/host_name.h"
#include "job/cgroup.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

// The other half is for staged slices, and for pages that a snapshot keeps from being overwritten.
constexpr uint64_t kMemoryPerTableByte = 2;
// The snapshot, its successor, and a log of up to three times their size.
constexpr uint64_t kDiskPerTableByte = 5;
// A small shard's log.
constexpr uint64_t kDiskReserve = uint64_t{96} << 20;

uint64_t Memory(const Job& job, const ServerSpec& spec) {
  if (job.resources.memory_bytes > 0) return job.resources.memory_bytes;
  const uint64_t machine = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const uint64_t neighbours = ServersOnHost(job, spec);
  const uint64_t group = CgroupLimit("memory.max").value_or(machine);
  // A local cluster's servers share one control group, while a service has its own.
  return job.etcd_members.empty() ? std::min(machine / neighbours, group)
                                  : std::min(machine, group) / neighbours;
}

// What the folder holds, and what is free besides. Files come and go while they are counted.
uint64_t DiskSpace(const fs::path& folder) {
  std::error_code error;
  uint64_t bytes = fs::space(folder, error).available;
  if (error) return 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    const uint64_t size = entry.file_size(error);
    if (!error) bytes += size;
  }
  return bytes;
}

}  // namespace

size_t ServersOnHost(const Job& job, const ServerSpec& spec) {
  return std::ranges::count_if(job.servers, [&](const ServerSpec& server) {
    return OnOneHost(server.address, spec.address);
  });
}

pb::Room MeasureRoom(const Job& job, const ServerSpec& spec) {
  pb::Room room;
  room.set_memory(Memory(job, spec) / kMemoryPerTableByte);
  room.set_disk((std::max(DiskSpace(spec.data_dir), kDiskReserve) - kDiskReserve) /
                kDiskPerTableByte);
  return room;
}

}  // namespace paceline
