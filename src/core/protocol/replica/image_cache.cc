#include "core/protocol/replica/image_cache.h"

#include <algorithm>

#include "core/base/hash.h"
#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

// An image can cost as much memory as the shard, once the shard has moved on.
constexpr size_t kMaxImages = 3;

}  // namespace

void ImageCache::Keep() {
  const auto [entry, is_new] = entries_.try_emplace(ledger_.version());
  entry->second.used = host_.Now();
  if (!is_new) return;
  const uint64_t id = entry->second.id = Mix(++serial_) | 1;
  served_.Freeze(ledger_, [this, id](Image image) {
    const auto kept = entries_.find(image.version);
    if (kept == entries_.end() || kept->second.id != id) return;
    kept->second.image = std::move(image.pieces);
    for (const auto& [peer, piece] : std::exchange(kept->second.waiting, {})) {
      SendPiece(peer, image.version, id, kept->second.image, piece);
    }
  });
  if (entries_.size() <= kMaxImages) return;
  Drop(std::ranges::min_element(entries_, {}, [](auto& e) { return e.second.used; })->first);
}

// Freeing a large image takes long enough for this replica to be taken for dead.
void ImageCache::Drop(Version version) {
  auto dropped = entries_.extract(version);
  if (dropped.empty()) return;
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
  if (request.version() == 0 && ledger_.version() > 0) Keep();
  const auto found = entries_.find(request.version() == 0 ? ledger_.version() : request.version());
  if (!is_meant(found))
    return SendPiece(from, request.version(), request.image(), {}, request.piece());
  Entry& entry = found->second;
  entry.used = host_.Now();
  if (entry.image.pieces == 0) return void(entry.waiting.emplace_back(from, request.piece()));
  SendPiece(from, found->first, entry.id, entry.image, request.piece());
}

void ImageCache::OnReminder(Version version) {
  const auto found = entries_.find(version);
  if (found != entries_.end()) found->second.used = host_.Now();
}

void ImageCache::SendPiece(Peer to, Version version, uint64_t id, const ShardImage& image,
                           uint64_t piece) {
  const auto send = [&host = host_, era = era_, to, version, id, image, piece] {
    Message message;
    pb::ImagePiece& reply = *message.envelope.mutable_image_piece();
    reply.set_version(version);
    reply.set_image(id);
    reply.set_piece(piece);
    reply.set_era(era);
    if (piece < image.pieces) {
      reply.set_pieces(image.pieces);
      message.payload = image.piece(piece);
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
