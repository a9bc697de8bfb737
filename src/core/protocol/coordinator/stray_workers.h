#pragma once

#include <cstddef>
#include <map>

#include "core/protocol/timing/replication.h"
#include "core/protocol/timing/views.h"
#include "core/protocol/wire/fleet_size.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// The clients that call a standby. It passes their beats on, and the answers back, so one cut link
// costs nobody its place. If most workers keep hearing no active coordinator themselves, this one
// is better placed.
class StrayWorkers {
 public:
  void OnBeat(Peer client, const pb::ClientBeat& beat, Time now) {
    Calls& calls = calls_.try_emplace(client, Calls{now}).first->second;
    calls.last = now;
    if (!beat.has_worker() || !beat.hears_no_coordinator()) calls.first = now;
  }
  bool Has(Peer client) const { return calls_.contains(client); }

  // Leaves out those that called once or twice, as after a pause of their own. Where round trips
  // show full queues, TCP can keep a sound connection silent for much longer.
  size_t Count(Time now, size_t live_workers, Duration round_trip) {
    const Duration span = ForFleet(kStrayWorkerSpan, live_workers);
    std::erase_if(calls_, [&](const auto& entry) { return now - entry.second.last > span; });
    const Duration least = span + (timing::GraceFor(round_trip) > 0s ? timing::kLongestStall : 0s);
    size_t count = 0;
    for (const auto& [worker, calls] : calls_) count += calls.last - calls.first >= least ? 1 : 0;
    return count;
  }

 private:
  struct Calls {
    Time first;
    Time last;
  };
  std::map<Peer, Calls> calls_;
};

// A message between a client and the active coordinator, as it passes between the coordinators.
inline Message WrapForRelay(Sender client, Message message) {
  Message wrapped{.payload = std::move(message.payload)};
  pb::Relay& relay = *wrapped.envelope.mutable_relay();
  relay.set_client(client.peer);
  relay.set_is_operator(client.role != Role::kWorker);
  relay.set_envelope(message.envelope.SerializeAsString());
  return wrapped;
}

}  // namespace paceline
