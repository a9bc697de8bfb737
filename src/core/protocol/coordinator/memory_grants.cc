#include "core/protocol/coordinator/memory_grants.h"

#include <algorithm>

#include "core/protocol/flow/rank.h"

namespace paceline {

std::vector<Client*> GrantMemory(ClientRoster& clients, bool commit_is_coming, Time heard_since) {
  std::vector<Client*> waiters;
  float taken = 0;
  bool comes_back = commit_is_coming;
  for (const auto& client : clients.all()) {
    // One that is stalled or cut off would neither use its room nor return it.
    if (client->heard < heard_since || !client->beat.silent_shards().empty()) continue;
    const pb::MemoryNeed& need = client->beat.memory();
    const bool has_yet_to_hear = need.item() != 0 && need.item() == client->granted_item;
    taken += need.granted_share() + (has_yet_to_hear ? need.share() : 0);
    comes_back = comes_back || need.uploading_granted() || has_yet_to_hear;
    if (need.item() != 0 && !has_yet_to_hear) waiters.push_back(client.get());
  }
  if (!comes_back) taken = 0;
  std::ranges::sort(waiters, {}, [](const Client* client) {
    return RankOf(client->beat.memory().priority(), {client->peer, 0});
  });
  std::vector<Client*> granted;
  for (Client* client : waiters) {
    const pb::MemoryNeed& need = client->beat.memory();
    if (taken > 0 && taken + need.share() > 1) break;
    taken += need.share();
    client->granted_item = need.item();
    granted.push_back(client);
  }
  return granted;
}

}  // namespace paceline
