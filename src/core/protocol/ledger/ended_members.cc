#include "core/protocol/ledger/ended_members.h"

#include <algorithm>

#include "core/protocol/ledger/rules.h"

namespace paceline {
namespace {

constexpr int kEndedKept = 4096;

}  // namespace

void NoteEnded(pb::LedgerState& state, const pb::WorkerRecord& worker) {
  const bool may_have_tickets = worker.state() == pb::WorkerRecord::DEAD || worker.refused();
  if (state.rules() < kRulesWithEndedMembers || !may_have_tickets) return;
  auto& ended = *state.mutable_ended_members();
  if (ended.size() == 2 * kEndedKept) ended.DeleteSubrange(0, kEndedKept);
  pb::EndedMember& last = *ended.Add();
  last.set_member(worker.member());
  last.set_next_clock(worker.next_clock());
}

void SetOwnBatchesApart(pb::LedgerState& state, pb::WorkerRecord& worker) {
  if (state.rules() < kRulesWithKeptEnds) return;
  state.set_archived_own_batch_version(
      std::max(state.archived_own_batch_version(), worker.own_batch_version()));
  worker.clear_own_batch_version();
}

const pb::EndedMember* FindEnded(const pb::LedgerState& state, MemberId member) {
  if (member == 0) return nullptr;
  const auto found = std::ranges::find(state.ended_members(), member, &pb::EndedMember::member);
  return found == state.ended_members().end() ? nullptr : &*found;
}

}  // namespace paceline
