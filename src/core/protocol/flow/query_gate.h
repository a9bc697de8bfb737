#pragma once

#include <functional>
#include <map>

#include "core/protocol/flow/rank.h"
#include "core/protocol/replica/memory_account.h"

namespace paceline {

// Tells a reader that its read is known, and waits.
Message QueueNotice(uint32_t shard, TransferId read);

// A replica holds a query until its read has ended. So a reader only announces a large one, and
// sends it once the replica has the memory, or holds no other.
class QueryGate {
 public:
  // `is_held` tells whether a query that has arrived is still needed.
  QueryGate(uint32_t shard, Host& host, MemoryAccount& memory,
            std::function<bool(TransferId)> is_held);

  void OnAnnounced(TransferId id, Peer reader, const pb::ReadRequest& request);
  void OnArrived(TransferId id);
  void OnEnd(TransferId id);
  void Tick();
  // Tells each reader that is awaited, or that waits, so that it asks no other replica.
  void Notify();

 private:
  struct Query {
    enum class State : uint8_t { kWaiting, kInvited, kArrived };

    Peer reader = 0;
    TurnRank rank;
    size_t bytes = 0;  // While it arrives, when it is there both packed and unpacked.
    State state = State::kWaiting;
    Time moved;
  };

  void Invite();
  void Notify(TransferId id, const Query& query);
  bool HasLapsed(TransferId id, Query& query);

  uint32_t shard_;
  Host& host_;
  MemoryAccount& memory_;
  std::function<bool(TransferId)> is_held_;
  std::map<TransferId, Query> queries_;
};

}  // namespace paceline
