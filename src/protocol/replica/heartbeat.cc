#include "protocol/replica/heartbeat.h"

#include "protocol/wire/fleet_size.h"

namespace paceline {
namespace {

constexpr Duration kBeatInterval = 70ms;
constexpr uint64_t kTicksBetweenWideBeats = 4;
constexpr Duration kActiveSilence = 250ms;
constexpr Duration kStandbySilence = 900ms;

}  // namespace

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
  ticks_since_wide_beat_ = kTicksBetweenWideBeats;
  Beat();
}

void Heartbeat::Tick() {
  ++ticks_since_wide_beat_;
  if (host_.Now() - beaten_ >= kBeatInterval) Beat();
}

void Heartbeat::Beat() {
  beaten_ = host_.Now();
  Message message;
  pb::ReplicaBeat& beat = *message.envelope.mutable_replica_beat() = report_();
  beat.set_sequence(++beats_);
  if (Hears(active_) && ticks_since_wide_beat_ < kTicksBetweenWideBeats) {
    return host_.Send(active_, std::move(message));
  }
  ticks_since_wide_beat_ = 0;
  for (const auto& [coordinator, when] : greeted_) {
    if (Hears(coordinator)) host_.Send(coordinator, message);
  }
}

bool Heartbeat::Hears(Peer coordinator) const {
  const auto greeted = greeted_.find(coordinator);
  const Duration silence = coordinator == active_ ? kActiveSilence : kStandbySilence;
  return greeted != greeted_.end() && host_.Now() - greeted->second < ForShards(silence, shards_);
}

}  // namespace paceline
