#pragma once

#include <memory>
#include <string>
#include <vector>

#include "nodes/etcd_relay/splice.h"

namespace paceline {

// Ends the calls of a joining member that fall silent, until that member runs.
//
// Before it votes, etcd puts three questions to each peer in turn, and the last needs a majority.
// If a peer has just vanished, that is the majority which only its vote can restore. It does
// without the answers that it cannot get. See journal/etcd-relay.md.
class StartWatch {
 public:
  // With no patience it does nothing. It runs on that thread.
  StartWatch(IoThread& thread, Duration patience);

  void OnCall(const std::string& peer, const std::shared_ptr<Splice>& splice);

 private:
  struct Call {
    std::string peer;
    std::weak_ptr<Splice> splice;
    uint64_t bytes = 0;
    int silent_looks = 0;
  };

  void Look();

  IoThread& thread_;
  const Duration between_looks_;
  bool is_starting_;
  std::vector<Call> calls_;
};

}  // namespace paceline
