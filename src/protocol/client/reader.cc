#include "protocol/client/reader.h"

#include <algorithm>
#include <utility>

namespace paceline {
namespace {

constexpr Duration kQuickestHedge = 30ms;
constexpr Duration kSlowestRetry = 2s;

}  // namespace

Reader::Reader(Host& host, const JobView& job)
    : host_(host),
      job_(job),
      homes_(job.shards),
      served_before_(job.shards),
      answers_large_(job.shards) {}

uint64_t Reader::Start(std::vector<Payload> queries, MemberId member, std::optional<Clock> clock,
                       Version at_least, Version pinned) {
  Read& read = reads_[++last_id_];
  read.request.set_id(last_id_);
  read.request.set_seen_version(at_least);
  read.request.set_member(member);
  read.request.set_pinned(pinned);
  if (clock) read.request.set_clock(*clock);
  read.started = host_.Now();
  read.asks.resize(job_.shards);
  read.result.replies.resize(job_.shards);
  read.result.answers.resize(job_.shards);
  for (size_t i = 0; i < queries.size(); ++i) {
    const auto shard = static_cast<uint32_t>((i + job_.session % queries.size()) % queries.size());
    if (queries[shard].empty()) continue;
    read.asks[shard] = {.query = std::move(queries[shard]), .seat = FirstSeat(shard)};
    ++read.unanswered;
    Send(read, shard);
  }
  return last_id_;
}

std::optional<ReadResult> Reader::Take(uint64_t id) {
  const auto found = reads_.find(id);
  if (found == reads_.end() || found->second.unanswered > 0) return std::nullopt;
  return std::move(reads_.extract(found).mapped().result);
}

std::vector<Buffer> Reader::TakePlaces(const pb::ReadReply& reply) {
  const auto found = reads_.find(reply.id());
  if (found == reads_.end() || reply.shard() >= found->second.places.size()) return {};
  return std::exchange(found->second.places[reply.shard()], {});
}

bool Reader::Serving(uint32_t shard, size_t seat) const {
  return (job_.placement.shards(static_cast<int>(shard)).serving() >> seat & 1U) != 0;
}

size_t Reader::FirstSeat(uint32_t shard) const {
  if (answers_large_[shard] || job_.PrimaryOf(shard) == 0) return homes_[shard];
  return job_.placement.shards(static_cast<int>(shard)).primary();
}

// A hedge helps against one slow replica. If answers still come in, or many are missing, the cause
// is likely one that they share, and a fleet's hedges, each with a dial, would feed it.
Time Reader::HedgeTime(const Read& read, uint32_t shard) const {
  const Ask& ask = read.asks[shard];
  const Duration first = std::max(kQuickestHedge, 3 * usual_);
  // The wait also doubles after each turn round the replicas.
  const size_t turns = std::min<size_t>((ask.tries - 1) / job_.replicas[shard].size(), 8);
  const Duration wait = first * static_cast<int64_t>(read.unanswered << turns);
  return std::max(ask.sent, read.last_answer) + std::min(wait, std::max(first, kSlowestRetry));
}

void Reader::Send(Read& read, uint32_t shard) {
  if (job_.replicas.empty()) return;
  Ask& ask = read.asks[shard];
  ++ask.tries;
  ask.sent = host_.Now();
  Message message{.payload = ask.query};
  *message.envelope.mutable_read_request() = read.request;
  host_.Send(job_.replicas[shard][ask.seat], std::move(message));
}

void Reader::SendElsewhere(Read& read, uint32_t shard) {
  if (job_.replicas.empty()) return;
  const size_t seats = job_.replicas[shard].size();
  size_t& seat = read.asks[shard].seat;
  // With none serving, as far as we know, this still moves on by one.
  for (size_t step = 0; step <= seats; ++step) {
    seat = (seat + 1) % seats;
    if (Serving(shard, seat)) break;
  }
  Send(read, shard);
}

void Reader::OnUnavailable(Peer peer, Read& read, uint32_t shard) {
  const Ask& ask = read.asks[shard];
  if (ask.query.empty() || job_.replicas.empty() || job_.replicas[shard][ask.seat] != peer) return;
  if (ask.tries < job_.replicas[shard].size()) SendElsewhere(read, shard);
}

// False if no replica is left to ask.
bool Reader::SeekSnapshot(Read& read, uint32_t shard, size_t lacking_seat) {
  Ask& ask = read.asks[shard];
  ask.lost |= 1U << lacking_seat;
  for (size_t seat = 0; seat < job_.replicas[shard].size(); ++seat) {
    if ((ask.lost >> seat & 1U) != 0 || !Serving(shard, seat)) continue;
    ask.seat = seat;
    Send(read, shard);
    return true;
  }
  return false;
}

bool Reader::OnReply(Peer from, Message message) {
  pb::ReadReply& reply = *message.envelope.mutable_read_reply();
  const uint32_t shard = reply.shard();
  const auto found = reads_.find(reply.id());
  if (found == reads_.end() || shard >= job_.replicas.size()) return false;
  Read& read = found->second;
  Ask& ask = read.asks[shard];
  if (ask.query.empty()) return false;
  if (reply.unavailable()) {
    OnUnavailable(from, read, shard);
    return false;
  }
  const auto seat = std::ranges::find(job_.replicas[shard], from);
  if (seat == job_.replicas[shard].end()) return false;  // It may answer another shard's query.
  if (reply.lost() && SeekSnapshot(read, shard, seat - job_.replicas[shard].begin())) return false;
  if (ask.tries > 1) homes_[shard] = seat - job_.replicas[shard].begin();
  answers_large_[shard] = SizeOf(message.payload) > kSmallPayloadBytes;
  if (!reply.error().empty()) read.result.error = reply.error();
  ask.query.clear();
  read.result.replies[shard] = std::move(reply);
  read.result.answers[shard] = std::move(message.payload);
  read.last_answer = host_.Now();
  if (--read.unanswered > 0) return false;
  // One outage must not switch hedging off for long.
  usual_ = std::clamp(read.last_answer - read.started, usual_ * 3 / 4, 2 * usual_ + kQuickestHedge);
  return true;
}

void Reader::OnPlacement() {
  // A new coordinator cannot say who was away before its time.
  const uint64_t generation = GenerationOf(job_.placement.epoch());
  if (std::exchange(generation_, generation) != generation) std::ranges::fill(served_before_, 0);
  for (uint32_t shard = 0; shard < job_.shards; ++shard) {
    // Backups take the large reads, since the primary takes the pushes.
    const size_t primary = job_.placement.shards(static_cast<int>(shard)).primary();
    std::vector<size_t> backups;
    for (size_t seat = 0; seat < job_.replicas[shard].size(); ++seat) {
      if (seat != primary && Serving(shard, seat)) backups.push_back(seat);
    }
    homes_[shard] = backups.empty() ? primary : backups[Mix(job_.session + shard) % backups.size()];
    // A replica that was away has lost or refused the read, whose next retry may be far off.
    const uint32_t serving = job_.placement.shards(static_cast<int>(shard)).serving();
    const uint32_t steady = serving & std::exchange(served_before_[shard], serving);
    for (auto& [id, read] : reads_) {
      Ask& ask = read.asks[shard];
      if (ask.query.empty() || (ask.tries > 0 && (steady >> ask.seat & 1U) != 0)) continue;
      ask.seat = FirstSeat(shard);
      Send(read, shard);
    }
  }
}

void Reader::OnDisconnect(Peer peer) {
  for (auto& [id, read] : reads_) {
    for (uint32_t shard = 0; shard < job_.shards; ++shard) OnUnavailable(peer, read, shard);
  }
}

void Reader::Tick() {
  const Time now = host_.Now();
  for (auto& [id, read] : reads_) {
    for (uint32_t shard = 0; read.unanswered > 0 && shard < job_.shards; ++shard) {
      const Ask& ask = read.asks[shard];
      if (ask.query.empty() || ask.tries == 0) continue;
      if (now >= HedgeTime(read, shard)) SendElsewhere(read, shard);
    }
  }
}

bool Reader::Downloading() const {
  const auto retried = [](const Ask& ask) { return !ask.query.empty() && ask.tries != 1; };
  return std::ranges::any_of(reads_, [&](const auto& entry) {
    return entry.second.unanswered > 0 && std::ranges::none_of(entry.second.asks, retried);
  });
}

std::optional<uint32_t> Reader::UnansweredShard() const {
  for (const auto& [id, read] : reads_) {
    const auto ask = std::ranges::find_if(read.asks, [](const Ask& a) { return !a.query.empty(); });
    if (ask != read.asks.end()) return ask - read.asks.begin();
  }
  return std::nullopt;
}

}  // namespace paceline
