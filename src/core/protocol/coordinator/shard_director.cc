#include "core/protocol/coordinator/shard_director.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/timing/replication.h"

namespace paceline {

ShardDirector::ShardDirector(Host& host, const ReplicaRoster& roster, MachineHealth& health,
                             RecordKeeper& keeper, const CapacityWatch& capacity,
                             EventLog& event_log, const Inheritance& inheritance)
    : host_(host),
      roster_(roster),
      health_(health),
      keeper_(keeper),
      capacity_(capacity),
      event_log_(event_log),
      primaries_(host, roster, health, event_log, inheritance),
      round_(host, roster, primaries_),
      placement_(roster, primaries_),
      stamp_(keeper.first_stamp()),
      shards_(roster.shards()),
      committed_version_(inheritance.committed_version),
      committed_round_(inheritance.committed_round),
      committed_squares_(inheritance.committed_squares) {
  ExtendLineage(inheritance.ledger);
  if (!inheritance.given_up.empty()) lineage_.set_changed_version(lineage_.version() + 1);
  // A replica that joins before this term's first commit must be able to tell how it began.
  pb::Term& coming = *lineage_.add_terms();
  coming.set_first_version(lineage_.version() + 1);
  coming.set_unproved_era(inheritance.unproved_era);
  for (uint32_t shard = 0; shard < roster.shards(); ++shard) {
    for (const auto& slot : roster.slots(shard)) {
      shards_[shard].slots.push_back({slot.peer});
      rebuilds_noted_[slot.peer] = {slot.beat.boot(), slot.beat.rebuilds()};
      last_heard_as_standby_.insert(slot.peer);
    }
  }
  Review();
}

void ShardDirector::OnBeat(Position at) {
  Shard& shard = shards_[at.shard];
  const pb::ReplicaBeat& beat = roster_.slot(at).beat;
  ReviewSlot(at);
  CompareDigests(at);
  NoteRebuild(roster_.slot(at));
  const auto has_applied = [&](const auto& slot) {
    return slot.beat.applied_version() >= beat.applied_version() && slot.beat.caught_up();
  };
  if (roster_.Majority(at.shard, has_applied)) {
    shard.applied = std::max(shard.applied, beat.applied_version());
  }
  if (primaries_.of(at.shard) == at.index && !round_.OnPrimaryBeat(at.shard, beat))
    OnSliceMissing(at.shard);
  CountVotes(at.shard);
  if (at.shard == 0) AskForConfirmation();
}

// Any primary that has not summed the round may lack a slice too, and the first report closes the
// round. Found one at a time, they would cost a round each, and take the sender for a liar.
void ShardDirector::OnSliceMissing(uint32_t reporter) {
  std::vector<uint32_t> lacking;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    if (shard == reporter || (primaries_.of(shard) && round_.SummedRound(shard) == 0)) {
      lacking.push_back(shard);
    }
  }
  for (const uint32_t shard : lacking) RenewTerm(shard);
}

void ShardDirector::OnSlotsChanged() {
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    const auto& slots = roster_.slots(index);
    if (std::ranges::equal(shard.slots, slots, {}, &Slot::peer, &ReplicaRoster::Slot::peer))
      continue;
    const std::vector<Slot> before = std::exchange(shard.slots, {});
    for (const ReplicaRoster::Slot& slot : slots) {
      const auto known = std::ranges::find(before, slot.peer, &Slot::peer);
      shard.slots.push_back(known != before.end() ? *known : Slot{slot.peer});
    }
    round_.OnSlotsChanged(index);
    placement_.Outdate();
    if (const auto change = primaries_.Place(index, {})) {
      Name(change);
    } else {
      DirectShard(index);
    }
  }
}

