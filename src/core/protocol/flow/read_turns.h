#pragma once

#include <functional>

#include "core/protocol/flow/turn_queue.h"
#include "core/protocol/replica/replica_host.h"

namespace paceline {

// Lets a replica send only a few large answers at a time. A reader says when it has its answer.
class ReadTurns {
 public:
  // `serve` answers or refuses a read at once.
  ReadTurns(const ReplicaConfig& config, Host& host, std::function<void(Peer, Message)> serve);

  void OnRequest(Peer from, Message message);
  void OnEnd(Peer from, const pb::ReadRequest& request);
  void Tick();
  void set_yielding(bool yielding) { turns_.set_yielding(yielding); }

 private:
  void GrantTurns();

  uint32_t shard_;
  Host& host_;
  size_t most_bytes_;
  std::function<void(Peer, Message)> serve_;
  TurnQueue turns_;
  Time noticed_;
};

}  // namespace paceline
