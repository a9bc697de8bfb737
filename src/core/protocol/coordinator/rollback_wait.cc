#include "core/protocol/coordinator/rollback_wait.h"

#include <algorithm>
#include <utility>

namespace paceline {

void RollbackWait::Review(Time now) {
  const pb::LedgerState& state = ledger_.state();
  const bool is_new =
      std::exchange(rolled_back_at_, state.rolled_back_at()) != state.rolled_back_at();
  if (is_new || ledger_.replacing()) since_ = now;
  if (!since_) return;
  awaited_.clear();
  if (ledger_.InLockstep() && ToSeconds(now - *since_) < state.settings().stuck_timeout()) {
    const auto is_coming = [this](const pb::WorkerRecord& worker) { return IsComing(worker); };
    const auto found = std::ranges::find_if(state.workers(), is_coming);
    if (found != state.workers().end()) awaited_ = found->name();
  }
  if (awaited_.empty() && !ledger_.replacing()) since_.reset();
}

bool RollbackWait::IsComing(const pb::WorkerRecord& worker) const {
  const Client* client = worker.rolled_back() ? clients_.Find(worker.session()) : nullptr;
  if (client == nullptr || !clients_.IsPresent(*client)) return false;
  const pb::WorkerBeat::Activity activity = client->beat.worker().activity();
  return activity != pb::WorkerBeat::PAUSED && activity != pb::WorkerBeat::STOPPED;
}

}  // namespace paceline
