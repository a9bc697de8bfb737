#include "core/protocol/coordinator/speed_watch.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <map>
#include <utility>

#include "core/base/host_name.h"
#include "core/protocol/timing/replication.h"
#include "core/protocol/timing/staging.h"

namespace paceline {
namespace {

// For each primary, the mean of those on other machines, or of all others if there is one machine.
// A slow sender keeps a few primaries busy at a time, so a median would call each slow in its turn.
std::vector<double> MeansElsewhere(std::vector<double> values,
                                   const std::vector<std::string_view>& machines) {
  struct Total {
    double sum = 0;
    double count = 0;
  };
  Total all;
  std::map<std::string_view, Total> by_machine;
  for (size_t i = 0; i < values.size(); ++i) {
    for (Total* total : {&all, &by_machine[machines[i]]}) {
      total->sum += values[i];
      ++total->count;
    }
  }
  for (size_t i = 0; i < values.size(); ++i) {
    const Total own = by_machine.size() > 1 ? by_machine[machines[i]] : Total{values[i], 1};
    values[i] = (all.sum - own.sum) / (all.count - own.count);
  }
  return values;
}

}  // namespace

void Lateness::Compare(Duration span, Duration usual, Duration limit) {
  constexpr int kSlowFactor = 3;
  const Duration busy = std::exchange(busy_, 0s);
  const Duration negligible = span / 20;
  spell_ += busy - kSlowFactor * usual - negligible;
  // One hiccup is no reason to move, so past its start a spell counts for a quarter.
  const Duration start = std::min(spell_, limit / 3);
  const Duration total = std::clamp<Duration>(carried_ + start + (spell_ - start) / 4, 0s, limit);
  slow_ = total == limit || (slow_ && total > 0s);
  if (busy >= span - negligible) return;
  carried_ = total;
  spell_ = 0s;
}

SpeedWatch::SpeedWatch(const Host& host, const ReplicaRoster& roster, const Primaries& primaries,
                       const RoundTracker& round)
    : host_(host),
      roster_(roster),
      primaries_(primaries),
      round_(round),
      shards_(roster.shards(), std::vector<Slot>(roster.voters())),
      sampled_(host.Now()) {}

void SpeedWatch::Review(Version committed) {
  // What happened during a stall of this process is unknown.
  const Duration elapsed =
      std::min<Duration>(host_.Now() - std::exchange(sampled_, host_.Now()), timing::kReplicaTick);
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) Sample(shard, committed, elapsed);
  span_ += elapsed;
  if (span_ >= 2 * timing::kReplicaBeatGap) Compare(std::exchange(span_, 0s));
}

void SpeedWatch::Sample(uint32_t shard, Version committed, Duration elapsed) {
  for (uint32_t index = 0; index < roster_.voters(); ++index) {
    const ReplicaRoster::Slot& heard = roster_.slot({shard, index});
    Slot& slot = shards_[shard][index];
    if (!roster_.Serving(heard)) {
      slot = {};
      continue;
    }
    const bool reports = heard.heard > host_.Now() - 2 * timing::kReplicaBeatGap;
    if (reports && heard.beat.applied_version() < committed) slot.applying.Busy(elapsed);
    const Duration intake = heard.beat.intake_micros() * 1us;
    const Duration before = std::exchange(slot.reported_intake, intake).value_or(intake);
    if (primaries_.of(shard) != index) continue;
    const bool comparable = memory_short_ < host_.Now() - timing::kTurnExpiry;
    const Duration taking_in = comparable ? std::max<Duration>(intake - before, 0s) : 0s;
    slot.intake.Busy(taking_in);
    slot.leading.Busy(taking_in + (IsDelivering(shard) ? elapsed : 0s));
  }
}

void SpeedWatch::Compare(Duration span) {
  // A full queue drops packets, and each loss holds up one connection alone.
  const Duration limit = timing::kReplicaSilence + timing::GraceFor(roster_.LongestRoundTrip());
  for (const auto work : {&Slot::intake, &Slot::leading}) ComparePrimaries(work, span, limit);
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    std::vector<Duration> times;
    for (uint32_t index = 0; index < roster_.voters(); ++index) {
      const bool serves = roster_.Serving(roster_.slot({shard, index}));
      times.push_back(serves ? shards_[shard][index].applying.busy() : span);
    }
    std::ranges::sort(times);
    for (Slot& slot : shards_[shard]) slot.applying.Compare(span, times[times.size() / 2], limit);
  }
}

void SpeedWatch::ComparePrimaries(Lateness Slot::*work, Duration span, Duration limit) {
  if (shards_.size() == 1) return;
  std::vector<double> seconds;
  std::vector<double> bytes;
  std::vector<std::string_view> machines;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const uint32_t primary = primaries_.Likely(shard);
    machines.push_back(HostOf(roster_.slot({shard, primary}).node.address()));
    seconds.push_back(ToSeconds((shards_[shard][primary].*work).busy()));
    bytes.push_back(static_cast<double>(roster_.slot({shard, primary}).beat.received_bytes() + 1));
  }
  const std::vector<double> usual_seconds = MeansElsewhere(seconds, machines);
  const std::vector<double> usual_bytes = MeansElsewhere(bytes, machines);
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    // A shard with larger deltas may take longer in proportion. With a backup away there is no
    // telling: the primary may be supplying it, or waiting for the other.
    const bool is_whole = std::ranges::all_of(
        roster_.slots(shard), [this](const auto& slot) { return roster_.Serving(slot); });
    const double allowed =
        is_whole ? usual_seconds[shard] * bytes[shard] / usual_bytes[shard] : seconds[shard];
    const double usual = std::max(usual_seconds[shard], std::min(allowed, seconds[shard]));
    for (uint32_t index = 0; index < roster_.voters(); ++index) {
      Slot& slot = shards_[shard][index];
      const bool was_slow = (slot.*work).slow();
      (slot.*work).Compare(span, FromSeconds(usual), limit);
      if (was_slow || !(slot.*work).slow()) continue;
      slot.applying.Presume(limit);
      PresumeMachineSlow(roster_.slot({shard, index}).node, limit);
    }
  }
}

// A machine's backups share its link and its cores, but have too little work to show it as soon.
void SpeedWatch::PresumeMachineSlow(const pb::Node& node, Duration limit) {
  const auto is_there = [&](const ReplicaRoster::Slot& slot) {
    return OnOneHost(slot.node.address(), node.address());
  };
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    if (roster_.Majority(shard, is_there)) continue;
    for (uint32_t index = 0; index < roster_.voters(); ++index) {
      if (primaries_.of(shard) == index || !is_there(roster_.slot({shard, index}))) continue;
      shards_[shard][index].applying.Presume(limit);
    }
  }
}

uint32_t SpeedWatch::SlowSlots(uint32_t shard) const {
  uint32_t slots = 0;
  for (uint32_t index = 0; index < roster_.voters(); ++index) {
    const Slot& slot = shards_[shard][index];
    if (slot.intake.slow() || slot.leading.slow() || slot.applying.slow()) slots |= 1U << index;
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

}  // namespace paceline
