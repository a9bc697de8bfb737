#include "core/protocol/replica/image_cache.h"

#include <algorithm>

#include "core/base/hash.h"
#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

// An image can cost as much memory as the shard, once the shard has moved on.
constexpr size_t kMaxImages = 3;

}  // namespace

void ImageCache::Keep(LentImage::Use use) {
  const auto [entry, is_new] = entries_.try_emplace(ledger_.version());
  entry->second.used = host_.Now();
  if (use == LentImage::Use::kRebuild) entry->second.image->use = use;
  if (!is_new) return;
  const uint64_t id = entry->second.id = Mix(++serial_) | 1;
  served_.Lend(ledger_, entry->second.image, [this, id, version = ledger_.version()] {
    const auto kept = entries_.find(version);
    if (kept == entries_.end() || kept->second.id != id) return;
    kept->second.frozen = true;
    for (const auto& [peer, piece] : std::exchange(kept->second.waiting, {})) {
      SendPiece(peer, version, id, kept->second.image, piece);
    }
  });
  if (entries_.size() <= kMaxImages) return;
  const auto worth = [](const auto& e) {
    return std::pair(e.second.image->use != LentImage::Use::kNone, e.second.used);
  };
  Drop(std::ranges::min_element(entries_, {}, worth)->first);
}

// Freeing a large image takes long enough for this replica to be taken for dead.
void ImageCache::Drop(Version version) {
  auto dropped = entries_.extract(version);
  if (dropped.empty()) return;
  dropped.mapped().image->use = LentImage::Use::kNone;
  host_.Run(
      Lane::kSnapshot, [image = std::move(dropped.mapped().image)]() mutable { image = {}; },
      nullptr);
}

void ImageCache::OnRequest(Peer from, const pb::ImageRequest& request) {
  const auto is_meant = [&](auto entry) {
    return entry != entries_.end() && (request.image() == 0 || request.image() == entry->second.id);
  };
  if (request.release()) {
    if (is_meant(entries_.find(request.version()))) Drop(request.version());
    return;
  }
  if (request.version() > ledger_.version()) return;  // It will ask again.
  if (request.version() == 0 && ledger_.version() > 0) Keep(LentImage::Use::kRebuild);
  const auto found = entries_.find(request.version() == 0 ? ledger_.version() : request.version());
  if (!is_meant(found))
    return SendPiece(from, request.version(), request.image(), {}, request.piece());
  Entry& entry = found->second;
  entry.used = host_.Now();
  if (!entry.frozen) return void(entry.waiting.emplace_back(from, request.piece()));
  SendPiece(from, found->first, entry.id, entry.image, request.piece());
}

void ImageCache::OnReminder(Version version) {
  const auto found = entries_.find(version);
  if (found != entries_.end()) found->second.used = host_.Now();
}

void ImageCache::SendPiece(Peer to, Version version, uint64_t id,
                           std::shared_ptr<const LentImage> image, uint64_t piece) {
  const auto send = [&host = host_, era = era_, to, version, id, image = std::move(image), piece] {
    Message message;
    pb::ImagePiece& reply = *message.envelope.mutable_image_piece();
    reply.set_version(version);
    reply.set_image(id);
    reply.set_piece(piece);
    reply.set_era(era);
    if (image && piece < image->pieces.pieces) {
      reply.set_pieces(image->pieces.pieces);
      message.payload = image->pieces.piece(piece);
    }
    host.Send(to, std::move(message));
  };
  host_.Run(Lane::kRead, send, nullptr);
}

void ImageCache::Tick() {
  const Time expired = host_.Now() - timing::kIdleImageLifetime;
  const auto idle =
      std::ranges::find_if(entries_, [&](auto& e) { return e.second.used < expired; });
  if (idle != entries_.end()) Drop(idle->first);
}

}  // namespace paceline
