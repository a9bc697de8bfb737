#include "core/protocol/coordinator/primaries.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

using Cause = Primaries::Change::Cause;

constexpr int kMostDoublings = 5;

}  // namespace

Primaries::Primaries(const Host& host, const ReplicaRoster& roster, const MachineHealth& health,
                     EventLog& event_log, const Inheritance& inheritance)
    : host_(host),
      roster_(roster),
      health_(health),
      event_log_(event_log),
      started_(host.Now()),
      committed_version_(inheritance.committed_version),
      shards_(roster.shards()) {
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    // The last primary has the staged slices, and was chosen with all that was known of the links.
    shards_[shard].preferred = roster.LastPrimary(shard).value_or(HomeOf(shard));
    shards_[shard].reach.unreached.resize(roster.voters());
  }
}

std::optional<Primaries::Change> Primaries::Place(uint32_t index, const Occasion& occasion) {
  ReviewHome(index);
  Shard& shard = shards_[index];
  if (!shard.primary) return Fill(index);
  const ReplicaRoster::Slot& sitting = roster_.slot({index, *shard.primary});
  if (sitting.peer != shard.primary_peer) {  // A newcomer has taken its slot.
    return Change{index, roster_.Serving(sitting) ? shard.primary : Best(index, std::nullopt)};
  }
  if (sitting.beat.boot() != shard.primary_boot || !roster_.Serving(sitting)) {
    return Change{index, Best(index, std::nullopt),
                  sitting.beat.boot() != shard.primary_boot ? "restarted" : "is unreachable"};
  }
  std::string_view fault = occasion.stall;
  const bool is_slow = !IsFit(index, *shard.primary, kBePrimary);
  if (shard.reach.costly || is_slow) {
    shard.troubled_at = host_.Now();
    if (CouldDoBetter(index))
      fault = shard.reach.costly ? "does not answer the workers" : "is much slower than others";
  }
  if (const auto other = fault.empty() ? std::nullopt : Best(index, shard.primary)) {
    return Change{index, other, fault, Cause::kSuspicion};
  }
  // Any change makes every worker say again what is ready, so those that are nearly due go along.
  if (occasion.handing_over && HomeReadiness(index) >= 0.5) {
    return Change{index, HomeOf(index), "stood in", Cause::kHandover};
  }
  return std::nullopt;
}

std::optional<Primaries::Change> Primaries::Fill(uint32_t index) const {
  const uint32_t preferred = shards_[index].preferred;
  const std::optional<uint32_t> best = Best(index, std::nullopt);
  const Duration waited = host_.Now() - started_;
  const bool may_yet_report =
      committed_version_ == 0
          ? waited < timing::kWaitForPreferredInNewJob
          : waited < timing::kReplicaBeatGap && roster_.Reachable(roster_.slot({index, preferred}));
  if (!best || (best != preferred && may_yet_report)) return std::nullopt;
  return Change{index, best};
}

void Primaries::Apply(const Change& change, Stamp term) {
  Shard& shard = shards_[change.shard];
  const std::vector<ReplicaRoster::Slot>& slots = roster_.slots(change.shard);
  if (shard.primary && shard.primary != change.primary && !change.why.empty()) {
    deposed_[shard.primary_peer] = shard.term;
    event_log_.Note(change.cause == Cause::kHandover ? "handover" : "failover",
                    fmt::format("shard {}: {} {}; {} is primary", change.shard,
                                slots[*shard.primary].node.name(), change.why,
                                change.primary ? slots[*change.primary].node.name() : "nobody"));
  }
  if (change.cause == Cause::kSuspicion && !shard.settled) {
    shard.strikes = std::min(shard.strikes + 1, kMostDoublings);
  }
  if (change.cause == Cause::kHandover) shard.returns = std::min(shard.returns + 1, kMostDoublings);
  shard.primary = change.primary;
  shard.primary_peer = change.primary ? slots[*change.primary].peer : 0;
  shard.primary_boot = change.primary ? slots[*change.primary].beat.boot() : 0;
  shard.term = term;
  shard.named_at = shard.troubled_at = host_.Now();
  shard.settled = false;
  shard.reach.costly = false;
}

