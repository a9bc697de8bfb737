#include "core/protocol/coordinator/primaries.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

constexpr int kMaxStrikes = 5;

}  // namespace

Primaries::Primaries(const Host& host, const ReplicaRoster& roster, EventLog& event_log,
                     const Inheritance& inheritance)
    : host_(host),
      roster_(roster),
      event_log_(event_log),
      started_(host.Now()),
      committed_version_(inheritance.committed_version),
      shards_(roster.shards()) {
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const auto last = inheritance.primaries.find(shard);
    shards_[shard].preferred = last != inheritance.primaries.end() ? last->second : HomeOf(shard);
  }
}

void Primaries::Apply(const Change& change, Stamp term) {
  Shard& shard = shards_[change.shard];
  const std::vector<ReplicaRoster::Slot>& slots = roster_.slots(change.shard);
  if (shard.primary && shard.primary != change.primary) {
    // One that has restarted since it was named has a clean record.
    Candidate& deposed = shard.candidates[shard.primary_peer];
    if (deposed.boot == shard.primary_boot) deposed.demoted_at = host_.Now();
    event_log_.Note(change.kind,
                    fmt::format("shard {}: {} {}; {} is primary", change.shard,
                                slots[*shard.primary].node.name(), change.why,
                                change.primary ? slots[*change.primary].node.name() : "nobody"));
  }
  shard.primary = change.primary;
  shard.primary_peer = change.primary ? slots[*change.primary].peer : 0;
  shard.primary_boot = change.primary ? slots[*change.primary].beat.boot() : 0;
  shard.term = term;
  shard.named_at = host_.Now();
}

std::optional<Primaries::Change> Primaries::Review(uint32_t index) {
  Shard& shard = shards_[index];
  if (host_.Now() - shard.named_at > timing::kStrikeLifetime) shard.strikes = 0;
  ReviewHome(index);
  if (shard.primary && roster_.Serving(roster_.slot({index, *shard.primary}))) return std::nullopt;
  const std::optional<uint32_t> best = BestCandidate(index, std::nullopt);
  const Duration waited = host_.Now() - started_;
  const bool await_preferred =
      best != shard.preferred &&
      (committed_version_ == 0 ? waited < timing::kWaitForPreferredInNewJob
                               : waited < timing::kWaitForPreferred &&
                                     roster_.Reachable(roster_.slot({index, shard.preferred})));
  if (!shard.primary && (!best || await_preferred)) return std::nullopt;
  return Change{index, best, "is unreachable"};
}

std::optional<Primaries::Change> Primaries::OnBoot(ReplicaRoster::Position at) {
  const ReplicaRoster::Slot& slot = roster_.slot(at);
  shards_[at.shard].candidates[slot.peer] = {.boot = slot.beat.boot()};
  if (of(at.shard) != at.index) return std::nullopt;
  return Change{at.shard, BestCandidate(at.shard, at.index), "restarted"};
}

std::optional<Primaries::Change> Primaries::OnSlotsChanged(uint32_t index) {
  Shard& shard = shards_[index];
  std::erase_if(shard.candidates, [&](const auto& entry) { return !roster_.Find(entry.first); });
  if (!shard.primary || roster_.slot({index, *shard.primary}).peer == shard.primary_peer) {
    return std::nullopt;
  }
  shard.preferred = *std::exchange(shard.primary, std::nullopt);
  return Change{index, BestCandidate(index, std::nullopt)};
}

std::optional<Primaries::Change> Primaries::OnComplaints(uint32_t shard) {
  if (host_.Now() - shards_[shard].named_at <= timing::kComplaintHoldDown * Patience(shard))
    return std::nullopt;
  return Suspect(shard, "does not answer the workers");
}

std::optional<Primaries::Change> Primaries::Suspect(uint32_t index, std::string_view why) {
  Shard& shard = shards_[index];
  const std::optional<uint32_t> other = BestCandidate(index, shard.primary);
  if (!shard.primary || !other) return std::nullopt;
  shard.strikes = std::min(shard.strikes + 1, kMaxStrikes);
  return Change{index, other, why};
}

std::vector<Primaries::Change> Primaries::Handovers() {
  std::vector<Change> handovers;
  bool due = false;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const Duration fit = ReviewHome(shard);
    const Version applied = roster_.slot({shard, HomeOf(shard)}).beat.applied_version();
    if (fit < timing::kHomeHoldDown / 2 || applied + kCloseVersions < committed_version_) continue;
    handovers.push_back({shard, HomeOf(shard), "stood in", "handover"});
    due = due || fit >= timing::kHomeHoldDown;
  }
  if (!due) handovers.clear();
  return handovers;
}

Primaries::Candidate Primaries::CandidateAt(ReplicaRoster::Position at) const {
  const auto& candidates = shards_[at.shard].candidates;
  const auto found = candidates.find(roster_.slot(at).peer);
  return found == candidates.end() ? Candidate() : found->second;
}

std::optional<uint32_t> Primaries::BestCandidate(uint32_t shard,
                                                 std::optional<uint32_t> other_than) const {
  const auto merit = [&](uint32_t slot) {
    const Version applied = roster_.slot({shard, slot}).beat.applied_version();
    return std::tuple(std::min(applied + kCloseVersions, committed_version_),
                      Time() - CandidateAt({shard, slot}).demoted_at,
                      slot == shards_[shard].preferred);
  };
  std::optional<uint32_t> best;
  for (uint32_t slot = 0; slot < roster_.voters(); ++slot) {
    const ReplicaRoster::Slot& heard = roster_.slot({shard, slot});
    const bool fit = roster_.Serving(heard) && heard.beat.boot() == CandidateAt({shard, slot}).boot;
    if (fit && slot != other_than && (!best || merit(slot) > merit(*best))) best = slot;
  }
  return best;
}

// A replica that was demoted has to restart before it is primary again.
Duration Primaries::ReviewHome(uint32_t index) {
  Shard& shard = shards_[index];
  const ReplicaRoster::Position home{index, HomeOf(index)};
  if (!shard.primary || shard.primary == home.index || !roster_.Serving(roster_.slot(home)) ||
      CandidateAt(home).demoted_at != Time()) {
    shard.home_fit_since.reset();
    return 0s;
  }
  if (!shard.home_fit_since) shard.home_fit_since = host_.Now();
  return host_.Now() - *shard.home_fit_since;
}

}  // namespace paceline
