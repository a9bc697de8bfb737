#include "core/protocol/coordinator/complaints.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "core/base/host_name.h"
#include "core/protocol/timing/replication.h"
#include "core/protocol/timing/staging.h"
#include "core/protocol/timing/workers.h"

namespace paceline {

void Complaints::Review(ClientRoster& clients, Stamp placement_epoch, bool servers_at_fault) {
  struct Count {
    size_t workers = 0;
    Duration youngest = Duration::max();
  };
  std::map<uint32_t, Count> counts;
  size_t workers = 0;
  size_t well = 0;
  for (const auto& client : clients.all()) {
    const pb::ClientBeat& beat = client->beat;
    const bool live = clients.WorkerOf(*client) != nullptr;
    const bool complains = !beat.silent_shards().empty() || !beat.unread_shards().empty();
    if (!complains) client->complains_since.reset();
    if (complains && !client->complains_since) client->complains_since = host_.Now();
    if (!live && !(complains && beat.worker().has_join_replacing())) continue;
    ++workers;
    if (!complains) ++well;
    if (!HasLasted(*client) || beat.placement_epoch() != placement_epoch) continue;
    for (const uint32_t shard : beat.silent_shards()) {
      Count& count = counts[shard];
      ++count.workers;
      count.youngest = std::min(count.youngest, host_.Now() - *client->complains_since);
    }
  }

  some_are_well_ = well > 0;
  if (!some_are_well_ || (servers_at_fault && !awaits_failover_)) outage_at_ = host_.Now();
  silent_shards_.clear();
  awaits_failover_ = false;
  for (const auto& [shard, count] : counts) {
    if (4 * count.workers < workers) continue;
    // A minority that no replica answers would have the primary change for ever.
    if (count.workers <= well && count.youngest > timing::kLongestRoutingAround) continue;
    silent_shards_.push_back(shard);
    if (count.workers > well || count.youngest < timing::kTimeToRouteAround) {
      awaits_failover_ = true;
    }
  }
  // The workers are then overloaded, and new primaries would only add to it.
  if (MostPrimariesSeemSilent()) {
    silent_shards_.clear();
    awaits_failover_ = false;
  }
}

// One host's primaries count as one, since they share its link. Not so if it is the only host.
bool Complaints::MostPrimariesSeemSilent() const {
  if (silent_shards_.size() <= 1) return false;
  std::set<std::string_view> all;
  std::set<std::string_view> leading;
  std::set<std::string_view> silent;
  for (uint32_t shard = 0; shard < replicas_.shards(); ++shard) {
    for (const auto& slot : replicas_.slots(shard)) all.insert(HostOf(slot.node.address()));
    leading.insert(HostOf(PrimaryOf(shard).address()));
  }
  for (const uint32_t shard : silent_shards_) silent.insert(HostOf(PrimaryOf(shard).address()));
  return all.size() == 1 ? silent_shards_.size() > replicas_.shards() / 2
                         : silent.size() > std::max<size_t>(1, leading.size() / 2);
}

// A full queue drops packets, and TCP then keeps a sound connection silent for a while.
bool Complaints::HasLasted(const Client& client) const {
  if (!client.complains_since) return false;
  Duration round_trip{};
  for (const auto* shards : {&client.beat.silent_shards(), &client.beat.unread_shards()}) {
    for (const uint32_t shard : *shards) {
      for (const ReplicaRoster::Slot& slot : replicas_.slots(shard)) {
        round_trip = std::max<Duration>(round_trip, slot.beat.round_trip_micros() * 1us);
      }
    }
  }
  return host_.Now() - *client.complains_since >= timing::StretchedBy(round_trip, 0s);
}

bool Complaints::MayBeStale() const {
  return host_.Now() - outage_at_ < timing::kSlowestProbe + timing::kUsualWorkerSilence;
}

const pb::Node& Complaints::PrimaryOf(uint32_t shard) const {
  return replicas_.slot({shard, primaries_.of(shard).value_or(0)}).node;
}

std::vector<std::string> Complaints::NodesCutFrom(const Client& client) const {
  std::set<std::string> nodes;
  for (const uint32_t shard : client.beat.silent_shards()) nodes.insert(PrimaryOf(shard).name());
  for (const uint32_t shard : client.beat.unread_shards()) {
    for (const auto& slot : replicas_.slots(shard)) nodes.insert(slot.node.name());
  }
  return {nodes.begin(), nodes.end()};
}

std::string Complaints::Describe(const Client& client) const {
  const pb::ClientBeat& beat = client.beat;
  std::set<uint32_t> shards(beat.silent_shards().begin(), beat.silent_shards().end());
  shards.insert(beat.unread_shards().begin(), beat.unread_shards().end());
  if (shards.empty()) return "";
  std::string text;
  if (beat.unread_shards().empty()) {
    const uint32_t shard = beat.silent_shards(0);
    text =
        fmt::format("it cannot reach {}, the primary of shard {}", PrimaryOf(shard).name(), shard);
  } else {
    text = fmt::format("it cannot reach any replica of shard {}", beat.unread_shards(0));
  }
  if (shards.size() > 1) text += fmt::format(", nor {} of the other shards", shards.size() - 1);
  return text;
}

}  // namespace paceline