bool Primaries::IsFit(uint32_t shard, uint32_t slot, Duty duty) const {
  return health_.IsFit(roster_.slot({shard, slot}).peer, duty);
}

uint32_t Primaries::SlowSlots(uint32_t shard) const {
  uint32_t slots = 0;
  for (uint32_t slot = 0; slot < roster_.voters(); ++slot) {
    if (!IsFit(shard, slot, kServeReads)) slots |= 1U << slot;
  }
  return slots;
}

std::tuple<uint32_t, bool, bool> Primaries::Harm(uint32_t shard, uint32_t slot) const {
  return {shards_[shard].reach.unreached[slot], !IsFit(shard, slot, kBePrimary),
          !IsFit(shard, slot, kServeReads)};
}

// Each such change lessens the harm, so they cannot go round in circles unless the faults do. Then
// each comes later than the last.
bool Primaries::CouldDoBetter(uint32_t index) const {
  const Shard& shard = shards_[index];
  const std::optional<uint32_t> other = Best(index, shard.primary);
  return shard.primary && other && Harm(index, *other) < Harm(index, *shard.primary) &&
         host_.Now() - shard.named_at >= timing::kReplicaSilence * (Patience(index) - 1);
}

bool Primaries::HandoverIsDue() const {
  return std::ranges::any_of(std::views::iota(0U, roster_.shards()),
                             [this](uint32_t shard) { return HomeReadiness(shard) >= 1; });
}

std::optional<uint32_t> Primaries::Best(uint32_t index, std::optional<uint32_t> other_than) const {
  const Shard& shard = shards_[index];
  const auto cost = [&](uint32_t slot) {
    const ReplicaRoster::Slot& heard = roster_.slot({index, slot});
    const auto deposed = deposed_.find(heard.peer);
    return std::tuple(Harm(index, slot), Lag(heard),
                      deposed == deposed_.end() ? 0 : deposed->second, slot != shard.preferred);
  };
  std::optional<uint32_t> best;
  for (uint32_t slot = 0; slot < roster_.voters(); ++slot) {
    if (slot == other_than || !roster_.Serving(roster_.slot({index, slot}))) continue;
    if (!best || cost(slot) < cost(*best)) best = slot;
  }
  return best;
}

Version Primaries::Lag(const ReplicaRoster::Slot& slot) const {
  return committed_version_ -
         std::min(slot.beat.applied_version() + kCloseVersions, committed_version_);
}

void Primaries::OnCommit(Version version) {
  committed_version_ = version;
  for (Shard& shard : shards_) {
    if (host_.Now() - shard.troubled_at < timing::kSettledTerm) continue;
    shard.settled = true;
    shard.strikes = 0;
  }
}

void Primaries::ReviewHome(uint32_t index) {
  Shard& shard = shards_[index];
  const uint32_t home = HomeOf(index);
  if (shard.primary == home && host_.Now() - shard.named_at > timing::kHomeHoldDown) {
    shard.returns = 0;
  }
  const bool home_is_fit = shard.primary && shard.primary != home &&
                           roster_.Serving(roster_.slot({index, home})) &&
                           Harm(index, home) <= Harm(index, *shard.primary);
  if (!home_is_fit) shard.home_fit_since.reset();
  if (home_is_fit && !shard.home_fit_since) shard.home_fit_since = host_.Now();
}

// Some faults show only in a primary, so a home that fails again soon waits twice as long.
double Primaries::HomeReadiness(uint32_t index) const {
  const Shard& shard = shards_[index];
  if (!shard.home_fit_since || Lag(roster_.slot({index, HomeOf(index)})) > 0) return 0;
  return ToSeconds(host_.Now() - *shard.home_fit_since) /
         ToSeconds(timing::kHomeHoldDown * (1 << shard.returns));
}

}  // namespace paceline
