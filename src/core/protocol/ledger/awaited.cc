// The ledger's part that keeps the places of workers which it has dismissed.
//
// A rollback ends every membership, and a worker in mid-batch rejoins only at its next call.
// Lockstep's next round must wait for it, or the batches of the others would weigh more. So its
// dead member stays awaited until it joins, or until a departure gives it up. The coordinator
// judges it as it would a live worker at the lowest clock.
#include <fmt/core.h>

#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/meetings.h"

namespace paceline {

// The caller must index the workers again.
void Ledger::Dismiss(pb::WorkerRecord& worker) {
  worker.set_awaited(worker.state() == pb::WorkerRecord::LIVE &&
                     state_.rules() >= kRulesWithAwaitedWorkers);
  worker.set_state(pb::WorkerRecord::DEAD);
  worker.set_gone_version(version());
  worker.set_rolled_back(true);
  if (!worker.unnamed_data_passes().empty()) worker.set_dismissed_unix_millis(unix_millis_);
}

void Ledger::DismissOthers(Peer session) {
  for (const Member member : live_) {
    pb::WorkerRecord& worker = *state_.mutable_workers(member.worker);
    if (worker.session() == session) continue;
    LeavePass(worker);
    Dismiss(worker);
  }
  IndexWorkers();
}

void Ledger::StopAwaiting(MemberId id, std::string_view why) {
  const auto member = std::ranges::find(awaited_, id, &Member::id);
  if (member == awaited_.end()) return;
  pb::WorkerRecord& worker = *state_.mutable_workers(member->worker);
  worker.clear_awaited();
  awaited_.erase(member);
  if (why.empty()) return;
  GiveUp(worker);
  Note("death", fmt::format("{} is no longer awaited to rejoin: {}", worker.name(), why));
}

// Under a bound, nobody's weight depends on who else is in a round.
void Ledger::AwaitOnlyInLockstep() {
  if (awaited_.empty() || InLockstep()) return;
  for (const Member member : awaited_) state_.mutable_workers(member.worker)->clear_awaited();
  awaited_.clear();
}

}  // namespace paceline
