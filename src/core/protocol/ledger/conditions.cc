// The ledger's part that refuses an assignment whose values are out of date.
//
// A topic stands for some records that their writers first read, such as a count of epochs. Names
// share the topics, so a writer that is refused reads again, and finds out what has happened.
#include <algorithm>
#include <limits>

#include "core/protocol/ledger/ledger.h"

namespace paceline {
namespace {

constexpr int kTopics = std::numeric_limits<uint64_t>::digits;

bool HasTopic(uint64_t topics, int topic) { return ((topics >> topic) & 1) != 0; }

}  // namespace

bool HoldsAnyStep(const pb::LedgerState& state) {
  return state.progress() > 0 || (state.rules() >= kRulesWithAllWrites && state.stepped_at() > 0);
}

bool Ledger::AssignIf(const pb::Command& command, pb::Outcome& outcome, const RoundEffect& effect) {
  const pb::Condition& condition = command.condition();
  NoteTablesChangedBy(effect);  // This round's steps and earlier commands come first.
  outcome.set_conflict(ConflictWith(condition));
  outcome.set_stepped_at(state_.stepped_at());
  if (outcome.conflict() != pb::Condition::NONE) return false;
  if (condition.drops_steps()) DismissOthers(command.session());
  state_.mutable_topics()->Resize(kTopics, 0);
  for (int topic = 0; topic < kTopics; ++topic) {
    if (HasTopic(condition.written(), topic)) state_.set_topics(topic, version());
  }
  return true;
}

pb::Condition::Conflict Ledger::ConflictWith(const pb::Condition& condition) const {
  if (state_.rolled_back_at() > condition.since()) return pb::Condition::ROLLED_BACK;
  if (condition.member() != 0 && FindLive(condition.member()) == nullptr) {
    return pb::Condition::DEAD;
  }
  if (condition.untrained() && HoldsAnyStep(state_)) return pb::Condition::TRAINED;
  if (condition.no_step_since() != 0 && state_.stepped_at() > condition.no_step_since()) {
    return pb::Condition::TRAINED;
  }
  for (int topic = 0; topic < std::min(state_.topics_size(), kTopics); ++topic) {
    if (HasTopic(condition.watched(), topic) && state_.topics(topic) > condition.base()) {
      return pb::Condition::WRITTEN;
    }
  }
  if (condition.watches_plain() && state_.assigned_at() > condition.base()) {
    return pb::Condition::WRITTEN;
  }
  // No client asks for the rest any more, but logs up to release 0.7.0 may.
  const std::set<uint64_t> absent(condition.absent().begin(), condition.absent().end());
  const auto is_named = [&](Member member) {
    return absent.contains(HashOf(record(member).name()));
  };
  if (!absent.empty() && std::ranges::any_of(live_, is_named)) return pb::Condition::OCCUPIED;
  if (condition.unchanged() && state_.pins().tables_changed() > condition.base()) {
    return pb::Condition::CHANGED;
  }
  return pb::Condition::NONE;
}

}  // namespace paceline
