#include "core/protocol/replica/filler.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/inquiry.h"
#include "core/protocol/timing/replication.h"
#include "core/protocol/timing/resharding.h"
#include "core/protocol/wire/capacity.h"

namespace paceline {
namespace {

// The ledger and the shard's head.
constexpr uint64_t kLeadingPieces = 2;

// Those that serve come first, and the new replicas spread over them.
const pb::Node& SourceOf(const pb::Placement::Shard& shard, uint64_t salt, int tries) {
  const int count = shard.replicas_size();
  std::vector<int> slots(count);
  for (int i = 0; i < count; ++i) slots[i] = static_cast<int>((salt + i) % count);
  std::ranges::stable_partition(slots,
                                [&](int slot) { return (shard.serving() >> slot & 1U) != 0; });
  return shard.replicas(slots.at(tries));
}

}  // namespace

Filler::Filler(const ReplicaConfig& config, ReplicaHost& host, const Ledger& ledger,
               const pb::Capacity& capacity, Archive& archive, Owner owner)
    : config_(config),
      host_(host),
      ledger_(ledger),
      capacity_(capacity),
      archive_(archive),
      owner_(std::move(owner)) {}

void Filler::OnFill(Peer from, const pb::Fill& fill, bool is_in_use) {
  coordinator_ = from;
  const pb::Copy& copy = fill.copy();
  const auto& sources = fill.sources().shards();
  if (std::ranges::any_of(sources, [](const auto& shard) { return shard.replicas().empty(); }))
    throw InvalidArgument("a copy's shard has no replicas");
  if (is_in_use) {
    fill_ = fill;
    failure_ = pb::Filled::IN_USE;
  } else if (copy.round() > fill_.copy().round() && !sources.empty() && TryToGiveUp()) {
    fill_ = fill;
    bytes_ = 0;
    rest_due_ = {};
    was_fetching_ = false;
    tries_.assign(sources.size(), 0);
    const bool fits =
        copy.since() == 0 ? copy.version() > ledger_.version() : copy.since() == ledger_.round();
    running_ = fits;
    failure_ = fits || copy.round() == ledger_.round() ? pb::Filled::NONE : pb::Filled::LOST;
    Tick();
  }
  // A copy fills its sources' links at a stroke, before the coordinator could know to inquire.
  pb::Peers senders;
  for (const ImageDownload& download : downloads_) senders.add_peers(download.source());
  AnswerInquiry(host_, coordinator_, senders);
  Report();
}

void Filler::Start() {
  const bool is_whole = fill_.copy().since() == 0;
  // A snapshot under way could reach the disk after the copy, and replace it with an older one.
  if (is_whole && archive_.snapshotting()) return;
  if (is_whole) owner_.make_room();
  loader_ = is_whole ? std::make_shared<ImageLoader>(config_) : nullptr;
  is_loaded_ = false;
  pieces_.clear();
  bytes_ = 0;
  for (int shard = 0; shard < fill_.sources().shards_size(); ++shard) {
    const pb::Node& source =
        SourceOf(fill_.sources().shards(shard), HashOf(config_.node.name(), shard), tries_[shard]);
    host_.Introduce(source);
    downloads_.emplace_back(host_, PeerOfNode(source.name()), fill_.copy().version(),
                            config_.shard);
  }
}

void Filler::OnPiece(Peer from, Message message) {
  const auto download = std::ranges::find(downloads_, from, &ImageDownload::source);
  if (download != downloads_.end()) download->OnPiece(from, std::move(message));
  Continue();
}

void Filler::Tick() {
  if (running_ && !busy_ && downloads_.empty()) Start();
  for (ImageDownload& download : downloads_) download.Tick();
  Continue();
}

bool Filler::TryToGiveUp() {
  if (busy_) return false;
  running_ = false;
  downloads_.clear();
  pieces_.clear();
  // Freeing it takes long.
  if (loader_)
    host_.Run(
        Lane::kSnapshot, [loader = std::exchange(loader_, {})]() mutable { loader = {}; }, nullptr);
  return true;
}

std::vector<Payload> Filler::TakePieces() {
  std::vector<Payload> pieces;
  const auto take_from = [&](ImageDownload& download) {
    while (std::optional<Payload> piece = download.Next()) {
      bytes_ += SizeOf(*piece);
      if (!piece->empty()) pieces.push_back(*std::move(piece));
    }
  };
  ImageDownload& lead = downloads_[ShardChanges::LeadOf(config_.shard, downloads_.size())];
  take_from(lead);
  if (lead.taken() >= kLeadingPieces) std::ranges::for_each(downloads_, take_from);
  return pieces;
}

// While the job trains, the links are left to its workers for half of the time.
void Filler::CountRest() {
  const Duration passed = host_.Now() - std::exchange(counted_, host_.Now());
  rest_due_ = std::clamp<Duration>(rest_due_ + (was_fetching_ ? passed : -passed), 0s,
                                   timing::kLongestRestInCopy);
}

void Filler::Continue() {
  CountRest();
  Advance();
  was_fetching_ = fill_.paced() && std::ranges::any_of(downloads_, &ImageDownload::awaits_pieces);
}

void Filler::Advance() {
  if (busy_ || downloads_.empty()) return;
  if (const auto failed = std::ranges::find_if(downloads_, &ImageDownload::failed);
      failed != downloads_.end()) {
    const auto shard = static_cast<int>(failed - downloads_.begin());
    if (++tries_[shard] == fill_.sources().shards(shard).replicas_size())
      return End(pb::Filled::LOST);
    running_ = TryToGiveUp();
    return Start();
  }
  if (loader_ && std::max(bytes_, loader_->shard()->bytes()) > WithHeadroom(LimitOf(capacity_)))
    return End(pb::Filled::NO_ROOM);
  // Each piece that is taken asks for another.
  if (rest_due_ > timing::kReplicaTick &&
      !std::ranges::all_of(downloads_, &ImageDownload::has_asked_for_all))
    return;
  std::vector<Payload> pieces = TakePieces();
  const bool is_done = std::ranges::all_of(downloads_, &ImageDownload::done);
  if (!loader_) {
    std::ranges::move(pieces, std::back_inserter(pieces_));
    if (bytes_ > LimitOf(capacity_) / 2) return End(pb::Filled::TOO_MANY_CHANGES);
  } else if (!pieces.empty() || is_done != is_loaded_) {
    is_loaded_ = is_done;
    busy_ = true;
    const auto load = [loader = loader_, pieces = std::move(pieces), is_done] {
      for (const Payload& piece : pieces) loader->Add(piece);
      if (is_done) loader->Finish();
    };
    return host_.Run(Lane::kSnapshot, load, [this] {
      busy_ = false;
      Continue();
    });
  }
  if (is_done) Finish();
}

void Filler::Finish() {
  // A job that has gone on from less uses its versions twice.
  const RoundId round = loader_ ? loader_->ledger().round()
                                : Parse<pb::ImageHeader>(pieces_.at(0).at(0)).ledger().round();
  if (round != fill_.copy().round()) return End(pb::Filled::LOST);
  busy_ = true;
  const auto on_disk = [this] {
    loader_ ? owner_.adopt(*loader_) : owner_.patch(std::exchange(pieces_, {}));
    host_.Log(fmt::format("copied {} MB, up to version {}", bytes_ >> 20, ledger_.version()));
    busy_ = false;
    End(pb::Filled::NONE);
  };
  loader_ ? archive_.Install(loader_, on_disk) : archive_.AppendPatch(pieces_, on_disk);
}

void Filler::End(pb::Filled::Failure failure) {
  TryToGiveUp();
  failure_ = failure;
  Report();
}

void Filler::Report() {
  Message message{.urgent = true};
  pb::Filled& filled = *message.envelope.mutable_filled();
  *filled.mutable_node() = config_.node;
  filled.set_shard(config_.shard.index);
  filled.set_shards(config_.shard.count);
  *filled.mutable_capacity() = capacity_;
  filled.set_round(ledger_.round());
  filled.set_asked(fill_.copy().round());
  filled.set_bytes(bytes_);
  filled.set_failure(failure_);
  host_.Send(coordinator_, std::move(message));
}

}  // namespace paceline
