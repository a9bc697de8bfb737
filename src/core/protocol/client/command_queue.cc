#include "core/protocol/client/command_queue.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/hash.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/timing/staging.h"
#include "core/protocol/wire/outcomes.h"
#include "core/protocol/wire/shard_set.h"

namespace paceline {
namespace {

// The table of an upload, if the ledger's catalog lacks it.
std::optional<pb::TableSpec> TableOfUpload(const pb::Command& command) {
  if (command.restore().archive()) return ArchiveSpec();
  return command.has_declare() ? std::optional(command.declare()) : std::nullopt;
}

bool TakesSnapshot(const pb::Command& command) {
  return command.has_pin() && command.pin().hold() == 0;
}

bool FreesSnapshot(const pb::Command& command) {
  return command.pin().hold() != 0 && (command.pin().release() || command.pin().base() != 0);
}

bool MayHaveApplied(const pb::Outcome& outcome) {
  return outcome.conflict() == pb::Condition::NONE &&
         (outcome.error().empty() || outcome.error() == kOutcomeForgotten);
}

}  // namespace

std::string CommandSizeError(const pb::Command& command) {
  const size_t bytes = command.ByteSizeLong();
  if (bytes <= kMaxCommandBytes) return "";
  return fmt::format("the command would take {} MB, and a job accepts {} MB at most", bytes >> 20,
                     kMaxCommandBytes >> 20);
}

bool IsWrite(const pb::Command& command) {
  return !command.has_barrier() && !command.has_pin() && !command.has_join_pass() &&
         !command.has_restore();
}

uint64_t FingerprintOf(const pb::Command& command, const std::vector<Payload>& upload) {
  if (!IsWrite(command)) return 0;
  uint64_t hash = HashOf(command.SerializeAsString());
  for (const Payload& slice : upload) {
    hash = Mix(hash + slice.size());
    for (const Bytes& part : slice) hash = HashOf(part.text(), hash);
  }
  return hash | 1;
}

uint64_t CommandQueue::Submit(pb::Command command, std::vector<Payload> upload,
                              uint64_t fingerprint, Version undone_at) {
  if (RepeatsAbandoned(command, fingerprint, undone_at))
    return std::exchange(abandoned_, std::nullopt).value().id;
  if (RefuseIfTooLarge(last_sequence_ + 1, command)) return ++last_sequence_;
  const bool is_write = IsWrite(command);
  if (is_write) Supersede();
  command.set_session(job_.session);
  command.set_sequence(++last_sequence_);
  Pending pending{last_sequence_, std::move(command), std::move(upload), job_.ledger.version()};
  if (is_write && Withdrawing()) {
    later_writes_.push_back(std::move(pending));
  } else {
    Start(std::move(pending));
  }
  return last_sequence_;
}

bool CommandQueue::RefuseIfTooLarge(uint64_t id, const pb::Command& command) {
  std::string error = CommandSizeError(command);
  if (error.empty()) return false;
  outcomes_[id].set_version(job_.ledger.version());
  outcomes_[id].set_error(std::move(error));
  return true;
}

bool CommandQueue::RepeatsAbandoned(const pb::Command& command, uint64_t fingerprint,
                                    Version undone_at) const {
  if (!abandoned_ || abandoned_->fingerprint != fingerprint) return false;
  const auto outcome = outcomes_.find(abandoned_->id);
  return outcome == outcomes_.end() || outcome->second.version() >= undone_at ||
         (command.has_assign() && MayHaveApplied(outcome->second));
}

void CommandQueue::Start(Pending pending) {
  const uint64_t id = pending.id;
  pb::Command& command = pending.command;
  if (!pending.upload.empty()) {
    if (pending.upload.size() != job_.shards)
      pending.upload = stager_.Recut(pending.upload, TableOfUpload(command));
    command.set_has_upload(true);
    command.set_untouched(UntouchedBy(pending.upload, job_.shards));
    if (command.has_assign()) {
      const auto bytes = [](const Payload& slice) { return SizeOf(slice); };
      command.set_upload_kib(bytes(*std::ranges::max_element(pending.upload, {}, bytes)) >> 10);
    }
    stager_.Add({job_.session, id}, std::exchange(pending.upload, {}), TableOfUpload(command),
                pending.submitted_at);
  }
  pending_[id] = std::move(pending);
}

bool CommandQueue::Abandon(uint64_t id, uint64_t fingerprint, Time now) {
  if (std::erase_if(later_writes_, [&](const Pending& write) { return write.id == id; }) > 0) {
    return false;
  }
  if (fingerprint != 0) {
    Supersede();
    abandoned_ = {id, fingerprint, now};
    return true;
  }
  outcomes_.erase(id);
  const auto found = pending_.find(id);
  if (found == pending_.end()) return true;
  const pb::Command& command = found->second.command;
  if (IsWrite(command) || FreesSnapshot(command)) {
    found->second.unwanted = true;
    return true;
  }
  const bool was_offered = command.seen_version() > 0;
  stager_.Remove({job_.session, id});
  pending_.erase(found);
  return was_offered;
}

// A round may hold the upload, and primaries keep it until the ledger has an outcome. So even one
// that was never offered is withdrawn through the ledger.
void CommandQueue::Supersede() {
  if (!abandoned_) return;
  const uint64_t id = std::exchange(abandoned_, std::nullopt).value().id;
  if (outcomes_.erase(id) > 0) return;
  Pending& write = pending_.at(id);
  write.unwanted = true;
  if (!write.command.has_upload() && write.command.refusal().empty()) return;
  write.command.set_refusal("its sender withdrew it");
  write.command.clear_has_upload();
  stager_.Remove({job_.session, id});
}

bool CommandQueue::HasStrayWrite() const {
  return (abandoned_ && pending_.contains(abandoned_->id)) || Withdrawing();
}

const pb::Command::Stop* CommandQueue::PendingStop() const {
  const pb::Command::Stop* latest = nullptr;
  for (const auto& [sequence, pending] : pending_) {
    if (pending.command.has_stop()) latest = &pending.command.stop();
  }
  return latest;
}

bool CommandQueue::Withdrawing() const {
  return std::ranges::any_of(pending_, [](const auto& entry) {
    return entry.second.unwanted && IsWrite(entry.second.command);
  });
}

void CommandQueue::OnLayout(uint32_t shards_before) {
  for (auto& [sequence, pending] : pending_) {
    pb::Command& command = pending.command;
    if (command.has_upload())
      command.set_untouched(UntouchedOnceRecut(command.untouched(), shards_before, job_.shards));
  }
}

void CommandQueue::Tick(Time now) {
  if (abandoned_ && now - abandoned_->since > timing::kRepeatWindow) Supersede();
}

std::optional<pb::Outcome> CommandQueue::TakeOutcome(uint64_t id) {
  auto outcome = outcomes_.extract(id);
  return outcome.empty() ? std::nullopt : std::optional(std::move(outcome.mapped()));
}

bool CommandQueue::OnOutcome(const pb::Outcome& outcome) {
  auto answered = pending_.extract(outcome.sequence());
  if (answered.empty()) return false;
  Pending& pending = answered.mapped();
  stager_.Remove({job_.session, outcome.sequence()});
  if (outcome.has_absent_at()) {
    pending.lookup = std::make_unique<ArchiveLookup>(
        reader_, KeyOfPass(pending.command.join_pass().name()), outcome.absent_at());
    looking_up_.push_back(std::move(pending));
    return false;
  }
  if (!pending.unwanted) {
    outcomes_[pending.id] = outcome;
    return false;
  }
  if (Withdrawing()) return false;
  for (Pending& write : std::exchange(later_writes_, {})) Start(std::move(write));
  return true;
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
    if (RefuseIfTooLarge(pending.id, pending.command)) continue;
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
    outcome.set_version(job_.ledger.version());
    outcome.set_error(command.refusal());
    OnOutcome(outcome);
  }
}

void CommandQueue::FillBeat(pb::ClientBeat& beat) {
  bool follows_unwanted = false;
  size_t bytes = 0;
  for (auto& [sequence, pending] : pending_) {
    pb::Command& command = pending.command;
    // Each snapshot that is offered and then abandoned leaves a release behind.
    if (follows_unwanted && TakesSnapshot(command) && command.seen_version() == 0) continue;
    follows_unwanted = follows_unwanted || pending.unwanted;
    if (command.has_upload() && !stager_.Staged({job_.session, sequence})) continue;
    bytes += command.ByteSizeLong();
    if (bytes > kMaxCommandBytes && !beat.commands().empty()) return;
    if (command.seen_version() == 0 || IsRepeatable(command)) {
      command.set_seen_version(job_.ledger.version());
    }
    if (command.seen_version() > 0 || command.has_barrier()) *beat.add_commands() = command;
  }
}

}  // namespace paceline
