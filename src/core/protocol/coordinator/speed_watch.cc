#include "core/protocol/coordinator/speed_watch.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "core/base/host_name.h"
#include "core/protocol/timing/replication.h"

namespace paceline {

void Lateness::Add(Duration elapsed, bool busy, Duration usual, Duration limit) {
  constexpr int kSlowFactor = 3;
  constexpr int kNegligiblePart = 10;  // Of the time.
  spell_ += (busy ? elapsed : 0s) - kSlowFactor * usual - elapsed / kNegligiblePart;
  if (!busy) {
    const Duration excess = std::min(std::exchange(spell_, 0s), limit * 2 / 3);
    carried_ = std::clamp<Duration>(carried_ + excess, 0s, limit);
  }
  slow_ = spell_ > timing::kSlownessMargin + limit || carried_ == limit ||
          (slow_ && carried_ + spell_ > 0s);
}

SpeedWatch::SpeedWatch(const Host& host, const ReplicaRoster& roster, const Primaries& primaries,
                       const RoundTracker& round)
    : host_(host),
      roster_(roster),
      primaries_(primaries),
      round_(round),
      shards_(roster.shards(), std::vector<Slot>(roster.voters())),
      reviewed_(host.Now()) {}

void SpeedWatch::Review(Version committed) {
  // What happened during a stall of this process is unknown.
  const Duration elapsed = std::min<Duration>(host_.Now() - std::exchange(reviewed_, host_.Now()),
                                              4 * timing::kCoordinatorTick);
  const Duration limit = timing::StretchedBy(roster_.LongestRoundTrip(), timing::kReplicaSilence);
  uint32_t delivering = 0;
  uint64_t bytes = 0;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    delivering += IsDelivering(shard) ? 1 : 0;
    bytes += RoundBytes(shard);
  }
  const auto lacks_commit = [&](const ReplicaRoster::Slot& slot) {
    return slot.beat.applied_version() < committed;
  };
  const uint32_t others = roster_.shards() - 1;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const bool delivers = IsDelivering(shard);
    const bool others_deliver = 2 * (delivering - (delivers ? 1 : 0)) >= others;
    // A larger delta may take longer in proportion.
    const auto weight =
        static_cast<int64_t>(RoundBytes(shard) * others / (bytes - RoundBytes(shard) + 1));
    const Duration to_deliver =
        others_deliver ? elapsed * std::clamp<int64_t>(weight, 1, 1 << 16) : 0s;
    const Duration to_apply = roster_.Majority(shard, std::not_fn(lacks_commit)) ? 0s : elapsed;
    for (uint32_t index = 0; index < roster_.voters(); ++index) {
      const ReplicaRoster::Slot& heard = roster_.slot({shard, index});
      Slot& slot = shards_[shard][index];
      if (!roster_.Serving(heard)) {
        slot = {};
        continue;
      }
      slot.delivering.Add(elapsed, delivers && primaries_.of(shard) == index, to_deliver, limit);
      slot.applying.Add(elapsed, lacks_commit(heard), to_apply, limit);
    }
  }
}

uint32_t SpeedWatch::SlowSlots(uint32_t shard) const {
  uint32_t slots = 0;
  for (uint32_t index = 0; index < roster_.voters(); ++index) {
    const Slot& slot = shards_[shard][index];
    if (slot.delivering.slow() || slot.applying.slow()) slots |= 1U << index;
  }
  return slots;
}

std::string SpeedWatch::Describe() const {
  const pb::Node* first = nullptr;
  int count = 0;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const uint32_t slots = SlowSlots(shard);
    if (slots != 0 && first == nullptr) first = &roster_.slots(shard)[std::countr_zero(slots)].node;
    count += std::popcount(slots);
  }
  if (first == nullptr) return "";
  return fmt::format("{} on {} is much slower than other servers{}", first->name(),
                     HostOf(first->address()),
                     count > 1 ? fmt::format(", and so are {} more", count - 1) : "");
}

// Once the round has reached a majority, the rest is up to their disks.
bool SpeedWatch::IsDelivering(uint32_t shard) const {
  const RoundId summed = round_.SummedRound(shard);
  const auto has_it = [&](const auto& slot) { return slot.beat.received_round() == summed; };
  return round_.Awaits(shard) && (summed == 0 || !roster_.Majority(shard, has_it));
}

uint64_t SpeedWatch::RoundBytes(uint32_t shard) const {
  return roster_.slot({shard, primaries_.Likely(shard)}).beat.received_bytes();
}

}  // namespace paceline
