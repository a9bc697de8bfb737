#include "core/protocol/replica/image_download.h"

#include <algorithm>

#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

constexpr uint64_t kPiecesAhead = 4;
constexpr int kMaxRetries = 4;

}  // namespace

ImageDownload::ImageDownload(Host& host, Peer source, Version version,
                             std::optional<ShardIndex> cut_for)
    : host_(host),
      source_(source),
      version_(version),
      cut_for_(cut_for),
      waiting_since_(host.Now()) {
  Request(0);
}

void ImageDownload::OnPiece(Peer from, Message message) {
  const pb::ImagePiece& piece = message.envelope.image_piece();
  if (from != source_ || (version_ != 0 && piece.version() != version_)) return;
  if (pieces_ != 0 && piece.image() != image_) return;
  if (piece.pieces() == 0) {
    failed_ = failed_ || piece.version() == version_;
    return;
  }
  if (piece.piece() < taken_ || piece.piece() >= requested_) return;
  version_ = piece.version();
  image_ = piece.image();
  pieces_ = piece.pieces();
  arrived_.try_emplace(piece.piece(), std::move(message.payload));
  waiting_since_ = host_.Now();
  retries_ = 0;
  RequestAhead();
}

void ImageDownload::Tick() {
  if (failed_ || !awaits_pieces()) return;
  if (const Progress progress = host_.ProgressWith(source_); progress.receiving) {
    waiting_since_ = std::max(waiting_since_, progress.heard.value_or(waiting_since_));
  }
  if (host_.Now() - waiting_since_ < timing::kImagePieceSilence * (1 << retries_)) return;
  waiting_since_ = host_.Now();
  failed_ = ++retries_ > kMaxRetries;
  for (uint64_t piece = taken_; piece < requested_ && !failed_; ++piece) {
    if (!arrived_.contains(piece)) Request(piece);
  }
}

std::optional<Payload> ImageDownload::Next() {
  auto piece = arrived_.extract(taken_);
  if (piece.empty()) return std::nullopt;
  ++taken_;
  waiting_since_ = host_.Now();
  RequestAhead();
  return std::move(piece.mapped());
}

void ImageDownload::Release() {
  Message message;
  message.envelope.mutable_image_request()->set_version(version_);
  message.envelope.mutable_image_request()->set_image(image_);
  message.envelope.mutable_image_request()->set_release(true);
  host_.Send(source_, std::move(message));
}

void ImageDownload::Request(uint64_t piece) {
  Message message;
  message.envelope.mutable_image_request()->set_version(version_);
  message.envelope.mutable_image_request()->set_image(image_);
  message.envelope.mutable_image_request()->set_piece(piece);
  if (cut_for_) {
    message.envelope.mutable_image_request()->set_shard(cut_for_->index);
    message.envelope.mutable_image_request()->set_shards(cut_for_->count);
  }
  host_.Send(source_, std::move(message));
}

void ImageDownload::RequestAhead() {
  while (requested_ < std::min(pieces_, taken_ + kPiecesAhead)) Request(requested_++);
}

}  // namespace paceline
