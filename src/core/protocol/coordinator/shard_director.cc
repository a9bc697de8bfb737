#include "core/protocol/coordinator/shard_director.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/timing/replication.h"

namespace paceline {

ShardDirector::ShardDirector(Host& host, const ReplicaRoster& roster, RecordKeeper& keeper,
                             const CapacityWatch& capacity, Notebook& notebook,
                             const Inheritance& inheritance)
    : host_(host),
      roster_(roster),
      keeper_(keeper),
      capacity_(capacity),
      notebook_(notebook),
      primaries_(host, roster, notebook, inheritance),
      round_(host, roster, primaries_),
      placement_(roster, primaries_),
      stamp_(FirstStampOf(keeper.generation())),
      shards_(roster.shards()),
      committed_version_(inheritance.committed_version),
      committed_round_(inheritance.committed_round) {
  for (uint32_t shard = 0; shard < roster.shards(); ++shard) {
    for (const auto& seat : roster.seats(shard)) {
      shards_[shard].seats.push_back({seat.peer});
      rebuilds_noted_[seat.peer] = {seat.beat.boot(), seat.beat.rebuilds()};
    }
  }
  Review();
}

void ShardDirector::OnBeat(Position at) {
  Shard& shard = shards_[at.shard];
  const pb::ReplicaBeat& beat = roster_.seat(at).beat;
  ReviewSeat(at);
  CompareDigests(at);
  NoteRebuild(roster_.seat(at));
  const auto has_applied = [&](const auto& seat) {
    return seat.beat.applied_version() >= beat.applied_version() && seat.beat.caught_up();
  };
  if (roster_.Majority(at.shard, has_applied)) {
    shard.applied = std::max(shard.applied, beat.applied_version());
  }
  if (primaries_.of(at.shard) == at.index && !round_.OnPrimaryBeat(at.shard, beat))
    RenewTerm(at.shard);
  CountVotes(at.shard);
}

void ShardDirector::OnSeatsChanged() {
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    const auto& seats = roster_.seats(index);
    if (std::ranges::equal(shard.seats, seats, {}, &Seat::peer, &ReplicaRoster::Seat::peer))
      continue;
    const std::vector<Seat> before = std::exchange(shard.seats, {});
    for (const ReplicaRoster::Seat& seat : seats) {
      const auto known = std::ranges::find(before, seat.peer, &Seat::peer);
      shard.seats.push_back(known != before.end() ? *known : Seat{seat.peer});
    }
    round_.OnSeatsChanged(index);
    placement_.Outdate();
    if (const auto change = primaries_.OnSeatsChanged(index)) {
      Name(change);
    } else {
      DirectShard(index);
    }
  }
}

void ShardDirector::Review() {
  available_ = true;
  newcomer_ready_ = false;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    for (uint32_t index = 0; index < shards_[shard].seats.size(); ++index)
      ReviewSeat({shard, index});
    placement_.Review(shard);
    ReviewMajority(shard);
    Name(primaries_.Review(shard));
    if (round_.Review(shard)) DirectShard(shard);
    newcomer_ready_ = newcomer_ready_ || NewcomerIsClose(shard);
    if (!primaries_.of(shard) || !shards_[shard].has_majority) available_ = false;
  }
  ReplaceStragglers();
  HandOverBetweenRounds();
  if (placement_.outdated()) placement_.Publish(NextStamp());
}

void ShardDirector::ReviewSeat(Position at) {
  const ReplicaRoster::Seat& heard = roster_.seat(at);
  Seat& seat = shards_[at.shard].seats[at.index];
  if (!heard.heard) return;
  if (seat.boot != heard.beat.boot()) {
    // A restarted replica may have lost its disk, so its earlier votes are void.
    seat = {.peer = heard.peer,
            .boot = heard.beat.boot(),
            .boot_ticket = keeper_.RequestConfirmation()};
    Name(primaries_.OnBoot(at));
    round_.VoidVotes(at.shard);
    CountVotes(at.shard);
    Direct(at);
  }
  if (!heard.beat.caught_up()) seat.rebuild = false;
  const bool newly_confirmed = !seat.told_confirmed && keeper_.Confirmed(seat.boot_ticket);
  const bool overdue = *heard.heard - seat.directed_at > timing::kRepeatDirective;
  const bool unheard = overdue && heard.beat.directive_seen() < seat.directive;
  if (newly_confirmed || unheard) Direct(at, true);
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
  for (const auto& [shard, why] : round_.Stragglers()) Name(primaries_.Suspect(shard, why));
  if (!round_.open()) round_.ExpectRoundsOf(age);
}

