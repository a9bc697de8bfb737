#include "core/protocol/coordinator/inquirer.h"

#include "core/protocol/inquiry.h"
#include "core/protocol/timing/replication.h"
#include "core/protocol/wire/fleet_size.h"

namespace paceline {

void Inquirer::Review(const Complaints& complaints) {
  if (host_.Now() - asked_at_ < timing::kInquiryGap) return;
  Message message;
  pb::Peers& silent = *message.envelope.mutable_inquiry();
  for (const auto& client : clients_.all()) {
    if (IsInDoubt(*client)) silent.add_peers(client->peer);
  }
  if (silent.peers_size() > kMostPeersInquiredAfter) silent.clear_peers();
  std::set<Peer> witnesses;
  for (uint32_t shard = 0; shard < replicas_.shards(); ++shard) {
    const std::vector<ReplicaRoster::Slot>& slots = replicas_.slots(shard);
    witnesses.insert(slots[primaries_.Likely(shard)].peer);
    for (uint32_t index = 0; index < slots.size(); ++index) {
      if (silent.peers_size() == kMostPeersInquiredAfter) break;
      if (!IsInDoubt({shard, index}, complaints.reach(shard))) continue;
      silent.add_peers(slots[index].peer);
      for (const ReplicaRoster::Slot& peer : slots) witnesses.insert(peer.peer);
    }
  }
  if (silent.peers().empty()) return;
  asked_at_ = host_.Now();
  AddClients(witnesses);
  for (const Peer witness : witnesses) host_.Send(witness, message);
}

// One that nobody waits for is left alone between its two timeouts.
bool Inquirer::IsInDoubt(const Client& client) const {
  const Duration silence = host_.Now() - client.heard;
  const Duration least = ForFleet(timing::kInquiryAfter, ledger_.live().size());
  if (silence < least || client.hung_up || clients_.WorkerOf(client) == nullptr) return false;
  const pb::Settings& settings = ledger_.state().settings();
  return silence < FromSeconds(settings.silent_timeout()) + timing::kLongestCrowding ||
         silence > FromSeconds(settings.idle_timeout()) - least;
}

bool Inquirer::IsInDoubt(ReplicaRoster::Position at, const Reach& reach) const {
  const ReplicaRoster::Slot& slot = replicas_.slot(at);
  if (!replicas_.Reachable(slot) || !replicas_.MayHaveFullLink(slot)) return false;
  const Time due = host_.Now() - timing::kInquiryAfter;
  if (slot.heard < due) return true;
  if (primaries_.of(at.shard) != at.index) return false;
  // Its backups' word takes a beat to come.
  const bool backups_miss_it = slot.sighted && *slot.sighted < due - timing::kReplicaBeatGap;
  return backups_miss_it || reach.unreached[at.index] > 0;
}

// Those that say that they read or transfer go first.
void Inquirer::AddClients(std::set<Peer>& witnesses) const {
  constexpr size_t kMostClientsAsked = 32;
  const size_t enough = witnesses.size() + kMostClientsAsked;
  for (const bool busy : {true, false}) {
    for (const auto& client : clients_.all()) {
      if (witnesses.size() == enough) return;
      const bool is_busy = client->beat.transferring() || client->beat.reading();
      const bool is_connected = client->heard_directly && clients_.IsPresent(*client);
      if (is_busy == busy && is_connected) witnesses.insert(client->peer);
    }
  }
}

}  // namespace paceline
