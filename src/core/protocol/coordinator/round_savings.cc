#include "core/protocol/coordinator/round_savings.h"

#include <algorithm>
#include <utility>

namespace paceline {
namespace {

constexpr double kFading = 0.75;
// Half of a gigabit link, and 5.5 TB a day on a disk.
constexpr double kBytesWorthASecond = 64e6;

}  // namespace

void RoundSavings::OnCommit(const pb::Manifest& manifest) {
  if (manifest.steps().empty()) return;
  uint64_t delta = 0;
  uint64_t pushed = 0;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    delta += roster_.slot({shard, primaries_.Likely(shard)}).beat.received_bytes();
    for (const ReplicaRoster::Slot& slot : roster_.slots(shard)) {
      pushed += slot.beat.totals().pushed_bytes();
    }
  }
  const std::optional<uint64_t> before = std::exchange(pushed_so_far_, pushed);
  if (!before || pushed < *before) return;  // A replica has restarted.
  rounds_ = kFading * rounds_ + 1;
  delta_bytes_ = kFading * delta_bytes_ + static_cast<double>(delta);
  pushed_bytes_ = kFading * pushed_bytes_ + static_cast<double>(pushed - *before);
}

// Two rounds overlap about as much as the steps within one do.
Duration RoundSavings::WorthWaiting(Time now) const {
  if (now < hurry_until_ || pushed_bytes_ <= delta_bytes_) return 0s;
  const double overlap = 1 - delta_bytes_ / pushed_bytes_;
  return FromSeconds(overlap * delta_bytes_ / rounds_ / roster_.shards() / kBytesWorthASecond);
}

}  // namespace paceline
