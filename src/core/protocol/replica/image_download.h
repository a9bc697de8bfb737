#pragma once

#include <map>
#include <optional>

#include "core/model/table_spec.h"
#include "core/protocol/host.h"

namespace paceline {

// Pulls one image from one replica, a few pieces ahead of the caller. Piece 0 is an ImageHeader.
class ImageDownload {
 public:
  // Version 0 takes whichever the source has now.
  // With `cut_for`, it is that shard's part of the Copy of that version.
  ImageDownload(Host& host, Peer source, Version version, std::optional<ShardIndex> cut_for = {});

  void OnPiece(Peer from, Message message);
  void Tick();

  // The next piece in order, if it has arrived.
  std::optional<Payload> Next();
  bool done() const { return pieces_ > 0 && taken_ == pieces_; }
  bool has_asked_for_all() const { return requested_ == pieces_; }
  bool awaits_pieces() const { return taken_ + arrived_.size() < requested_; }
  // The source has no such image, or has stopped answering.
  bool failed() const { return failed_; }

  uint64_t taken() const { return taken_; }
  Peer source() const { return source_; }
  Version version() const { return version_; }

  // Lets the source drop the image now, and not when it expires.
  void Release();

 private:
  void Request(uint64_t piece);
  void RequestAhead();

  Host& host_;
  Peer source_;
  Version version_;
  std::optional<ShardIndex> cut_for_;
  uint64_t image_ = 0;
  uint64_t pieces_ = 0;
  uint64_t requested_ = 1;
  uint64_t taken_ = 0;
  std::map<uint64_t, Payload> arrived_;
  Time waiting_since_;
  int retries_ = 0;
  bool failed_ = false;
};

}  // namespace paceline
