#include "protocol/client/stager.h"

#include <algorithm>

namespace paceline {
namespace {

constexpr Duration kFirstProbe = 200ms;
constexpr Duration kSlowestProbe = 800ms;
constexpr size_t kLongestStretch = 8;
constexpr Duration kSilence = 500ms;
constexpr Duration kSlownessLifetime = 5s;
constexpr Duration kSlowestByte = 50ns;

}  // namespace

Stager::Stager(Host& host, const JobView& job) : host_(host), job_(job), primaries_(job.shards) {}

void Stager::Add(Key key, std::vector<Payload> slices, std::optional<pb::TableSpec> declares,
                 Version seen_version) {
  Item& item = items_[key];
  item.declares = std::move(declares);
  item.seen_version = seen_version;
  item.parts.resize(job_.shards);
  // Workers start at different shards, so that they do not all queue at the first.
  for (size_t i = 0; i < slices.size(); ++i) {
    const auto shard = static_cast<uint32_t>((i + job_.session % slices.size()) % slices.size());
    if (slices[shard].empty()) continue;
    item.parts[shard] = {.slice = std::move(slices[shard]), .staged = false};
    ++item.unstaged;
    Send(key, item, shard, true);
  }
}

void Stager::Send(Key key, Item& item, uint32_t shard, bool with_slice) {
  Primary& primary = primaries_[shard];
  if (primary.peer == 0) return;
  Part& part = item.parts[shard];
  Message message;
  pb::Stage& stage = *message.envelope.mutable_stage();
  stage.set_source(key.first);
  stage.set_index(key.second);
  stage.set_seen_version(std::max(job_.ledger.version(), item.seen_version));
  stage.set_attempt(++attempts_);
  if (with_slice) {
    message.payload = part.slice;
    part.slice_attempt = attempts_;
    if (item.declares) *stage.mutable_declares() = *item.declares;
  }
  const Time now = host_.Now();
  part.patience =
      with_slice ? kFirstProbe : std::clamp(2 * part.patience, kFirstProbe, kSlowestProbe);
  part.sent = now;
  part.put_off = false;
  if (!primary.owes_since) primary.owes_since = now;
  const size_t bytes = SizeOf(message.payload);
  primary.owed_bytes += bytes;
  if (with_slice && bytes <= kSmallPayloadBytes) {
    return host_.SendSoon(primary.peer, std::move(message));
  }
  host_.Send(primary.peer, std::move(message));
}

bool Stager::OnReceipt(Peer from, const pb::Receipt& receipt) {
  const auto primary = std::ranges::find(primaries_, from, &Primary::peer);
  if (primary == primaries_.end() || receipt.attempt() < primary->first_attempt) return false;
  if (primary->owes_since) {
    const Duration took = host_.Now() - *primary->owes_since;
    primary->usual = std::max(took, primary->usual / 2);
    if (took >= Slowness()) slowest_answer_ = {took, host_.Now()};
  }
  primary->owes_since.reset();
  primary->owed_bytes = 0;

  const auto found = items_.find({receipt.source(), receipt.index()});
  if (found == items_.end()) return false;
  Item& item = found->second;
  const auto shard = static_cast<uint32_t>(primary - primaries_.begin());
  Part& part = item.parts[shard];
  if (part.staged) return false;
  switch (receipt.result()) {
    case pb::Receipt::STAGED:
      part.staged = true;
      return --item.unstaged == 0;
    case pb::Receipt::MISSING:
      // A probe follows the slice down one connection, so only a later probe proves it lost.
      if (receipt.attempt() > part.slice_attempt) Send(found->first, item, shard, true);
      return false;
    case pb::Receipt::INVALID:
      item.refusal = receipt.error();
      return true;
    default:
      part.put_off = true;
      return false;
  }
}

void Stager::OnPlacement() {
  for (uint32_t shard = 0; shard < job_.shards; ++shard) {
    const Stamp term = job_.placement.shards(static_cast<int>(shard)).term();
    Primary& primary = primaries_[shard];
    if (term == primary.term) continue;
    const bool moved = primary.peer != job_.PrimaryOf(shard);
    primary = {.peer = job_.PrimaryOf(shard), .term = term, .first_attempt = attempts_ + 1};
    for (auto& [key, item] : items_) {
      Part& part = item.parts[shard];
      if (part.slice.empty()) continue;
      if (std::exchange(part.staged, false)) ++item.unstaged;
      part.patience = 0s;
      Send(key, item, shard, moved);
    }
  }
}

void Stager::OnDisconnect(Peer peer) {
  const auto primary = std::ranges::find(primaries_, peer, &Primary::peer);
  if (primary == primaries_.end()) return;
  for (auto& [key, item] : items_) item.parts[primary - primaries_.begin()].patience = 0s;
}

void Stager::Tick() {
  const Time now = host_.Now();
  for (auto& [key, item] : items_) {
    if (item.unstaged == 0 || !item.refusal.empty()) continue;
    // Many missing receipts point to an overload, which probes would feed, and not to a loss.
    const auto stretch = static_cast<int64_t>(std::min(item.unstaged, kLongestStretch));
    for (uint32_t shard = 0; shard < job_.shards; ++shard) {
      const Part& part = item.parts[shard];
      if (part.staged || now < part.sent + part.patience * (part.put_off ? 1 : stretch)) continue;
      if (host_.Backlog(primaries_[shard].peer) == 0) Send(key, item, shard, false);
    }
  }
}

// An overload delays now one primary and now another. Replacing them would only add to it.
Duration Stager::Slowness() const {
  return host_.Now() - slowest_answer_.at < kSlownessLifetime ? slowest_answer_.took : 0s;
}

std::vector<uint32_t> Stager::SilentShards() const {
  std::vector<uint32_t> silent;
  const Time now = host_.Now();
  for (const auto& [key, item] : items_) {
    for (uint32_t shard = 0; item.unstaged > 0 && shard < job_.shards; ++shard) {
      const Primary& primary = primaries_[shard];
      if (item.parts[shard].staged || !primary.owes_since) continue;
      const Duration limit = std::max(kSilence, 3 * std::max(primary.usual, Slowness())) +
                             kSlowestByte * static_cast<int64_t>(primary.owed_bytes);
      if (now - *primary.owes_since > limit) silent.push_back(shard);
    }
  }
  std::ranges::sort(silent);
  silent.erase(std::unique(silent.begin(), silent.end()), silent.end());
  return silent;
}

std::optional<uint32_t> Stager::UnstagedShard() const {
  for (const auto& [key, item] : items_) {
    const auto part = std::ranges::find(item.parts, false, &Part::staged);
    if (part != item.parts.end()) return part - item.parts.begin();
  }
  return std::nullopt;
}

}  // namespace paceline
