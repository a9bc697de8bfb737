#include "core/protocol/replica/heartbeat.h"

#include "core/protocol/timing/replication.h"
#include "core/protocol/wire/fleet_size.h"

namespace paceline {

void Heartbeat::Start(const std::vector<pb::Node>& coordinators) {
  for (const pb::Node& coordinator : coordinators) {
    host_.Introduce(coordinator);
    greeted_[PeerOfNode(coordinator.name())] = host_.Now();
  }
}

void Heartbeat::OnGreeting(Peer from) {
  const bool was_heard = Hears(from);
  greeted_[from] = host_.Now();
  if (was_heard) return;
  ticks_since_wide_beat_ = timing::kTicksBetweenStandbyBeats;
  Beat();
}

void Heartbeat::OnRelayed(Peer coordinator, Peer via) {
  const bool is_new = !detour_;
  detour_ = {coordinator, via, host_.Now()};
  if (is_new) Beat();
}

void Heartbeat::Forward(const pb::Relay& relay) {
  Message message;
  if (!message.envelope.ParseFromString(relay.envelope()) ||
      !message.envelope.replica_beat().relayed()) {
    throw InvalidArgument("a replica may relay only its beat");
  }
  if (Hears(relay.coordinator())) host_.Send(relay.coordinator(), std::move(message));
}

void Heartbeat::Tick() {
  ++ticks_since_wide_beat_;
  if (detour_ && host_.Now() - detour_->used > ForShards(timing::kGreetingSilence, shards_)) {
    detour_.reset();
  }
  if (host_.Now() - beaten_ >= timing::kReplicaBeatDue) Beat();
  if (host_.Now() - said_hello_ >= timing::kHelloGap) SayHello();
}

// A spare that a coordinator's job file lacks is otherwise known to it only from the record.
void Heartbeat::SayHello() {
  said_hello_ = host_.Now();
  for (const auto& [coordinator, when] : greeted_) {
    if (host_.Now() - when < ForShards(timing::kHelloAfter, shards_)) continue;
    Message message;
    if (has_served_()) message.payload = {Bytes::CopyOf("served")};
    *message.envelope.mutable_hello() = report_().node();
    host_.Send(coordinator, std::move(message));
  }
}

void Heartbeat::Beat() {
  beaten_ = host_.Now();
  Message message;
  pb::ReplicaBeat& beat = *message.envelope.mutable_replica_beat() = report_();
  beat.set_sequence(++beats_);
  if (const auto greeted = greeted_.find(active_); greeted != greeted_.end()) {
    beat.set_coordinator_millis_ago((beaten_ - greeted->second) / 1ms);
  }
  SendByDetour(message);
  if (Hears(active_) && ticks_since_wide_beat_ < timing::kTicksBetweenStandbyBeats) {
    return host_.Send(active_, std::move(message));
  }
  ticks_since_wide_beat_ = 0;
  // Falling silent for greetings that a full queue has dropped would use up the grace for beats.
  // Without peers there is no telling whether the queue is full.
  const Duration grace = beat.round_trip_micros() == 0
                             ? timing::kFullQueueGrace
                             : timing::GraceFor(beat.round_trip_micros() * 1us);
  // Slices can crowd every server out of a full link, and would do the same to the next primary.
  const bool is_flooded = grace > 0s && beat.peers().empty() &&
                          slice_arrived_ > beaten_ - timing::kReplicaSilence - grace;
  for (const auto& [coordinator, when] : greeted_) {
    if (is_flooded || Hears(coordinator, grace)) host_.Send(coordinator, message);
  }
}

void Heartbeat::SendByDetour(const Message& direct) {
  if (!detour_) return;
  pb::Envelope beat = direct.envelope;
  beat.mutable_replica_beat()->set_relayed(true);
  Message message{.urgent = true};
  pb::Relay& relay = *message.envelope.mutable_relay();
  relay.set_coordinator(detour_->coordinator);
  relay.set_envelope(beat.SerializeAsString());
  host_.Send(detour_->via, std::move(message));
}

bool Heartbeat::Hears(Peer coordinator, Duration grace) const {
  const auto greeted = greeted_.find(coordinator);
  const Duration silence =
      coordinator == active_ ? timing::kGreetingSilence : timing::kStandbyGreetingSilence;
  return greeted != greeted_.end() &&
         host_.Now() - greeted->second < ForShards(silence, shards_) + grace;
}

}  // namespace paceline
