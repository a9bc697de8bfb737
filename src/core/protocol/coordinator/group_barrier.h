#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "core/protocol/wire/staging_key.h"

namespace paceline {

// Steps that were summed before the network can only be sealed together. So a ready step is held
// back until all of its group is ready, and none of those is behind a step that is held back.
class GroupBarrier {
 public:
  // For each worker, the clock of its first step that is held back.
  using Holds = std::map<Peer, std::optional<Clock>>;

  // Takes all of a worker's ready steps, in order. Returns the holds that may have changed.
  Holds Update(Peer worker, std::span<const pb::Step* const> ready);

 private:
  struct Entry {
    Clock clock;
    StagingKey group;
    uint32_t size;
    bool operator==(const Entry&) const = default;
  };
  using Entries = std::map<Peer, std::span<const Entry>>;

  // Whether a worker with these steps adds nothing to what can be sealed.
  bool IsHeldFromFirst(std::span<const Entry> entries) const;
  Entries LinkedTo(std::vector<StagingKey> groups) const;
  static void FindHolds(Entries sealable, Holds& holds);

  std::map<Peer, std::vector<Entry>> entries_;         // Only steps in groups, and no empty lists.
  std::map<StagingKey, std::multiset<Peer>> workers_;  // Once for each of its steps in the group.
};

}  // namespace paceline
