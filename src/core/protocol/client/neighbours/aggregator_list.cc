#include "core/protocol/client/neighbours/aggregator_list.h"

#include <algorithm>
#include <utility>

#include "core/protocol/timing/host_groups.h"

namespace paceline {
namespace {

// An aggregator that is often late then costs its neighbours a tenth of their time at most.
constexpr int kShunnedWaits = 10;

}  // namespace

Peer AggregatorList::Best() const {
  for (const Aggregator& aggregator : aggregators_) {
    if (aggregator.peer != 0 && !aggregator.owes && host_.Now() >= aggregator.shunned_until) {
      return aggregator.peer;
    }
  }
  return 0;
}

Peer AggregatorList::InUse() const {
  const auto* best = std::ranges::find(aggregators_, Best(), &Aggregator::peer);
  return best != aggregators_.end() && best->has_answered ? best->peer : 0;
}

AggregatorList::Wait AggregatorList::WaitFor(Peer aggregator, size_t bytes) const {
  return {
      aggregator, host_.Now(),
      timing::kAggregatorSilence + timing::kAggregatorTimePerByte * static_cast<int64_t>(bytes)};
}

// After a pause of this process, the aggregator's notices may only be unread.
void AggregatorList::Tick() {
  const Time now = host_.Now();
  if (now - std::exchange(ticked_, now) > timing::kAggregatorSilence / 2) woken_ = now;
}

bool AggregatorList::HasRunOut(const Wait& wait) const {
  return host_.Now() - std::max(wait.since, woken_) > wait.patience;
}

void AggregatorList::OnFound(size_t rank, Peer aggregator) { aggregators_.at(rank) = {aggregator}; }

void AggregatorList::OnHeard(Peer aggregator) {
  for (Aggregator& each : aggregators_) {
    if (each.peer != aggregator) continue;
    each.owes = false;
    each.has_answered = true;
  }
}

void AggregatorList::OnLate(const Wait& wait) {
  size_t ranks = 0;
  for (size_t rank = 0; rank < aggregators_.size(); ++rank) {
    if (aggregators_[rank].peer != wait.aggregator) continue;
    aggregators_[rank] = {wait.aggregator, true, host_.Now() + kShunnedWaits * wait.patience};
    ranks = rank + 2;
  }
  if (ranks == 0 || ranks > kAggregatorRanks || Best() != 0) return;
  aggregator_host_->SeekAggregators(ranks);
  seeking_until_ = host_.Now() + timing::kAggregatorSearch;
}

void AggregatorList::OnGone(Peer aggregator) {
  for (Aggregator& each : aggregators_) {
    if (each.peer != aggregator) continue;
    each = {};
    seeking_until_ = host_.Now() + timing::kAggregatorSearch;
  }
}

}  // namespace paceline
