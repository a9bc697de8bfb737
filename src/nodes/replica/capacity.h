#pragma once

#include "core/protocol/wire/status.pb.h"
#include "runtime/config/job.h"

namespace paceline {

// Counts this one too.
size_t ServersOnHost(const Job& job, const ServerSpec& spec);
// Its `memory_mb`, or else its share of the host's.
uint64_t MemoryOf(const Job& job, const ServerSpec& spec);
int64_t ResidentBytes();
// How much of its memory a server may fill with pushes that are arriving or staged.
size_t StagingBytes(const Job& job, const ServerSpec& spec);

// How large a server's tables may grow, given its share of the host's memory and of its disk.
class CapacityGauge {
 public:
  // Both must outlive it.
  CapacityGauge(const Job& job, const ServerSpec& spec);

  pb::Capacity Measure() const;

 private:
  const Job& job_;
  const ServerSpec& spec_;
  size_t servers_on_disk_;
};

}  // namespace paceline
