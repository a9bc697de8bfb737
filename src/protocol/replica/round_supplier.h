#pragma once

#include <map>
#include <vector>

#include "protocol/replica/replica_host.h"
#include "protocol/replica/round_tree.h"

namespace paceline {

// Sends rounds to a shard's other replicas, new ones from the primary and missed ones on request,
// and decides how many applied ones stay in memory for them.
class RoundSupplier {
 public:
  RoundSupplier(const ReplicaConfig& config, Host& host, RoundTree& tree,
                const std::vector<Peer>& peers)
      : config_(config), host_(host), tree_(tree), peers_(peers) {}

  void Broadcast(const RoundPtr& round);
  void OnFetch(Peer from, const pb::Fetch& fetch);
  // The peer is too far behind to use a new round, and will ask for those after `version`.
  void OnStraggler(Peer peer, Version version);
  // Frees some of the rounds that need not be kept.
  void Trim(size_t table_bytes);

 private:
  struct Straggler {
    Version version = 0;
    Time heard;
  };

  bool AnswerMayBeQueued(Peer to, Version have) const;

  const ReplicaConfig& config_;
  Host& host_;
  RoundTree& tree_;
  const std::vector<Peer>& peers_;
  std::map<Peer, Straggler> stragglers_;
  std::map<Peer, Version> last_answered_;
};

}  // namespace paceline
