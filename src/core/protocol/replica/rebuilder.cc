#include "core/protocol/replica/rebuilder.h"

#include <fmt/core.h>

#include "core/protocol/timing/replication.h"

namespace paceline {

Rebuilder::Rebuilder(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger,
                     Archive& archive, std::function<void()> make_room, Ended ended)
    : config_(config),
      host_(host),
      ledger_(ledger),
      archive_(archive),
      make_room_(std::move(make_room)),
      ended_(std::move(ended)) {}

void Rebuilder::Start(Peer source) {
  // A snapshot under way could reach the disk after the image, and replace it with an older one.
  if (attempt_ || archive_.snapshotting()) return;
  host_.Log(fmt::format("rebuilding from a peer's image, at version {}", ledger_.version()));
  attempt_.emplace(
      Attempt{ImageDownload(host_, source, 0), std::make_shared<ImageLoader>(config_)});
}

void Rebuilder::OnPiece(Peer from, Message message) {
  if (attempt_) attempt_->download.OnPiece(from, std::move(message));
  Continue();
}

void Rebuilder::Tick() {
  if (!attempt_) return;
  attempt_->download.Tick();
  RemindSource(*attempt_);
  Continue();
}

// The source keeps the rounds that follow the image for as long as it hears from us.
void Rebuilder::RemindSource(Attempt& attempt) {
  if (attempt.download.version() == 0 || host_.Now() - attempt.reminded < timing::kLendingReminder)
    return;
  attempt.reminded = host_.Now();
  Message message{.urgent = true};
  message.envelope.mutable_fetch()->set_have_version(attempt.download.version());
  message.envelope.mutable_fetch()->set_later(true);
  host_.Send(attempt.download.source(), std::move(message));
}

bool Rebuilder::TryToGiveUp() {
  if (!attempt_ || attempt_->loading) return !attempt_;
  const Peer source = attempt_->download.source();
  attempt_->download.Release();
  attempt_.reset();
  ended_(nullptr, source);
  return true;
}

void Rebuilder::Continue() {
  if (!attempt_ || attempt_->loading) return;
  ImageDownload& download = attempt_->download;
  const std::shared_ptr<ImageLoader> loader = attempt_->loader;
  const std::pair image(download.source(), download.version());
  if (download.failed() || (image.second != 0 && image.second < ledger_.version())) {
    TryToGiveUp();
    return;
  }
  if (download.done()) {
    download.Release();
    attempt_->loading = true;
    // Rounds logged on top of the image count as votes, so the image must be on disk first.
    return archive_.Install(loader, [this, loader, image] {
      host_.Log(fmt::format("rebuilt, at version {}", image.second));
      attempt_.reset();
      ended_(loader.get(), image.first);
    });
  }
  std::optional<Payload> piece = download.Next();
  if (!piece) return;
  if (!std::exchange(attempt_->has_piece, true)) {
    ++images_;
    make_room_();
  }
  attempt_->loading = true;
  host_.Run(
      Lane::kSnapshot,
      [loader, piece = *std::move(piece), is_last = download.done()] {
        loader->Add(piece);
        if (is_last) loader->Finish();
      },
      [this] {
        attempt_.value().loading = false;
        Continue();
      });
}

}  // namespace paceline
