#include "core/protocol/client/command_queue.h"

#include "core/protocol/ledger/ledger.h"
#include "core/protocol/wire/shard_set.h"

namespace paceline {
namespace {

// The table of an upload, if the ledger's catalog lacks it.
std::optional<pb::TableSpec> TableOfUpload(const pb::Command& command) {
  if (command.restore().archive()) return ArchiveSpec();
  return command.has_declare() ? std::optional(command.declare()) : std::nullopt;
}

}  // namespace

uint64_t CommandQueue::Submit(pb::Command command, std::vector<Payload> upload) {
  command.set_session(job_.session);
  command.set_sequence(++last_sequence_);
  if (!upload.empty()) {
    command.set_has_upload(true);
    command.set_untouched(UntouchedBy(upload, job_.shards));
    stager_.Add({job_.session, last_sequence_}, std::move(upload), TableOfUpload(command));
  }
  pending_[last_sequence_] = {last_sequence_, std::move(command)};
  return last_sequence_;
}

std::optional<pb::Outcome> CommandQueue::TakeOutcome(uint64_t id) {
  auto outcome = outcomes_.extract(id);
  return outcome.empty() ? std::nullopt : std::optional(std::move(outcome.mapped()));
}

void CommandQueue::OnOutcome(const pb::Outcome& outcome) {
  auto answered = pending_.extract(outcome.sequence());
  if (answered.empty()) return;
  Pending& pending = answered.mapped();
  stager_.Remove({job_.session, outcome.sequence()});
  if (!outcome.has_absent_at()) {
    outcomes_[pending.id] = outcome;
    return;
  }
  pending.lookup = std::make_unique<ArchiveLookup>(
      reader_, job_.shards, KeyOfPass(pending.command.join_pass().name()), outcome.absent_at());
  looking_up_.push_back(std::move(pending));
}

bool CommandQueue::AdvanceLookups() {
  const uint64_t before = last_sequence_;
  for (Pending& pending : std::exchange(looking_up_, {})) {
    if (!pending.lookup->Advance()) {
      looking_up_.push_back(std::move(pending));
      continue;
    }
    pb::Command::JoinPass& join = *pending.command.mutable_join_pass();
    join.set_absent_at(pending.lookup->absent_at());
    join.clear_recalled();
    if (auto pass = pending.lookup->Found<pb::PassRecord>(join.name())) {
      *join.mutable_recalled() = *std::move(pass);
    }
    // The ledger may hold an outcome under the old number.
    pending.command.set_sequence(++last_sequence_);
    pending_[last_sequence_] = {pending.id, std::move(pending.command)};
  }
  return last_sequence_ != before;
}

void CommandQueue::OnReceipts() {
  for (auto next = pending_.begin(); next != pending_.end();) {
    auto& [sequence, pending] = *next++;
    pb::Command& command = pending.command;
    if (!command.has_upload() || stager_.Refusal({job_.session, sequence}).empty()) continue;
    command.set_refusal(stager_.Refusal({job_.session, sequence}));
    command.clear_has_upload();
    // An earlier primary took the upload, so a round may hold the command. Only the ledger can say.
    const bool was_offered = command.seen_version() > 0;
    if (was_offered) continue;
    pb::Outcome outcome;
    outcome.set_sequence(sequence);
    outcome.set_error(command.refusal());
    OnOutcome(outcome);
  }
}

void CommandQueue::FillBeat(pb::ClientBeat& beat) {
  for (auto& [sequence, pending] : pending_) {
    pb::Command& command = pending.command;
    if (command.has_upload() && !stager_.Staged({job_.session, sequence})) continue;
    if (command.seen_version() == 0 || IsRepeatable(command)) {
      command.set_seen_version(job_.ledger.version());
    }
    if (command.seen_version() > 0 || command.has_barrier()) *beat.add_commands() = command;
  }
}

}  // namespace paceline
