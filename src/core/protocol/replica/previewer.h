#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/protocol/replica/served_shard.h"
#include "core/protocol/wire/staging_key.h"

namespace paceline {

// Tells workers what the towers will be once the steps that are still uploading have committed. It
// runs the optimizers on a copy, with the hints that workers send ahead of those steps. Nothing
// here is logged, or seen by any other read.
class Previewer {
 public:
  Previewer(const ReplicaConfig& config, Host& host, const Ledger& ledger, ServedShard& served);

  // A hint's contents must have been screened. `serves` is whether the replica may answer reads.
  void OnMessage(Sender from, Message message, bool serves);
  // Call now and then.
  void DropSettled();

 private:
  struct Hint {
    pb::Step step;
    Payload slice;
  };
  struct Asked {
    Peer from;
    Message message;
  };
  struct Preview {
    uint64_t wave = 0;
    pb::Preview::Reply reply;
    std::optional<Shard> towers;  // The lane's own until `made`.
    bool made = false;
    std::vector<Asked> waiting;
  };

  void OnHint(Peer from, Message message);
  bool Fits(const Hint& hint) const;
  void MakePreview(uint64_t wave);
  void Answer(const Asked& asked, const Preview* preview);

  const ReplicaConfig& config_;
  Host& host_;
  const Ledger& ledger_;
  ServedShard& served_;
  std::map<StagingKey, Hint> hints_;
  size_t bytes_ = 0;
  std::shared_ptr<Preview> latest_;
};

}  // namespace paceline
