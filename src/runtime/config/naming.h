#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

namespace paceline {

// The names in the job files that Paceline writes. A job file may use any others.

inline std::string ReplicaName(uint32_t shard, uint32_t slot) {
  return fmt::format("shard{}-{:c}", shard, 'a' + slot);
}
inline std::string SpareName(size_t index) { return fmt::format("spare{}", index); }
// Free spares are taken in the order of their names, so those of one machine go together.
inline std::string SpareName(size_t machine, size_t index) {
  return fmt::format("spare{}-{}", machine, index);
}
inline std::string NameInLayout(const std::string& name, uint32_t layout) {
  return layout == 0 ? name : fmt::format("{}.{}", name, layout);
}
inline std::string CoordinatorName(size_t index) { return fmt::format("coordinator{}", index); }
inline std::string EtcdMemberName(size_t index) { return fmt::format("etcd{}", index); }
inline std::string NewJobId(uint64_t random) { return fmt::format("{:016x}", random); }

}  // namespace paceline
