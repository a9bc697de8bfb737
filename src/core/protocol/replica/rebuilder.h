#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/protocol/replica/archive.h"
#include "core/protocol/replica/image_download.h"

namespace paceline {

// Replaces a replica's ledger and tables with a peer's image.
class Rebuilder {
 public:
  // Gets the image once it is on disk, or null if the attempt failed, and its source.
  using Ended = std::function<void(const ImageLoader*, Peer)>;

  // `make_room` is called before an image's first piece is loaded.
  // While it runs the ledger must stand still, so that the image cannot turn out to be older.
  Rebuilder(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger, Archive& archive,
            std::function<void()> make_room, Ended ended);

  void Start(Peer source);
  void OnPiece(Peer from, Message message);
  void Tick();
  // Ends any attempt, unless a piece is being loaded or the image written. Returns whether it has.
  bool TryToGiveUp();
  bool running() const { return attempt_.has_value(); }
  // How many images have begun to arrive.
  uint32_t images() const { return images_; }

 private:
  struct Attempt {
    ImageDownload download;
    std::shared_ptr<ImageLoader> loader;
    bool loading = false;
    bool has_piece = false;
    Time reminded;
  };

  void RemindSource(Attempt& attempt);
  void Continue();

  const ReplicaConfig& config_;
  ReplicaHost& host_;
  const Ledger& ledger_;
  Archive& archive_;
  std::function<void()> make_room_;
  Ended ended_;
  std::optional<Attempt> attempt_;
  uint32_t images_ = 0;
};

}  // namespace paceline