void ShardDirector::Review() {
  available_ = true;
  newcomer_ready_ = false;
  // What happened during a stall of this process is unknown.
  const Duration elapsed = std::min(host_.Now() - reviewed_, timing::kReplicaTick);
  reviewed_ = host_.Now();
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    for (uint32_t index = 0; index < shards_[shard].slots.size(); ++index) {
      ReviewSlot({shard, index});
      TimeReplica({shard, index}, elapsed);
    }
    placement_.Review(shard);
    ReviewMajority(shard);
    Name(primaries_.Place(shard, {}));
    if (round_.Review(shard)) DirectShard(shard);
    newcomer_ready_ = newcomer_ready_ || NewcomerIsClose(shard);
    if (!primaries_.of(shard) || !shards_[shard].has_majority) available_ = false;
  }
  ReplaceStragglers();
  HandOverBetweenRounds();
  if (placement_.outdated()) placement_.Publish(NextStamp());
}

void ShardDirector::ReviewSlot(Position at) {
  const ReplicaRoster::Slot& heard = roster_.slot(at);
  Slot& slot = shards_[at.shard].slots[at.index];
  if (!heard.heard) return;
  if (slot.boot != heard.beat.boot()) {
    // A restarted replica may have lost its disk, so its earlier votes are void.
    slot = {.peer = heard.peer,
            .boot = heard.beat.boot(),
            .boot_ticket = keeper_.RequestConfirmation()};
    if (primaries_.of(at.shard) == at.index) Name(primaries_.Place(at.shard, {}));
    round_.VoidVotes(at.shard);
    CountVotes(at.shard);
    Direct(at);
  }
  if (!heard.beat.caught_up()) slot.rebuild = false;
  const bool newly_confirmed = !slot.told_confirmed && keeper_.Confirmed(slot.boot_ticket);
  const bool overdue = *heard.heard - slot.directed_at > timing::kRepeatDirective;
  const bool unheard = overdue && heard.beat.directive_seen() < slot.directive;
  if (newly_confirmed || unheard) Direct(at, true);
}

// The two tasks whose start or end only the coordinator sees.
void ShardDirector::TimeReplica(Position at, Duration elapsed) {
  const ReplicaRoster::Slot& heard = roster_.slot(at);
  if (!roster_.Serving(heard)) return;
  const RoundId round = heard.beat.received_round();
  const bool is_new = std::exchange(shards_[at.shard].slots[at.index].timed_round, round) != round;
  const uint64_t bytes = is_new ? heard.beat.received_bytes() : 0;
  const bool lags = heard.beat.applied_version() < committed_version_ &&
                    heard.heard > reviewed_ - 2 * timing::kReplicaBeatGap;
  health_.OnEffort(heard.peer, pb::Meter::KEEP_UP, {lags ? elapsed : 0s, bytes});
  if (primaries_.of(at.shard) != at.index) return;
  health_.OnEffort(heard.peer, pb::Meter::DELIVER,
                   {round_.AwaitsDelivery(at.shard) ? elapsed : 0s, bytes});
}

void ShardDirector::ReviewMajority(uint32_t shard) {
  const bool has_majority = roster_.HasMajority(shard);
  if (std::exchange(shards_[shard].has_majority, has_majority) == has_majority) return;
  DirectShard(shard);
  if (has_majority && primaries_.of(shard)) RenewTerm(shard);
}

void ShardDirector::Name(const std::optional<Primaries::Change>& change) {
  if (!change) return;
  primaries_.Apply(*change, change->primary ? NextStamp() : 0);
  if (!change->primary) available_ = false;
  if (round_.Awaits(change->shard)) round_.Close();
  receipts_epoch_ = NextStamp();
  placement_.Outdate();
  DirectShard(change->shard);
}

// Changing one primary abandons the round, so all that hold it up are changed together.
void ShardDirector::ReplaceStragglers() {
  if (!round_.open()) return;
  const Duration age = round_.Age();
  for (const auto& [shard, why] : round_.Stragglers())
    Name(primaries_.Place(shard, {.stall = why}));
  if (!round_.open()) round_.ExpectRoundsOf(age);
}

void ShardDirector::HandOverBetweenRounds() {
  if (round_.open() || !primaries_.HandoverIsDue()) return;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    Name(primaries_.Place(shard, {.handing_over = true}));
  }
}

