#include "core/protocol/coordinator/group_barrier.h"

#include <algorithm>

namespace paceline {

GroupBarrier::Holds GroupBarrier::Update(Peer worker, std::span<const pb::Step* const> ready) {
  std::vector<Entry> now;
  for (const pb::Step* step : ready) {
    if (step->has_group()) now.push_back({step->clock(), KeyOf(*step), step->group().size()});
  }
  const auto found = entries_.find(worker);
  if (found == entries_.end() ? now.empty() : found->second == now) return {};

  const bool was_held = IsHeldFromFirst(entries_[worker]);
  std::vector<StagingKey> changed;
  for (const Entry& entry : entries_[worker]) {
    changed.push_back(entry.group);
    workers_[entry.group].erase(worker);
    if (workers_[entry.group].empty()) workers_.erase(entry.group);
  }
  for (const Entry& entry : now) {
    changed.push_back(entry.group);
    workers_[entry.group].insert(worker);
  }
  // So only a group's last worker to come and its first to go cost a search.
  const bool affects_others = !was_held || !IsHeldFromFirst(now);
  Holds holds = {{worker, std::nullopt}};
  if (!now.empty()) holds[worker] = now.front().clock;
  entries_.erase(worker);
  if (!now.empty()) entries_[worker] = std::move(now);

  if (affects_others) FindHolds(LinkedTo(std::move(changed)), holds);
  return holds;
}

bool GroupBarrier::IsHeldFromFirst(std::span<const Entry> entries) const {
  return entries.empty() || workers_.at(entries.front().group).size() < entries.front().size;
}

// Groups link only the workers of one host, so this is quick in a fleet of any size.
GroupBarrier::Entries GroupBarrier::LinkedTo(std::vector<StagingKey> groups) const {
  Entries linked;
  std::set<StagingKey> visited;
  while (!groups.empty()) {
    const auto group = workers_.find(groups.back());
    groups.pop_back();
    if (group == workers_.end() || !visited.insert(group->first).second) continue;
    for (const Peer worker : group->second) {
      if (!linked.emplace(worker, entries_.at(worker)).second) continue;
      for (const Entry& entry : linked[worker]) groups.push_back(entry.group);
    }
  }
  return linked;
}

void GroupBarrier::FindHolds(Entries sealable, Holds& holds) {
  std::map<StagingKey, uint32_t> present;
  for (const auto& [worker, entries] : sealable) {
    holds[worker] = std::nullopt;
    for (const Entry& entry : entries) ++present[entry.group];
  }
  const auto incomplete = [&](const Entry& entry) { return present[entry.group] != entry.size; };
  for (bool shrunk = true; std::exchange(shrunk, false);) {
    for (auto& [worker, entries] : sealable) {
      const auto held = std::ranges::find_if(entries, incomplete);
      if (held == entries.end()) continue;
      holds[worker] = held->clock;
      for (const Entry& entry : std::span(held, entries.end())) --present[entry.group];
      entries = {entries.begin(), held};
      shrunk = true;
    }
  }
}

}  // namespace paceline
