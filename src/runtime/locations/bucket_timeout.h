#pragma once

#include <optional>

#include "core/base/time.h"

namespace paceline {

// For how long a bucket may be silent, or keep failing. None for what its attempts are to ride out.
using BucketTimeout = std::optional<Duration>;

}  // namespace paceline
