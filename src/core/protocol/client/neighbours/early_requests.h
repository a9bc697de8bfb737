#pragma once

#include <utility>
#include <vector>

#include "core/protocol/host.h"
#include "core/protocol/timing/host_groups.h"

namespace paceline {

// A neighbour may hear of a new coordinator before its aggregator does. What it asks then cannot
// yet be told from a request of another history. If it were dropped, the host's group would break
// up.
class EarlyRequests {
 public:
  struct Request {
    Sender from;
    Message message;
    Time since;
  };

  void Add(Sender from, Message message, Time now) {
    if (!message.envelope.has_offer() && !message.envelope.has_copy_request()) return;
    std::erase_if(requests_, [&](const Request& it) { return IsStale(it, now); });
    requests_.push_back({from, std::move(message), now});
  }
  void OnDisconnect(Peer peer) {
    std::erase_if(requests_, [&](const Request& it) { return it.from.peer == peer; });
  }
  // In order, but for those that their senders no longer wait for.
  std::vector<Request> Take(Time now) {
    std::erase_if(requests_, [&](const Request& it) { return IsStale(it, now); });
    return std::exchange(requests_, {});
  }

 private:
  static bool IsStale(const Request& request, Time now) {
    return now - request.since > timing::kAggregatorSilence;
  }

  std::vector<Request> requests_;
};

}  // namespace paceline
