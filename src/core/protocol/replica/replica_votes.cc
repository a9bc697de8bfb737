// The part of a replica that reports to its peers and the coordinator, and makes promises.
#include <algorithm>
#include <utility>

#include "core/protocol/ledger/describe.h"
#include "core/protocol/ledger/early_releases.h"
#include "core/protocol/replica/replica.h"

namespace paceline {

void Replica::OnDirective(Peer from, const pb::Directive& directive) {
  if (directive.shard() != config_.shard.index) {
    throw InvalidArgument("the coordinator takes this replica for another shard's");
  }
  const uint64_t generation = GenerationOf(directive.stamp());
  if (generation >= promise_.generation() && directive.stamp() > directive_.stamp()) {
    Obey(generation);
    heartbeat_.Follow(from);
    directive_ = directive;
    highest_seen_ = std::max(highest_seen_, directive.sealed_round());
    MeetPeers();
    if (!IsPrimary()) staging_area_.ForgetSum();
    if (directive.boot() == config_.boot) {
      if (directive.confirmed() && !floor_) {
        floor_ = directive.committed_version();
        floor_generation_ = generation;
      }
      if (directive.rebuild()) distrusts_tables_ = true;
    }
    if (directive.answer()) heartbeat_.Beat();
  }
  OnCommitted(directive);  // True, whoever says it.
}

void Replica::OnRelay(Peer from, Message message) {
  const pb::Relay& relay = message.envelope.relay();
  if (relay.replica() == 0) return heartbeat_.Forward(relay);
  if (relay.replica() != PeerOfNode(config_.node.name())) {
    const auto peer = std::ranges::find(peers_, relay.replica());
    message.urgent = true;
    if (peer != peers_.end()) host_.Send(*peer, std::move(message));
    return;
  }
  Message inner{.payload = std::move(message.payload)};
  if (!inner.envelope.ParseFromString(relay.envelope())) throw InvalidArgument("malformed relay");
  heartbeat_.OnRelayed(relay.coordinator(), from);
  OnCoordinatorMessage(relay.coordinator(), inner);
}

void Replica::OnPulse(Peer from, const pb::Pulse& pulse) {
  if (pulse.shard() != config_.shard.index) return;
  watch_.OnPulse(from, pulse);
  supplier_.OnPulse(from, pulse.have_version());
}

void Replica::WatchPeers() {
  pb::Pulse pulse;
  pulse.set_shard(config_.shard.index);
  pulse.set_deaf(!heartbeat_.HearsActive() && !watch_.HearsAny());
  pulse.set_have_version(ledger_.version());
  watch_.Tick(std::move(pulse));
  if (watch_.stays_deaf() && dispatcher_.ShedPushes()) watch_.ExcuseDeafness();
  dispatcher_.YieldToDeltas(watch_.in_transit());
  const Duration tick = std::min(host_.Now() - std::exchange(ticked_, host_.Now()), 2 * kTick);
  if (watch_.in_transit() || staging_area_.WaitsForLink()) link_time_ += tick;
  if (committed_ <= tree_.root() || watch_.in_transit() || rebuilder_.running()) {
    starved_since_.reset();
  } else if (!starved_since_) {
    starved_since_ = host_.Now();
  }
}

void Replica::MeetPeers() {
  peers_.clear();
  const int count = directive_.replicas_size();
  for (int i = 0; i < count; ++i) {
    const pb::Node& node =
        directive_.replicas(static_cast<int>((directive_.primary() + i) % count));
    if (node.name() == config_.node.name()) continue;
    host_.Introduce(node);
    peers_.push_back(PeerOfNode(node.name()));
  }
}

// A directive comes only from a coordinator that has its promises, so this needs no sync.
void Replica::Obey(uint64_t generation) {
  if (generation == promise_.generation()) return;
  promise_.set_generation(generation);
  promise_.clear_holder_boot();
}

void Replica::OnPromiseRequest(Peer from, const pb::Promise& asked) {
  // After etcd rolls back, two coordinators can hold one generation. Only the first gets a promise.
  const bool granted =
      asked.generation() > promise_.generation() || (asked.generation() == promise_.generation() &&
                                                     asked.holder_boot() == promise_.holder_boot());
  const auto answer = [this, from, asked, granted] {
    Message message;
    pb::PromiseReply& reply = *message.envelope.mutable_promise_reply();
    *reply.mutable_asked() = asked;
    reply.set_promised(promise_.generation());
    reply.set_granted(granted && promise_.generation() == asked.generation());
    reply.mutable_applied()->set_round(ledger_.round());
    reply.mutable_applied()->set_version(ledger_.version());
    if (ledger_.state().has_squares())
      *reply.mutable_applied()->mutable_squares() = ledger_.state().squares();
    for (const auto& [id, round] : tree_.above()) {
      pb::PromiseReply::Held& held = *reply.add_logged();
      held.set_round(id);
      held.set_version(round->version());
      held.set_parent(round->parent());
      if (claims_.contains(id)) *held.mutable_claim() = TermsThrough(id);
      if (round->layout.has_part()) *held.mutable_squares() = round->layout.part();
    }
    *reply.mutable_slot_map() = ledger_.state().slot_map();
    for (const std::string& name : EarlyReleases(ledger_.state())) reply.add_early_releases(name);
    reply.set_founding(config_.founding);
    reply.set_shard(config_.shard.index);
    reply.set_witness(IsWitness());
    *reply.mutable_terms() = ledger_.state().terms();
    reply.set_quiet_rounds(ledger_.state().quiet_rounds());
    host_.Send(from, std::move(message));
  };
  if (!granted) return answer();
  const bool is_new = asked.generation() > promise_.generation();
  promise_ = asked;
  NoteHeardBy(asked);
  heartbeat_.Follow(from);
  heartbeat_.Beat();
  if (is_new) return archive_.Append({}, answer);
  archive_.AfterAppends(answer);  // The first answer's sync may still be under way.
}

void Replica::OnLedgerRequest(Peer from, const pb::LedgerRequest& request) {
  constexpr size_t kLedgerMayBeQueued = size_t{64} << 10;
  const RoundId round = request.round();
  if (!tree_.Holds(round) || host_.Backlog(from) > kLedgerMayBeQueued) return;
  if (request.has_squares()) tree_.LearnSquares(round, request.squares());
  Ledger ledger = ledger_;
  for (const RoundPtr& next : tree_.ApplicablePathTo(round)) ApplyTo(ledger, *next);
  Message message;
  message.envelope.mutable_ledger_reply();
  message.payload = {Serialize(ledger.state())};
  host_.Send(from, std::move(message));
}

// For an operator whose job has no active coordinator.
void Replica::OnStatusRequest(Peer from, const pb::StatusRequest& request) {
  Message message;
  pb::Status& status = *message.envelope.mutable_status();
  pb::Status::Replica& self = *status.add_replicas();
  *self.mutable_node() = config_.node;
  self.set_shard(config_.shard.index);
  self.set_reachable(true);
  self.set_caught_up(CaughtUp() && Stall() == pb::ReplicaBeat::NO_STALL);
  self.set_disk_hangs(Stall() == pb::ReplicaBeat::DISK);
  self.set_applied_version(served_.summary().version);
  if (request.table_sizes())
    return served_.SendWithSizes(from, std::move(message), ledger_.catalog());
  DescribeLedger(ledger_.state(), status);
  host_.Send(from, std::move(message));
}

bool Replica::IsStale(RoundId id) const {
  return id < highest_seen_ || GenerationOf(id) < promise_.generation();
}

bool Replica::IsPrimary() const {
  const auto primary = static_cast<int>(directive_.primary());
  return primary < directive_.replicas_size() &&
         directive_.replicas(primary).name() == config_.node.name();
}

// Its disk may be old or empty, and have forgotten rounds and promises. The floor makes up for
// both. One that is far behind would make a primary that holds up every round.
bool Replica::CaughtUp() const {
  return floor_ && served_.summary().version >= *floor_ && !distrusts_tables_ && !far_behind_;
}

// It stays caught up, or a shard whose disks are all this slow would abandon every round.
pb::ReplicaBeat::Stall Replica::Stall() const {
  if (archive_.WriteAge() > timing::kNoticeableStall) return pb::ReplicaBeat::DISK;
  const bool starves = starved_since_ && host_.Now() - *starved_since_ > timing::kNoticeableStall;
  return starves ? pb::ReplicaBeat::PEERS : pb::ReplicaBeat::NO_STALL;
}

// Reaching the floor is not enough: if the record was old, the round that the coordinator inherited
// lies above it, and may have been acknowledged.
bool Replica::IsWitness() const {
  return floor_ && ledger_.version() >= *floor_ &&
         GenerationOf(ledger_.round()) >= floor_generation_;
}

pb::ReplicaBeat Replica::Report() const {
  const ServedShard::Summary& served = served_.summary();
  pb::ReplicaBeat beat;
  *beat.mutable_node() = config_.node;
  beat.set_shard(config_.shard.index);
  beat.set_boot(config_.boot);
  beat.set_promised(promise_.generation());
  beat.set_directive_seen(directive_.stamp());
  beat.set_primary(directive_.primary());
  beat.set_era(era_);
  beat.set_highest_stamp(std::max(highest_seen_, directive_.stamp()));
  beat.set_objects_to(objects_to_);
  beat.set_caught_up(CaughtUp());
  beat.set_stall(Stall());
  beat.set_waits_for(served_.waits_for());
  beat.set_applied_version(served.version);
  beat.set_state_digest(served.digest);
  if (CaughtUp() && !IsStale(logged_.id)) {
    beat.set_prepared_round(logged_.id);
    beat.set_prepared_digest(logged_.digest);
    if (logged_.part) *beat.mutable_prepared_part() = *logged_.part;
  }
  const RoundId on_disk = std::max(logged_.id, archive_.queued_bytes() == 0 ? tree_.root() : 0);
  if (on_disk != beat.prepared_round()) beat.set_logged_round(on_disk);
  beat.set_sealing_round(sealing_);
  beat.set_missing_round(missing_);
  if (const auto key = staging_area_.Withheld()) beat.set_withheld_by(key->first);
  beat.set_received_round(received_.id);
  beat.set_received_bytes(received_.bytes);
  AddMeter(pb::Meter::WAKE, {host_.TimeStalled()}, *beat.mutable_meters());
  dispatcher_.AddMeters(*beat.mutable_meters());
  beat.set_rebuilds(rebuilder_.images());
  // A backup that is busy with earlier rounds is on its way to this one too.
  beat.set_progress(archive_.logged_bytes() + served.version);
  watch_.Report(beat);
  pb::ReplicaTotals& totals = *beat.mutable_totals();
  *totals.mutable_capacity() = capacity_;
  totals.set_rows(served.rows);
  totals.set_evicted_rows(served.evicted_rows);
  totals.set_table_bytes(served.bytes);
  totals.set_record_bytes(served.record_bytes);
  totals.set_staged_bytes(staging_area_.staged_bytes());
  totals.set_pushed_bytes(staging_area_.pushed_bytes());
  totals.set_logged_bytes(archive_.logged_bytes());
  totals.set_disk_seconds(ToSeconds(archive_.busy_time()));
  totals.set_link_seconds(ToSeconds(link_time_));
  totals.set_stalled_seconds(ToSeconds(host_.TimeStalled()));
  totals.set_certificates_end(host_.CertificatesEnd());
  totals.set_reads(served_.reads());
  return beat;
}

}  // namespace paceline