void ShardDirector::HandOverBetweenRounds() {
  if (round_.open()) return;
  for (const Primaries::Change& handover : primaries_.Handovers()) Name(handover);
}

void ShardDirector::Direct(Position at, bool answer) {
  Seat& seat = shards_[at.shard].seats[at.index];
  if (seat.boot == 0) return;
  seat.directive = NextStamp();
  seat.directed_at = host_.Now();
  seat.told_confirmed = keeper_.Confirmed(seat.boot_ticket);

  Message message;
  pb::Directive& directive = *message.envelope.mutable_directive();
  directive.set_stamp(seat.directive);
  directive.set_boot(seat.boot);
  directive.set_confirmed(seat.told_confirmed);
  directive.set_committed_round(committed_round_);
  directive.set_committed_version(committed_version_);
  directive.set_sealed_round(round_.SummedRound(at.shard));
  directive.set_no_majority(!shards_[at.shard].has_majority);
  directive.set_shard(at.shard);
  for (const auto& other : roster_.seats(at.shard)) *directive.add_replicas() = other.node;
  directive.set_primary(primaries_.Likely(at.shard));
  directive.set_rebuild(seat.rebuild);
  directive.set_answer(answer);
  *directive.mutable_room() = capacity_.room(at.shard);
  roster_.Send(roster_.seat(at), std::move(message));
}

void ShardDirector::DirectShard(uint32_t shard, bool answer) {
  for (uint32_t index = 0; index < shards_[shard].seats.size(); ++index) {
    if (roster_.Reachable(roster_.seat({shard, index}))) {
      Direct({shard, index}, answer);
    } else {
      shards_[shard].seats[index].directive = NextStamp();  // It is told when it is back.
    }
  }
}

void ShardDirector::SendToPrimaries(const Message& message) {
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    if (const auto index = primaries_.of(shard)) {
      roster_.Send(roster_.seat({shard, *index}), message);
    }
  }
}

bool ShardDirector::NewcomerIsClose(uint32_t shard) const {
  const ReplicaRoster::Seat& last = roster_.seats(shard).back();
  return roster_.seats(shard).size() > roster_.voters() && roster_.Serving(last) &&
         last.beat.applied_version() + kCloseVersions >= committed_version_;
}

void ShardDirector::CompareDigests(Position at) {
  const pb::ReplicaBeat& beat = roster_.seat(at).beat;
  const auto comparable = [&](const ReplicaRoster::Seat& seat) {
    return seat.beat.caught_up() && seat.beat.applied_version() == beat.applied_version();
  };
  const auto agrees = [&](const ReplicaRoster::Seat& seat) {
    return comparable(seat) && seat.beat.state_digest() == beat.state_digest();
  };
  if (!roster_.Majority(at.shard, agrees)) return;
  for (uint32_t index = 0; index < shards_[at.shard].seats.size(); ++index) {
    const ReplicaRoster::Seat& other = roster_.seat({at.shard, index});
    if (!comparable(other) || agrees(other)) continue;
    if (std::exchange(shards_[at.shard].seats[index].rebuild, true)) continue;
    notebook_.Note("divergence",
                   fmt::format("{} differs from its peers at version {}, and will rebuild",
                               other.node.name(), beat.applied_version()));
    Direct({at.shard, index});
  }
}

void ShardDirector::NoteRebuild(const ReplicaRoster::Seat& seat) {
  const std::pair rebuilds(seat.beat.boot(), seat.beat.rebuilds());
  if (std::exchange(rebuilds_noted_[seat.peer], rebuilds) == rebuilds || rebuilds.second == 0)
    return;
  notebook_.Note("rebuild", fmt::format("shard {}: {} is rebuilding from a peer's image",
                                        seat.beat.shard(), seat.node.name()));
}

void ShardDirector::AnnounceCommit(Version version, RoundId id) {
  committed_version_ = version;
  committed_round_ = id;
  primaries_.OnCommit(version);
  round_.Close();
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) DirectShard(shard);
  HandOverBetweenRounds();
}

Version ShardDirector::AppliedEverywhere() const {
  return std::ranges::min_element(shards_, {}, &Shard::applied)->applied;
}

// A newer generation needs promises from every shard, so one shard's word is enough.
Stamp ShardDirector::RequestConfirmation() {
  const Stamp ticket = NextStamp();
  DirectShard(0, true);
  return ticket;
}

bool ShardDirector::Confirmed(Stamp ticket) const {
  return roster_.Majority(0, [&](const ReplicaRoster::Seat& seat) {
    return seat.beat.directive_seen() >= ticket && seat.beat.promised() == GenerationOf(ticket);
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
