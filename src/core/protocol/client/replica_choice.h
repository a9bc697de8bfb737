#pragma once

#include <optional>
#include <vector>

#include "core/protocol/client/job_view.h"
#include "core/protocol/host.h"

namespace paceline {

// Chooses the replica for each read. One that has failed a read is avoided until it answers a ping.
class ReplicaChoice {
 public:
  ReplicaChoice(Host& host, const JobView& job) : host_(host), job_(job), shards_(job.shards) {}

  bool Serving(uint32_t shard, size_t slot) const;
  size_t First(uint32_t shard, bool is_bulky, uint64_t salt) const;
  // `lacking` has a bit for each slot that is known not to have what is read.
  size_t After(uint32_t shard, size_t slot, uint32_t lacking) const;

  void OnLayout() { shards_.assign(job_.shards, {}); }
  void OnReply(uint32_t shard, size_t slot, bool available);
  void OnSilence(uint32_t shard, size_t slot);
  void Tick();

  // Shards of which no replica answers.
  std::vector<uint32_t> SilentShards() const;

 private:
  struct Shard {
    uint32_t avoided = 0;  // A bit for each slot.
    std::optional<Time> unanswered_since;
    Time pinged;
  };

  bool Fit(uint32_t shard, size_t slot) const;

  Host& host_;
  const JobView& job_;
  std::vector<Shard> shards_;
};

}  // namespace paceline
