#include "core/protocol/client/neighbours/beat_carrier.h"

#include "core/protocol/timing/host_groups.h"
#include "core/protocol/wire/fleet_size.h"

namespace paceline {

void BeatCarrier::OnBeat(Peer from, pb::Envelope beat) {
  if (beats_.empty()) aggregator_host_.Schedule(timing::kBeatGathering, [this] { Flush(); });
  pb::Envelope& kept = beats_[from];
  if (beat.client_beat().sequence() > kept.client_beat().sequence()) kept = std::move(beat);
}

void BeatCarrier::OnDisconnect(Peer peer) { workers_.erase(peer); }

void BeatCarrier::Tick(Peer coordinator) {
  if (coordinator == 0 || !job_.IsCrowded() || workers_.size() < 2) return;
  if (host_.Now() - called_ < ForFleet(kClientBeatInterval, job_.ledger.live_workers())) return;
  called_ = host_.Now();
  Message call;
  call.envelope.set_call_for_beats(coordinator_ = coordinator);
  for (const Peer worker : workers_) host_.Send(worker, call);
}

void BeatCarrier::Flush() {
  Message message;
  for (auto& [worker, beat] : std::exchange(beats_, {})) {
    pb::Bundle::Item& item = *message.envelope.mutable_bundle()->add_items();
    item.set_worker(worker);
    *item.mutable_envelope() = std::move(beat);
  }
  if (coordinator_ != 0) host_.Send(coordinator_, std::move(message));
}

}  // namespace paceline