void ShardDirector::ExtendLineage(const pb::LedgerState& ledger) {
  if (GenerationOf(ledger.round()) != GenerationOf(lineage_.round()))
    *lineage_.mutable_terms() = ledger.terms();
  lineage_.set_version(ledger.version());
  lineage_.set_round(ledger.round());
  lineage_.set_changed_version(TipOf(ledger).changed_version);
}

void ShardDirector::Direct(Position at, bool answer) {
  Slot& slot = shards_[at.shard].slots[at.index];
  if (slot.boot == 0) return;
  slot.directive = NextStamp();
  slot.directed_at = host_.Now();
  slot.told_confirmed = keeper_.Confirmed(slot.boot_ticket);

  Message message;
  pb::Directive& directive = *message.envelope.mutable_directive();
  directive.set_stamp(slot.directive);
  directive.set_boot(slot.boot);
  directive.set_confirmed(slot.told_confirmed);
  directive.set_committed_round(committed_round_);
  directive.set_committed_version(committed_version_);
  if (committed_squares_) *directive.mutable_committed_squares() = *committed_squares_;
  directive.set_sealed_round(round_.SummedRound(at.shard));
  directive.set_no_majority(!shards_[at.shard].has_majority);
  directive.set_shard(at.shard);
  for (const auto& other : roster_.slots(at.shard)) *directive.add_replicas() = other.node;
  directive.set_primary(primaries_.Likely(at.shard));
  directive.set_rebuild(slot.rebuild);
  directive.set_answer(answer);
  directive.set_era(roster_.era());
  if (roster_.slot(at).beat.era() != roster_.era()) *directive.mutable_lineage() = lineage_;
  *directive.mutable_capacity() = capacity_.capacity(at.shard);
  roster_.Send(roster_.slot(at), std::move(message));
}

void ShardDirector::DirectShard(uint32_t shard, bool answer) {
  for (uint32_t index = 0; index < shards_[shard].slots.size(); ++index) {
    if (roster_.Reachable(roster_.slot({shard, index}))) {
      Direct({shard, index}, answer);
    } else {
      shards_[shard].slots[index].directive = NextStamp();  // It is told when it is back.
    }
  }
}

void ShardDirector::SendToPrimaries(const Message& message) {
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    if (const auto index = primaries_.of(shard)) {
      roster_.Send(roster_.slot({shard, *index}), message);
    }
  }
}

bool ShardDirector::NewcomerIsClose(uint32_t shard) const {
  const ReplicaRoster::Slot& last = roster_.slots(shard).back();
  return roster_.slots(shard).size() > roster_.voters() && roster_.Serving(last) &&
         last.beat.applied_version() + kCloseVersions >= committed_version_;
}

void ShardDirector::CompareDigests(Position at) {
  const pb::ReplicaBeat& beat = roster_.slot(at).beat;
  const auto comparable = [&](const ReplicaRoster::Slot& slot) {
    return slot.beat.caught_up() && slot.beat.applied_version() == beat.applied_version();
  };
  const auto agrees = [&](const ReplicaRoster::Slot& slot) {
    return comparable(slot) && slot.beat.state_digest() == beat.state_digest();
  };
  std::string& dispute = shards_[at.shard].dispute;
  if (!roster_.Majority(at.shard, agrees)) {
    const auto differs = [&](const auto& slot) { return comparable(slot) && !agrees(slot); };
    if (!dispute.empty() || !beat.caught_up() ||
        std::ranges::none_of(roster_.slots(at.shard), differs)) {
      return;
    }
    dispute = fmt::format("the replicas of shard {} differ at version {}, with no majority",
                          at.shard, beat.applied_version());
    return event_log_.Note("divergence", dispute);
  }
  dispute.clear();
  for (uint32_t index = 0; index < shards_[at.shard].slots.size(); ++index) {
    const ReplicaRoster::Slot& other = roster_.slot({at.shard, index});
    if (!comparable(other) || agrees(other)) continue;
    if (std::exchange(shards_[at.shard].slots[index].rebuild, true)) continue;
    event_log_.Note("divergence",
                    fmt::format("{} differs from its peers at version {}, and will rebuild",
                                other.node.name(), beat.applied_version()));
    Direct({at.shard, index});
  }
}

