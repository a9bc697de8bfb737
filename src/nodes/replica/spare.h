#pragma once

#include <cstdint>
#include <optional>

#include "runtime/config/job.h"

namespace paceline {

inline constexpr const char* kSpareShardFile = "shard";

// A spare's shard. Until a coordinator gives it one, this offers the spare and waits. It is kept in
// the spare's folder, and never changes. None if a stop signal comes first.
std::optional<uint32_t> AwaitShard(const Job& job, const ServerSpec& spec);

}  // namespace paceline
