// The bitmap of shards that a step or an upload leaves untouched. Empty means that it touches all.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "core/base/bytes.h"

namespace paceline {

inline bool Touches(std::string_view untouched, uint32_t shard) {
  return shard / 8 >= untouched.size() ||
         (static_cast<uint8_t>(untouched[shard / 8]) >> (shard % 8) & 1U) == 0;
}

inline bool TouchesAny(std::string_view untouched, uint32_t shards) {
  for (uint32_t shard = 0; shard < shards; ++shard) {
    if (Touches(untouched, shard)) return true;
  }
  return false;
}

inline std::string UntouchedBy(std::span<const Payload> slices, uint32_t shards) {
  std::string untouched;
  for (uint32_t shard = 0; shard < shards; ++shard) {
    if (shard < slices.size() && !slices[shard].empty()) continue;
    untouched.resize(shard / 8 + 1);
    untouched.back() = static_cast<char>(untouched.back() | 1 << (shard % 8));
  }
  return untouched;
}

// For slices that have been cut again, as in model/recut.h.
inline std::string UntouchedOnceRecut(std::string_view untouched, uint32_t before,
                                      uint32_t shards) {
  return TouchesAny(untouched, before) ? "" : UntouchedBy({}, shards);
}

}  // namespace paceline
