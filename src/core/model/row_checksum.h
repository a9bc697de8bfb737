#pragma once

#include <cstdint>
#include <span>

#include "core/base/hash.h"
#include "core/model/table_spec.h"

namespace paceline {

// A sparse row's part of an export's checksum. Sums of these are stored, so it must never change.
inline uint64_t ChecksumOfRow(TableId table, uint64_t key, std::span<const float> weights) {
  const uint64_t hash =
      HashOf({reinterpret_cast<const char*>(weights.data()), weights.size_bytes()}, 0);
  return Mix(hash + Mix(table ^ key));
}

}  // namespace paceline
