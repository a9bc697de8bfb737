#include "core/protocol/client/reach_probe.h"

#include <algorithm>

#include "core/protocol/timing/staging.h"

namespace paceline {

void ReachProbe::OnReceipt(Peer from) {
  for (auto& [shard, doubt] : doubts_) {
    const std::vector<Peer>& replicas = job_.replicas[shard];
    doubt.slots &= ~(1U << (std::ranges::find(replicas, from) - replicas.begin()));
  }
}

void ReachProbe::Probe(pb::ClientBeat& beat) {
  for (const uint32_t shard : beat.silent_shards()) {
    Doubt& doubt = doubts_[shard];
    const Peer primary = job_.PrimaryOf(shard);
    if (doubt.silent_primary != primary) doubt = {.slots = ~0U, .silent_primary = primary};
    doubt.slots |= 1U << job_.placement.shards(static_cast<int>(shard)).primary();
  }
  for (auto& [shard, doubt] : doubts_) {
    if (!std::ranges::binary_search(beat.silent_shards(), shard)) doubt.silent_primary = 0;
    doubt.slots &= (1U << job_.replicas[shard].size()) - 1;
    if (doubt.pinged <= host_.Now() - timing::kReplicaPing) Ping(shard, doubt);
    pb::ClientBeat::Unreached& entry = *beat.add_unreached();
    entry.set_shard(shard);
    entry.set_slots(doubt.slots);
  }
  std::erase_if(doubts_, [](const auto& entry) { return entry.second.slots == 0; });
}

// No worker is member 0, so any replica says at once that it needs nothing from it.
void ReachProbe::Ping(uint32_t shard, Doubt& doubt) {
  doubt.pinged = host_.Now();
  for (size_t slot = 0; slot < job_.replicas[shard].size(); ++slot) {
    if ((doubt.slots >> slot & 1U) == 0) continue;
    Message ping{.urgent = true};
    ping.envelope.mutable_stage();
    host_.Send(job_.replicas[shard][slot], std::move(ping));
  }
}

}  // namespace paceline
