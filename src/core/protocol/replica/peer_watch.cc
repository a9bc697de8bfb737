#include "core/protocol/replica/peer_watch.h"

#include <algorithm>
#include <utility>

namespace paceline {

void PeerWatch::Tick(pb::Pulse pulse) {
  Sample();
  if (host_.Now() < excused_until_) pulse.clear_deaf();
  deaf_ticks_ = pulse.deaf() ? deaf_ticks_ + 1 : 0;
  const Time now = host_.Now();
  if (now - pulsed_ < timing::kReplicaBeatDue) return;
  pulsed_ = now;
  pulse.set_sent_nanos(now.time_since_epoch().count());
  for (const Peer peer : peers_) {
    Message message{.urgent = true};
    pb::Pulse& own = *message.envelope.mutable_pulse() = pulse;
    if (Hears(peer)) {
      const Heard& heard = heard_.at(peer);
      own.set_echo_nanos(heard.sent_nanos + (now - heard.pulsed.value()).count());
    }
    host_.Send(peer, std::move(message));
  }
}

void PeerWatch::Sample() {
  std::erase_if(heard_, [this](const auto& entry) {
    return std::ranges::find(peers_, entry.first) == peers_.end();
  });
  in_transit_ = false;
  for (const Peer peer : peers_) {
    const Progress progress = host_.ProgressWith(peer);
    const uint64_t before = std::exchange(heard_[peer].received_bytes, progress.received_bytes);
    const bool arriving = progress.receiving && progress.received_bytes != before;
    if (arriving) ++arrivals_;
    in_transit_ = in_transit_ || arriving || (Hears(peer) && host_.Backlog(peer) > 0);
  }
}

void PeerWatch::OnPulse(Peer from, const pb::Pulse& pulse) {
  const Time now = host_.Now();
  Heard& heard = heard_[from];
  heard.pulsed = now;
  heard.sent_nanos = pulse.sent_nanos();
  if (!pulse.deaf()) heard.hearing = now;
  if (!pulse.has_echo_nanos()) return;
  // A longer one tells of a pause or a restart, and not of the links.
  const Duration round_trip = now.time_since_epoch() - Duration(pulse.echo_nanos());
  if (round_trip < timing::kReplicaSilence) round_trip_.Add(round_trip, now);
}

bool PeerWatch::Hears(Peer peer) const {
  const auto found = heard_.find(peer);
  if (found == heard_.end()) return false;
  const std::optional<Time>& pulsed = found->second.pulsed;
  return pulsed && host_.Now() - *pulsed < timing::kGreetingSilence;
}

bool PeerWatch::HearsAny() const {
  return std::ranges::any_of(peers_, [this](Peer peer) { return Hears(peer); });
}

void PeerWatch::Report(pb::ReplicaBeat& beat) const {
  beat.set_progress(beat.progress() + arrivals_);
  beat.set_round_trip_micros(round_trip() / 1us);
  for (const auto& [peer, heard] : heard_) {
    if (!heard.hearing || host_.Now() - *heard.hearing > timing::kReplicaSilence) continue;
    pb::ReplicaBeat::Sighting& sighting = *beat.add_peers();
    sighting.set_peer(peer);
    sighting.set_millis_ago((host_.Now() - *heard.hearing) / 1ms);
  }
}

}  // namespace paceline
