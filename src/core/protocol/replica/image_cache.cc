#include "core/protocol/replica/image_cache.h"

#include <algorithm>
#include <tuple>

#include "core/base/hash.h"
#include "core/protocol/timing/replication.h"
#include "core/protocol/wire/image_reminders.h"

namespace paceline {
namespace {

// An image can cost as much memory as the shard, once the shard has moved on.
constexpr size_t kMaxImages = 3;
constexpr int kMissedReminders = 3;

}  // namespace

void ImageCache::Keep(LentImage::Use use) {
  const auto [entry, is_new] = entries_.try_emplace(ledger_.version());
  NoteUse(entry->second);
  if (use == LentImage::Use::kRebuild) entry->second.image->use = use;
  if (!is_new) return;
  const uint64_t id = entry->second.id = Mix(++serial_) | 1;
  (served_.*lend_)(ledger_, entry->second.image, [this, id, version = ledger_.version()] {
    const auto kept = entries_.find(version);
    if (kept == entries_.end() || kept->second.id != id) return;
    kept->second.frozen = true;
    for (const auto& [peer, wanted] : std::exchange(kept->second.waiting, {})) {
      SendPiece(peer, version, id, kept->second.image, wanted);
    }
  });
  for (const auto& [peer, request] : std::exchange(early_, {})) OnRequest(peer, request, {});
  if (entries_.size() <= kMaxImages) return;
  const auto worth = [](const auto& e) {
    const LentImage::Use use = e.second.image->use;
    return std::tuple(use != LentImage::Use::kNone, use != LentImage::Use::kStandby, e.second.used);
  };
  Drop(std::ranges::min_element(entries_, {}, worth)->first);
}

void ImageCache::DropAll() {
  while (!entries_.empty()) Drop(entries_.begin()->first);
}

// Freeing a large image takes long enough for this replica to be taken for dead.
void ImageCache::Drop(Version version) {
  auto dropped = entries_.extract(version);
  if (dropped.empty()) return;
  dropped.mapped().image->idle = true;
  dropped.mapped().image->use = LentImage::Use::kNone;
  host_.Run(
      Lane::kSnapshot, [image = std::move(dropped.mapped().image)]() mutable { image = {}; },
      nullptr);
}

void ImageCache::OnRequest(Peer from, const pb::ImageRequest& request,
                           std::optional<pb::ListQuery> changes) {
  const auto is_meant = [&](auto entry) {
    return entry != entries_.end() && (request.image() == 0 || request.image() == entry->second.id);
  };
  if (request.release()) {
    if (is_meant(entries_.find(request.version()))) Drop(request.version());
    return;
  }
  if (request.version() > ledger_.version() && request.shards() != 0) early_[from] = request;
  if (request.version() > ledger_.version()) return;  // It will ask again.
  if (request.version() == 0 && ledger_.version() > 0) Keep(LentImage::Use::kRebuild);
  const auto found = entries_.find(request.version() == 0 ? ledger_.version() : request.version());
  Wanted wanted = {request.piece(), std::move(changes), {request.shard(), request.shards()}};
  if (!is_meant(found)) return SendPiece(from, request.version(), request.image(), {}, wanted);
  Entry& entry = found->second;
  NoteUse(entry);
  entry.borrowers.insert(from);
  const bool stands_by = request.piece() == kRemindsStandby;
  LentImage::Use former = stands_by ? LentImage::Use::kCheckpoint : LentImage::Use::kStandby;
  entry.image->use.compare_exchange_strong(
      former, stands_by ? LentImage::Use::kStandby : LentImage::Use::kCheckpoint);
  if (former = LentImage::Use::kCheckpoint; request.insists() && !stands_by)
    entry.image->use.compare_exchange_strong(former, LentImage::Use::kInsistent);
  if (!entry.frozen) return void(entry.waiting.emplace_back(from, std::move(wanted)));
  SendPiece(from, found->first, entry.id, entry.image, std::move(wanted));
}

void ImageCache::OnReminder(Version version) {
  const auto found = entries_.find(version);
  if (found != entries_.end()) NoteUse(found->second);
}

void ImageCache::NoteUse(Entry& entry) {
  entry.used = host_.Now();
  entry.image->idle = false;
}

void ImageCache::OnDisconnect(Peer peer) {
  for (auto& [version, entry] : entries_) {
    if (entry.borrowers.erase(peer) > 0 && entry.borrowers.empty()) entry.image->idle = true;
  }
}

void ImageCache::SendPiece(Peer to, Version version, uint64_t id,
                           std::shared_ptr<const LentImage> image, Wanted wanted) {
  const auto send = [&host = host_, era = era_, to, version, id, image = std::move(image),
                     wanted = std::move(wanted)] {
    Message message;
    pb::ImagePiece& reply = *message.envelope.mutable_image_piece();
    reply.set_version(version);
    reply.set_image(id);
    reply.set_piece(wanted.piece);
    reply.set_era(era);
    const auto take_from = [&](const ShardImage& all) {
      if (wanted.piece >= all.pieces) return;
      reply.set_pieces(all.pieces);
      message.payload = all.piece(wanted.piece);
    };
    if (image && image->pieces.copy) {
      take_from(image->CutFor(wanted.cut_for));
    } else if (image && image->pieces.pieces > 0) {
      wanted.changes ? take_from(image->pieces.changes(*wanted.changes)) : take_from(image->pieces);
    }
    host.Send(to, std::move(message));
  };
  host_.Run(Lane::kRead, send, nullptr);
}

void ImageCache::Tick() {
  for (auto& [version, entry] : entries_) {
    if (host_.Now() - entry.used > kMissedReminders * timing::kLendingReminder)
      entry.image->idle = true;
  }
  served_.Resume();
  const Time expired = host_.Now() - timing::kIdleImageLifetime;
  const auto idle =
      std::ranges::find_if(entries_, [&](auto& e) { return e.second.used < expired; });
  if (idle != entries_.end()) Drop(idle->first);
}

}  // namespace paceline
