#include "core/protocol/client/neighbours/steward_list.h"

#include <algorithm>
#include <utility>

#include "core/protocol/timing/host_groups.h"

namespace paceline {
namespace {

// A steward that is often late then costs its neighbours a tenth of their time at most.
constexpr int kShunnedWaits = 10;

}  // namespace

Peer StewardList::Best() const {
  for (const Steward& steward : stewards_) {
    if (steward.peer != 0 && !steward.owes && host_.Now() >= steward.shunned_until) {
      return steward.peer;
    }
  }
  return 0;
}

StewardList::Wait StewardList::WaitFor(Peer steward, size_t bytes) const {
  return {steward, host_.Now(),
          timing::kStewardSilence + timing::kStewardTimePerByte * static_cast<int64_t>(bytes)};
}

// After a pause of this process, the steward's notices may only be unread.
void StewardList::Tick() {
  const Time now = host_.Now();
  if (now - std::exchange(ticked_, now) > timing::kStewardSilence / 2) woken_ = now;
}

bool StewardList::HasRunOut(const Wait& wait) const {
  return host_.Now() - std::max(wait.since, woken_) > wait.patience;
}

void StewardList::OnFound(size_t rank, Peer steward) { stewards_.at(rank) = {steward}; }

void StewardList::OnHeard(Peer steward) {
  for (Steward& each : stewards_) each.owes = each.owes && each.peer != steward;
}

void StewardList::OnLate(const Wait& wait) {
  size_t ranks = 0;
  for (size_t rank = 0; rank < stewards_.size(); ++rank) {
    if (stewards_[rank].peer != wait.steward) continue;
    stewards_[rank] = {wait.steward, true, host_.Now() + kShunnedWaits * wait.patience};
    ranks = rank + 2;
  }
  if (ranks == 0 || ranks > kStewardRanks || Best() != 0) return;
  steward_host_->SeekStewards(ranks);
  seeking_until_ = host_.Now() + timing::kStewardSearch;
}

void StewardList::OnGone(Peer steward) {
  for (Steward& each : stewards_) {
    if (each.peer != steward) continue;
    each = {};
    seeking_until_ = host_.Now() + timing::kStewardSearch;
  }
}

}  // namespace paceline
