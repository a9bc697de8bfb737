#pragma once

#include <map>
#include <set>

#include "core/protocol/replica/served_shard.h"

namespace paceline {

// Keeps images while a rebuilding peer, a checkpoint or a reshard downloads them.
class ImageCache {
 public:
  // Whole images, or a reshard's copies.
  using Lend = decltype(&ServedShard::Lend);

  ImageCache(ReplicaHost& host, ServedShard& served, const Ledger& ledger, const uint64_t& era,
             uint64_t boot, Lend lend = &ServedShard::Lend)
      : host_(host), served_(served), ledger_(ledger), era_(era), serial_(boot), lend_(lend) {}

  // Keeps an image of the ledger's present version.
  void Keep(LentImage::Use use);
  void DropAll();
  // With a query, the pieces are those of the image's changes.
  void OnRequest(Peer from, const pb::ImageRequest& request, std::optional<pb::ListQuery> changes);
  // Its pieces are still on their way, though none has been asked for lately.
  void OnReminder(Version version);
  void OnDisconnect(Peer peer);
  void Tick();

 private:
  struct Wanted {
    uint64_t piece = 0;
    std::optional<pb::ListQuery> changes;
    ShardIndex cut_for;  // Of a copy.
  };

  struct Entry {
    uint64_t id = 0;
    std::shared_ptr<LentImage> image = std::make_shared<LentImage>();
    bool frozen = false;
    Time used;
    std::set<Peer> borrowers;
    std::vector<std::pair<Peer, Wanted>> waiting;
  };

  void NoteUse(Entry& entry);
  void Drop(Version version);
  void SendPiece(Peer to, Version version, uint64_t id, std::shared_ptr<const LentImage> image,
                 Wanted wanted);

  ReplicaHost& host_;
  ServedShard& served_;
  const Ledger& ledger_;
  const uint64_t& era_;
  uint64_t serial_;
  Lend lend_;
  std::map<Version, Entry> entries_;
  // For a copy that is yet to be kept here. The job may be held, so none is left to ask again.
  std::map<Peer, pb::ImageRequest> early_;
};

}  // namespace paceline
