#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "model/summer.h"
#include "protocol/ledger/ledger.h"
#include "protocol/replica/replica_host.h"
#include "protocol/replica/round.h"
#include "protocol/wire/staging_key.h"

namespace paceline {

// A primary's work: it keeps staged slices until the ledger settles them, and sums them into
// rounds. A receipt promises nothing, so any replica may give one.
class Intake {
 public:
  Intake(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger);

  static void Answer(Host& host, Peer to, const pb::Stage& stage, pb::Receipt::Result result,
                     const std::string& error = "");
  // The ledger must be at least as new as the sender's.
  void OnStage(Sender from, Message message);
  // Whether the slice is here already, or no longer needed.
  bool Has(const pb::Stage& stage) const;
  void SumAhead(const pb::Instalment& instalment);
  // False if a slice of the manifest is not here. Otherwise `done` gets the round, later.
  bool Seal(pb::Manifest manifest, Bytes manifest_bytes, std::function<void(RoundPtr)> done);
  void ForgetSum();
  // Call when the ledger has changed, and now and then.
  void DropSettled();

  size_t staged_bytes() const { return staged_bytes_; }
  // Whether pushes wait for a turn because the link is full.
  bool WaitsForLink() const { return waits_for_link_; }
  void set_waits_for_link(bool waits) { waits_for_link_ = waits; }
  size_t pushed_bytes() const { return pushed_bytes_; }

 private:
  using Key = StagingKey;
  struct Staged {
    Payload slice;
    Time since;
    std::optional<TableId> declares;
  };

  bool IsSettled(Key key) const;
  void Check(Sender from, const pb::Stage& stage, const Payload& slice) const;
  void Sum(std::span<const Key> keys);

  ShardIndex shard_;
  ReplicaHost& host_;
  const Ledger& ledger_;
  std::map<Key, Staged> staged_;
  size_t staged_bytes_ = 0;
  size_t pushed_bytes_ = 0;
  bool waits_for_link_ = false;

  Summer summer_;         // Used on the sum lane only.
  std::set<Key> summed_;  // What the summer holds once that lane has caught up.
  RoundId last_summed_ = 0;
};

}  // namespace paceline