std::vector<std::string> ShardDirector::Warnings() const {
  std::vector<std::string> warnings;
  for (const Shard& shard : shards_) {
    if (!shard.dispute.empty()) warnings.push_back(shard.dispute);
  }
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    for (const ReplicaRoster::Slot& slot : roster_.slots(shard)) {
      if (const auto cause = slot.beat.waits_for();
          cause != pb::ReplicaBeat::NOTHING && roster_.Reachable(slot)) {
        warnings.push_back(fmt::format(
            "{} holds its rounds back until it has {}, since it lacks the memory for both",
            slot.node.name(),
            cause == pb::ReplicaBeat::SNAPSHOT  ? "written a snapshot"
            : cause == pb::ReplicaBeat::REBUILD ? "sent its tables to a peer"
                                                : "sent a checkpoint"));
      }
      if (!slot.stalls() || !roster_.Reachable(slot)) continue;
      const bool by_disk = slot.beat.stall() == pb::ReplicaBeat::DISK;
      warnings.push_back(fmt::format("{} logs no rounds, since {}", slot.node.name(),
                                     by_disk ? "its disk does not answer" : "no peer sends them"));
    }
  }
  return warnings;
}

void ShardDirector::NoteRebuild(const ReplicaRoster::Slot& slot) {
  const std::pair rebuilds(slot.beat.boot(), slot.beat.rebuilds());
  // A whole rebuild fits between two beats to a standby, and the last coordinator has noted it.
  const bool is_past = last_heard_as_standby_.erase(slot.peer) > 0 && slot.beat.caught_up();
  if (std::exchange(rebuilds_noted_[slot.peer], rebuilds) == rebuilds || rebuilds.second == 0 ||
      is_past)
    return;
  event_log_.Note("rebuild", fmt::format("shard {}: {} is rebuilding from a peer's image",
                                         slot.beat.shard(), slot.node.name()));
}

void ShardDirector::AnnounceCommit(const pb::LedgerState& ledger) {
  committed_version_ = ledger.version();
  committed_round_ = ledger.round();
  committed_squares_ = ledger.has_squares() ? std::optional(ledger.squares()) : std::nullopt;
  ExtendLineage(ledger);
  primaries_.OnCommit(ledger.version());
  round_.Close();
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) DirectShard(shard);
  HandOverBetweenRounds();
}

Version ShardDirector::AppliedEverywhere() const {
  return std::ranges::min_element(shards_, {}, &Shard::applied)->applied;
}

// A newer generation needs promises from every shard, so one shard's word is enough.
Stamp ShardDirector::RequestConfirmation() {
  wanted_confirmation_ = NextStamp();
  AskForConfirmation();
  return wanted_confirmation_;
}

// One question at a time, which serves all who came while the last was open.
void ShardDirector::AskForConfirmation() {
  if (asked_confirmation_ == wanted_confirmation_) return;
  if (asked_confirmation_ != 0 && !Confirmed(asked_confirmation_)) return;
  asked_confirmation_ = wanted_confirmation_;
  DirectShard(0, true);
}

bool ShardDirector::Confirmed(Stamp ticket) const {
  return roster_.Majority(0, [&](const ReplicaRoster::Slot& slot) {
    return slot.beat.directive_seen() >= ticket && slot.beat.promised() == GenerationOf(ticket);
  });
}

std::string ShardDirector::Delay() const {
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    if (!primaries_.of(index)) return fmt::format("shard {} has no primary", index);
    if (round_.Awaits(index) && round_.Age() > timing::kNoticeableRound) {
      return fmt::format("shard {} is slow to log a round", index);
    }
  }
  return "";
}

}  // namespace paceline
