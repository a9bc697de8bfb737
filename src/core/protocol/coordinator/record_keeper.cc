#include "core/protocol/coordinator/record_keeper.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/coordinator/replica_roster.h"
#include "core/protocol/ledger/resharding.h"
#include "core/protocol/wire/fleet_size.h"

namespace paceline {
namespace {

// A process that has died can leave one write on its way.
constexpr int kWritesOfTheLiving = 2;
// A holder that gives way writes nothing for this long, so that its successor's swap finds the
// value that it read. Both may go through a slow member of etcd.
constexpr Duration kTimeToTakeOver = timing::kRecordSilence - 2 * timing::kRecordWatchGap;

}  // namespace

RecordKeeper::RecordKeeper(const CoordinatorConfig& config, CoordinatorHost& host,
                           std::function<void()> changed)
    : config_(config), host_(host), changed_(std::move(changed)), answered_at_(host.Now()) {
  for (const pb::Node& node : config.coordinators) {
    if (node.name() < config.name) ++rank_;
    if (node.name() != config.name) host_.Introduce(node);
  }
}

void RecordKeeper::Tick(const Standing& standing) {
  standing_ = standing;
  if (holding_) return WriteIfDue();
  if (TwinLeads()) UnseatTwin();
  const bool eager =
      holder_lost_at_ || record_.holder() == config_.name || given_up_ == record_.generation();
  if (!busy_ &&
      host_.Now() - asked_at_ >= (eager ? timing::kEagerRecordWatchGap : timing::kRecordWatchGap))
    Watch();
}

void RecordKeeper::OnDisconnect(Peer peer) {
  // A connection that had stalled may have been given up, with both ends alive.
  if (holding_ || peer != PeerOfNode(record_.holder()) || holder_stalled_) return;
  holder_lost_at_ = host_.Now();
}

void RecordKeeper::OnFarewell(uint64_t generation) {
  given_up_ = generation;
  if (!holding_ && !busy_) Watch();
}

void RecordKeeper::SayFarewell() {
  for (const pb::Node& node : config_.coordinators) {
    if (node.name() != config_.name) SendFarewell(node.name());
  }
}

void RecordKeeper::GiveWayTo(const std::string& standby) {
  gave_way_at_ = host_.Now();
  SendFarewell(standby);
}

void RecordKeeper::SendFarewell(const std::string& coordinator) {
  Message message;
  message.envelope.set_farewell(record_.generation());
  host_.Send(PeerOfNode(coordinator), std::move(message));
}

// By this process's predecessor, or by its twin: a coordinator that moves runs twice for a while.
bool RecordKeeper::HeldByNamesake() const {
  return record_.holder() == config_.name && record_.holder_boot() != 0 &&
         record_.holder_boot() != config_.boot;
}

bool RecordKeeper::TwinLeads() const {
  return HeldByNamesake() && writes_seen_ == kWritesOfTheLiving;
}

// Neither twin knows which of them the job's folders point to, so another name had better lead.
void RecordKeeper::UnseatTwin() {
  if (twin_unseated_at_ > host_.Now() - timing::kTwinUnseatingGap) return;
  twin_unseated_at_ = host_.Now();
  host_.Log(fmt::format("another process leads under the name {}. Stop the one that has moved away",
                        config_.name));
  SayFarewell();
}

Duration RecordKeeper::Silence() const { return busy_ ? host_.Now() - answered_at_ : 0s; }

void RecordKeeper::Watch() {
  busy_ = true;
  asked_at_ = host_.Now();
  // Keeps a connection open, so that the holder's death is noticed at once.
  if (!record_.holder().empty() && record_.holder() != config_.name) {
    const Peer holder = PeerOfNode(record_.holder());
    const Progress progress = host_.ProgressWith(holder);
    holder_stalled_ = progress.stalled > timing::kRecordSilence;
    round_trip_.Add(progress.round_trip, asked_at_);
    Message message;
    *message.envelope.mutable_standby_beat() = standby_beat_;
    host_.Send(holder, std::move(message));
  }
  host_.ReadRecord(std::bind_front(&RecordKeeper::OnRead, this, asked_at_));
}

void RecordKeeper::OnRead(Time asked, RecordAnswer answer) {
  busy_ = false;
  DiscountSlowRead(host_.Now() - asked, answer.has_value());
  if (!answer) return;
  answered_at_ = host_.Now();
  if (*answer != value_) NoteWriteGap();
  if (*answer != value_ || !unchanged_since_) Learn(*std::move(answer));
  if (!BetterPlaced()) {
    better_placed_since_.reset();
  } else if (!better_placed_since_) {
    better_placed_since_ = host_.Now();
  }
  if (!ShouldClaim(asked) || !Misfit(config_, record_.slot_map()).empty()) return;
  better_placed_since_.reset();
  pb::CommitRecord claim = record_;
  claim.set_format(kFormat);
  claim.set_generation(highest_generation_ + 1);
  claim.set_holder(config_.name);
  claim.set_holder_boot(config_.boot);
  slot_map_ = claim.slot_map();
  successions_ = claim.successions();
  Write(std::move(claim));
}

// Time in which etcd did not answer counts against no holder that is alive. For one that nobody
// hears a part of it does, or on full links, where every read is slow, it would never be replaced.
void RecordKeeper::DiscountSlowRead(Duration took, bool answered) {
  constexpr Duration kSlowRead = timing::kRecordSilence / 2;
  if (answered && took <= kSlowRead) return;
  if (HolderIsHeard() || standing_.cut_off || !unchanged_since_) return unchanged_since_.reset();
  *unchanged_since_ += took - std::min(took, kSlowRead / 2);
}

// The holder's own way to etcd may be the full one. A write takes a few round trips.
void RecordKeeper::NoteWriteGap() {
  constexpr Duration kUsualGap = timing::kRecordWriteGap + 2 * timing::kRecordWatchGap;
  const Duration gap = host_.Now() - std::exchange(changed_at_, host_.Now());
  if (gap < timing::kLongestStall) round_trip_.Add((gap - kUsualGap) / 4, host_.Now());
}

bool RecordKeeper::HolderIsHeard() const {
  return standing_.holder_heard > host_.Now() - timing::kHolderSilence;
}

bool RecordKeeper::BetterPlaced() const {
  const bool deserted =
      2 * standing_.stray_workers > record_.live_workers() &&
      host_.Now() - generation_since_ > ForFleet(timing::kShortestTerm, record_.live_workers());
  // The only copy of the last round may be on a replica that the holder is cut from. Those that
  // have tried least go first, or two could take turns for ever while only a third hears enough.
  const Duration turn = timing::kStrandedAfter + vain_terms_ * timing::kWaitForEachVainTerm;
  const bool stranded = GenerationOf(record_.round()) < record_.generation() &&
                        standing_.hears_cut_replica && host_.Now() - generation_since_ > turn;
  return !standing_.cut_off && (record_.cut_off() || deserted || stranded);
}

bool RecordKeeper::ShouldClaim(Time asked) const {
  if (given_up_ == record_.generation()) return true;
  // No predecessor takes the record from this process, so a namesake that has is given its time.
  const bool may_be_twin = TwinLeads() || (HeldByNamesake() && writes_done_ > 0);
  if (record_.holder() == config_.name && !may_be_twin) return asked >= unchanged_since_;
  const Time turn = asked - rank_ * timing::kWaitForEachRank;
  if (better_placed_since_ && turn - *better_placed_since_ >= timing::kWaitWithCutOffHolder)
    return true;
  const Duration unchanged = turn - unchanged_since_.value();
  if (record_.holder().empty() || holder_lost_at_) {
    return unchanged >= timing::kRecordSilenceWithLostHolder;
  }
  const Duration round_trip = HolderIsHeard() ? round_trip_.at(host_.Now()) : 0s;
  return unchanged >= timing::StretchedBy(round_trip, timing::kRecordSilence);
}

void RecordKeeper::Learn(std::string value) {
  const uint64_t generation_before = record_.generation();
  if (!record_.ParseFromString(value) ||
      (!value.empty() && (record_.format() == 0 || record_.format() > kFormat))) {
    throw Error(
        fmt::format("the commit record in etcd has format {}, and this release reads 1 to {}",
                    record_.format(), kFormat));
  }
  ForgetEarlierLayout();
  if (value != value_) writes_seen_ = std::min(writes_seen_ + 1, kWritesOfTheLiving);
  value_ = std::move(value);
  if (record_.generation() != generation_before) {
    writes_seen_ = 0;
    generation_since_ = host_.Now();
    given_up_.reset();
    if (record_.holder() == config_.name) ++vain_terms_;
  }
  if (GenerationOf(record_.round()) == record_.generation()) vain_terms_ = 0;
  highest_generation_ = std::max(highest_generation_, record_.generation());
  unchanged_since_ = host_.Now();
  if (holder_lost_at_ && host_.Now() - *holder_lost_at_ > timing::kRecordSilenceWithLostHolder) {
    holder_lost_at_.reset();
  }
}

Stamp RecordKeeper::first_stamp() const {
  constexpr int kDrawnBits = kCounterBits - 4;
  return FirstStampOf(record_.generation()) +
         (Mix(config_.boot + record_.generation()) >> (64 - kDrawnBits));
}

void RecordKeeper::Commit(const pb::Manifest& manifest, Terms terms_before, uint64_t era) {
  // A term may have begun with this very round, which no replica has applied yet.
  constexpr int kTermsRecorded = 2;
  pb::Provenance provenance;
  Terms& terms = *provenance.mutable_terms() = std::move(terms_before);
  NoteTerm(manifest, terms);
  terms.DeleteSubrange(0, std::max(terms.size() - kTermsRecorded, 0));
  provenance.set_quiet_rounds(manifest.quiet_rounds());
  provenance.set_life(life_);
  provenance.set_era(era);
  to_commit_ = {manifest.version(), manifest.round(), std::move(provenance)};
  WriteIfDue();
}

void RecordKeeper::Assign(Assignments assignments) {
  const std::string before = slot_map_.SerializeAsString();
  for (pb::Assignment& entry : assignments) {
    entry.set_slots(static_cast<uint32_t>(config_.shards[0].size()));
  }
  *slot_map_.mutable_assignments() = std::move(assignments);
  if (config_.layout != 0) slot_map_.mutable_layout()->set_number(config_.layout);
  Restamp(before);
}

void RecordKeeper::Release(Releases releases) {
  const std::string before = slot_map_.SerializeAsString();
  *slot_map_.mutable_releases() = std::move(releases);
  Restamp(before);
}

void RecordKeeper::MoveTo(const pb::LedgerState& ledger) {
  MoveSlotMap(ledger.resharding().layout(), ledger.resharding().copy().round(), slot_map_);
  RequestConfirmation();
}

void RecordKeeper::ForgetEarlierLayout() {
  if (record_.slot_map().layout().number() < config_.layout) record_.clear_slot_map();
}

void RecordKeeper::Restamp(const std::string& slot_map_before) {
  if (slot_map_.SerializeAsString() == slot_map_before) return;
  slot_map_.set_stamp(std::max(slot_map_.stamp(), first_stamp()) + 1);
}

void RecordKeeper::Reinstate(const pb::CommitRecord& record) {
  slot_map_ = record.slot_map();
  to_commit_ = {record.version(), record.round(), record.provenance()};
  to_commit_->provenance.clear_life();
  to_commit_->provenance.set_replaced_round(
      std::max(record_.round(), record_.provenance().replaced_round()));
  reinstatement_ = RequestConfirmation();
}

void RecordKeeper::Resign(uint64_t generation_seen) {
  highest_generation_ = std::max(highest_generation_, generation_seen);
  holding_ = false;
  to_commit_.reset();
}

uint64_t RecordKeeper::RequestConfirmation() {
  const uint64_t ticket = writes_wanted_ = writes_begun_ + 1;
  WriteIfDue();
  return ticket;
}

void RecordKeeper::WriteIfDue() {
  if (!holding_ || busy_ || gave_way_at_ > host_.Now() - kTimeToTakeOver) return;
  const Duration interval = standing_.cut_off && record_.cut_off()
                                ? timing::kRecordWriteGapWhenCutOff
                                : timing::kRecordWriteGap;
  if (!to_commit_ && writes_wanted_ <= writes_begun_ && host_.Now() - asked_at_ < interval) return;
  pb::CommitRecord desired = record_;
  *desired.mutable_slot_map() = slot_map_;
  *desired.mutable_successions() = successions_;
  if (auto commit = std::exchange(to_commit_, std::nullopt)) {
    desired.set_version(commit->version);
    desired.set_round(commit->round);
    *desired.mutable_provenance() = std::move(commit->provenance);
  }
  Write(std::move(desired));
}

void RecordKeeper::Write(pb::CommitRecord desired) {
  desired.set_write(++writes_begun_);  // No two values are equal, so a late swap finds no match.
  desired.set_cut_off(standing_.cut_off);
  desired.set_awaited(standing_.awaited);
  desired.set_live_workers(static_cast<uint32_t>(standing_.live_workers));
  busy_ = true;
  Swap(desired);
}

// A write that succeeds then no longer shows that nobody else has held the record meanwhile.
bool RecordKeeper::MayHaveBeenPutBack() const {
  if (host_.RecordLife() != life_) return true;
  return life_ == 0 && host_.Now() - answered_at_ > timing::kLongestUnprovedGap;
}

void RecordKeeper::Swap(const pb::CommitRecord& desired) {
  asked_at_ = host_.Now();
  const bool is_claim = desired.generation() != record_.generation();
  host_.SwapRecord(value_, desired.SerializeAsString(), [=, this](RecordAnswer answer) {
    // A swap that timed out may still land after any read, so only repeating it settles it.
    if (!answer) return Swap(desired);
    busy_ = false;
    if (MayHaveBeenPutBack()) holding_ = false;
    life_ = host_.RecordLife();
    answered_at_ = host_.Now();
    const bool written = *answer == desired.SerializeAsString();
    Learn(*std::move(answer));
    holding_ = written && (holding_ || is_claim);
    if (written) writes_done_ = desired.write();
    if (!holding_) to_commit_.reset();
    changed_();
    WriteIfDue();
  });
}

}  // namespace paceline
