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
namespace {

constexpr int kWitnessesOnFullLinks = 3;

// Returns whether it has any.
bool TimeComplaints(Client& client) {
  const pb::ClientBeat& beat = client.beat;
  const bool complains = !beat.silent_shards().empty() || !beat.unread_shards().empty();
  if (!complains) client.complains_since.reset();
  if (!client.complains_since) client.complained_anew = client.heard;
  // On a full link now one connection stalls and now another, so each is timed by itself.
  std::erase_if(client.silent_since, [&](const auto& entry) {
    return !std::ranges::binary_search(beat.silent_shards(), entry.first);
  });
  for (const uint32_t shard : beat.silent_shards()) {
    if (client.silent_since.emplace(shard, client.heard).second)
      client.complained_anew = client.heard;
  }
  if (complains && !client.complains_since) client.complains_since = client.heard;
  return complains;
}

}  // namespace

void Complaints::Review(ClientRoster& clients, bool servers_at_fault) {
  round_trip_ = replicas_.LongestRoundTrip();
  some_are_well_ = false;
  relayed_ = 0;
  complainers_ = 0;
  std::vector<const Client*> workers;
  std::vector<const Client*> uploaders;  // A restore, or a closed worker's assignment.
  for (const auto& client : clients.all()) {
    const pb::ClientBeat& beat = client->beat;
    const bool complains = TimeComplaints(*client);
    if (!clients.IsPresent(*client)) continue;
    if (!beat.has_worker()) {
      if (!beat.unreached().empty()) uploaders.push_back(client.get());
      continue;
    }
    workers.push_back(client.get());
    // One that is short of cores, or whose view is late, calls the standbys for a moment too.
    if (client->via != 0 && client->heard - client->unrelayed > timing::kLongestStall) ++relayed_;
    if (complains) ++complainers_;
    // One that is out of items may be parked, and would still take over those of a cut worker.
    const bool would_work = clients.WorkerOf(*client) != nullptr ||
                            beat.worker().activity() == pb::WorkerBeat::OUT_OF_ITEMS;
    if (!complains && would_work) some_are_well_ = true;
  }
  if (!some_are_well_ || servers_at_fault) outage_at_ = host_.Now();
  workers_ = std::ssize(workers);

  shards_.resize(replicas_.shards());
  for (Reach& shard : shards_) shard.unreached.assign(replicas_.voters(), 0);
  std::vector<Loss> losses(shards_.size());
  for (const Client* worker : workers) Tally(*worker, losses);
  for (const Client* uploader : uploaders) Tally(*uploader, losses);
  // A change of primary stops every worker for a moment, and a lost packet only one.
  const Duration price = Stretched(timing::kRetransmission);
  // A full queue can drop one connection's packets several times running, but seldom those of many.
  const int64_t witnesses = timing::GraceFor(round_trip_) > 0s ? kWitnessesOnFullLinks : 1;
  const Duration lone_price =
      std::max(price, std::min(witnesses * price, timing::kLongestStall - timing::kPrimarySilence));
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const Loss& loss = losses[shard];
    shards_[shard].costly =
        loss.in_all > std::max(workers_ * price, lone_price) || loss.in_waiting > lone_price;
  }
}

void Complaints::Tally(const Client& client, std::vector<Loss>& losses) {
  for (const pb::ClientBeat::Unreached& entry : client.beat.unreached()) {
    const uint32_t shard = entry.shard();
    if (shard >= shards_.size()) continue;
    for (uint32_t slot = 0; slot < replicas_.voters(); ++slot) {
      shards_[shard].unreached[slot] += entry.slots() >> slot & 1U;
    }
    const bool names_primary = (entry.slots() >> primaries_.Likely(shard) & 1U) != 0;
    if (!names_primary || !client.silent_since.contains(shard) || IsCrowdedOut(client, shard))
      continue;
    // A worker that has stalled since its last beat may have its answer by now.
    const Duration lasted = client.heard - client.silent_since.at(shard);
    Loss& loss = losses[shard];
    loss.in_all += lasted;
    const bool holds_up =
        client.waited || !client.beat.has_worker() || client.beat.worker().connecting();
    if (holds_up) loss.in_waiting = std::max(loss.in_waiting, lasted);
  }
}

bool Complaints::IsCutOff(const Client& client) const {
  // It has had the time to ask the shard's other replicas twice.
  constexpr Duration kTimeToAskAround = timing::kReplicaPing + timing::kRetransmission;
  const auto could_help = [&](uint32_t shard) {
    return primaries_.CouldDoBetter(shard) || IsCrowdedOut(client, shard);
  };
  return some_are_well_ && client.complains_since &&
         host_.Now() - client.complained_anew > Stretched(kTimeToAskAround) &&
         std::ranges::none_of(client.beat.silent_shards(), could_help);
}

// The primary's answers may be waiting for room on a link that it fills itself.
bool Complaints::IsCrowdedOut(const Client& client, uint32_t shard) const {
  return replicas_.CrowdsItsLink(replicas_.slot({shard, primaries_.Likely(shard)})) &&
         client.complains_since > host_.Now() - timing::kLongestCrowding;
}

// A full queue drops packets, and TCP then keeps a sound connection silent for a while.
Duration Complaints::Stretched(Duration patience) const {
  return timing::StretchedBy(round_trip_, patience);
}

std::vector<std::string> Complaints::Warnings() const {
  constexpr size_t kMachinesNamed = 3;
  struct Machine {
    uint32_t workers = 0;
    std::vector<std::string_view> servers;
  };
  std::map<std::string_view, Machine> machines;
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    for (uint32_t slot = 0; slot < replicas_.voters(); ++slot) {
      const ReplicaRoster::Slot& heard = replicas_.slot({shard, slot});
      const uint32_t workers = shards_[shard].unreached[slot];
      if (workers == 0 || !replicas_.Serving(heard)) continue;
      Machine& machine = machines[HostOf(heard.node.address())];
      machine.workers = std::max(machine.workers, workers);
      machine.servers.push_back(heard.node.name());
    }
  }
  std::vector<std::string> warnings;
  for (const auto& [host, machine] : machines) {
    if (warnings.size() == kMachinesNamed) break;
    const size_t others = machine.servers.size() - 1;
    warnings.push_back(fmt::format("{} of {} workers cannot reach {}{} on {}", machine.workers,
                                   workers_, machine.servers.front(),
                                   others > 0 ? fmt::format(" and {} more", others) : "", host));
  }
  if (relayed_ > 0) {
    warnings.push_back(
        fmt::format("{} of {} workers reach the active coordinator only through a standby",
                    relayed_, workers_));
  }
  return warnings;
}

bool Complaints::MayBeStale(const Client& client) const {
  Time changed_at = outage_at_;
  for (const uint32_t shard : client.beat.silent_shards()) {
    changed_at = std::max(changed_at, primaries_.named_at(shard));
  }
  return host_.Now() - changed_at < timing::kSlowestProbe + timing::kUsualWorkerSilence;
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
