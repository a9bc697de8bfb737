// An ImageRequest for one of these pieces, which no image has, only makes a replica keep the image.
#pragma once

#include <cstdint>

namespace paceline {

constexpr uint64_t kRemindsSource = UINT64_MAX;
// Another replica is being read. This one keeps the image only while that costs little memory.
constexpr uint64_t kRemindsStandby = UINT64_MAX - 1;

}  // namespace paceline
