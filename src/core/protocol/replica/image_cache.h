#pragma once

#include <map>

#include "core/protocol/replica/served_shard.h"

namespace paceline {

// Keeps images while a rebuilding peer or a checkpoint downloads them.
class ImageCache {
 public:
  ImageCache(ReplicaHost& host, ServedShard& served, const Ledger& ledger, const uint64_t& era,
             uint64_t boot)
      : host_(host), served_(served), ledger_(ledger), era_(era), serial_(boot) {}

  // Keeps an image of the ledger's present version.
  void Keep(LentImage::Use use);
  void OnRequest(Peer from, const pb::ImageRequest& request);
  // Its pieces are still on their way, though none has been asked for lately.
  void OnReminder(Version version);
  void Tick();

 private:
  struct Entry {
    uint64_t id = 0;
    std::shared_ptr<LentImage> image = std::make_shared<LentImage>();
    bool frozen = false;
    Time used;
    std::vector<std::pair<Peer, uint64_t>> waiting;
  };

  void Drop(Version version);
  void SendPiece(Peer to, Version version, uint64_t id, std::shared_ptr<const LentImage> image,
                 uint64_t piece);

  ReplicaHost& host_;
  ServedShard& served_;
  const Ledger& ledger_;
  const uint64_t& era_;
  uint64_t serial_;
  std::map<Version, Entry> entries_;
};

}  // namespace paceline
