#include "core/protocol/client/reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/model/listing.h"
#include "core/protocol/flow/rank.h"
#include "core/protocol/timing/resharding.h"
#include "core/protocol/timing/staging.h"
#include "core/protocol/wire/packed_keys.h"

namespace paceline {
namespace {

// A query waits to be asked for if it is this many times as large as what needs no turn.
constexpr size_t kLargeQueryFactor = 8;

size_t AnswerBytes(const Payload& query) {
  if (DecodeListQuery(query)) return kListPageBytes;
  size_t bytes = 0;
  for (const Section& section : DecodeSlice(query)) bytes += AnswerTo(section).bytes();
  return bytes;
}

ReadResult Moved() { return {.error = "the job has moved to other shards", .moved = true}; }

}  // namespace

struct Reader::Former {
  Former(JobView before, Host& host) : job(std::move(before)), reader(host, job) {}

  JobView job;
  Reader reader;
};

Reader::Reader(Host& host, const JobView& job)
    : host_(host),
      job_(job),
      choice_(host, job),
      window_(kFewestClientTransfers),
      served_before_(job.shards) {}

Reader::~Reader() = default;

// The first view of the new layout may have no ledger.
bool Reader::IsFormer(Version pinned) const {
  return pinned != 0 && former_ &&
         pinned <= std::max(former_->job.ledger.version(), job_.ledger.resharded_at());
}

uint32_t Reader::ShardsAt(Version pinned) const {
  return IsFormer(pinned) ? former_->job.shards : job_.shards;
}

uint64_t Reader::Start(std::vector<Payload> queries, MemberId member, std::optional<Clock> clock,
                       Version at_least, Version pinned) {
  pb::ReadRequest request;
  request.set_seen_version(at_least);
  request.set_member(member);
  request.set_pinned(pinned);
  if (clock) request.set_clock(*clock);
  return Start(std::move(queries), std::move(request));
}

uint64_t Reader::Start(std::vector<Payload> queries, pb::ReadRequest request) {
  if (queries.size() != ShardsAt(request.pinned())) {
    ended_[++last_id_] = Moved();
    return last_id_;
  }
  if (IsFormer(request.pinned())) {
    request.set_seen_version(request.pinned());
    former_->reader.last_id_ = last_id_++;
    return former_->reader.Start(std::move(queries), std::move(request));
  }
  Read& read = reads_[++last_id_];
  read.request = std::move(request);
  read.request.set_id(last_id_);
  read.started = host_.Now();
  read.asks.resize(job_.shards);
  read.result.replies.resize(job_.shards);
  read.result.answers.resize(job_.shards);
  for (uint32_t n = 0; n < queries.size(); ++n) {
    const uint32_t shard = NthShard(job_.session, job_.shards, n);
    if (queries[shard].empty()) continue;
    Ask& ask = read.asks[shard];
    ask.bytes = AnswerBytes(queries[shard]);
    ask.query = std::move(queries[shard]);
    ++read.unanswered;
    read.has_large = read.has_large || IsLarge(ask);
    if (!IsLarge(ask)) SendFirst(read, shard);
  }
  if (read.has_large) {
    const Clock clock = read.request.has_clock() ? read.request.clock() : job_.ledger.minimum();
    *read.request.mutable_priority() = PriorityAt(job_.ledger, clock);
    FillWindow();
  }
  return last_id_;
}

std::optional<ReadResult> Reader::Take(uint64_t id) {
  const auto found = reads_.find(id);
  if (found == reads_.end()) {
    if (auto ended = ended_.extract(id)) return std::move(ended.mapped());
    return former_ ? former_->reader.Take(id) : std::nullopt;
  }
  if (found->second.unanswered > 0) return std::nullopt;
  return std::move(reads_.extract(found).mapped().result);
}

void Reader::Cancel(uint64_t id) {
  ended_.erase(id);
  if (former_) former_->reader.Cancel(id);
  auto node = reads_.extract(id);
  if (node.empty() || !node.mapped().has_large) return;
  for (uint32_t shard = 0; shard < job_.shards; ++shard) EndTurns(node.mapped(), shard, {});
  FillWindow();
}

void Reader::SetPlaces(uint64_t id, Places places) {
  if (const auto found = reads_.find(id); found != reads_.end())
    found->second.places = std::move(places);
}

std::vector<Buffer> Reader::TakePlaces(const pb::ReadReply& reply) {
  const auto found = reads_.find(reply.id());
  if (found == reads_.end() || reply.shard() >= found->second.places.size()) return {};
  return std::exchange(found->second.places[reply.shard()], {});
}

// The window is counted afresh from the first read. A shard that is away has no place in it.
void Reader::FillWindow() {
  InFlight open;
  for (auto& [id, read] : reads_) {
    for (uint32_t n = 0; read.has_large && n < job_.shards; ++n) {
      const uint32_t shard = NthShard(job_.session, job_.shards, n);
      Ask& ask = read.asks[shard];
      if (!IsLarge(ask) || ask.query.empty() || ask.quiet) continue;
      if (!ask.open()) {
        if (!window_.Admits(open, ask.bytes)) continue;
        ask.opened = host_.Now();
        ask.crowd = open.bytes + ask.bytes;
        SendFirst(read, shard);
      }
      open.Add(ask.bytes);
    }
  }
  open_bytes_ = open.bytes;
}

// A hedge helps against one slow replica. If answers still come in, or many are missing, the cause
// is likely one that they share, and a fleet's hedges, each with a dial, would feed it.
Time Reader::HedgeTime(const Read& read, uint32_t shard) const {
  const Ask& ask = read.asks[shard];
  // The wait also doubles after each turn round the replicas.
  const size_t turns = std::min<size_t>((ask.tries - 1) / job_.replicas[shard].size(), 8);
  if (IsLarge(ask))
    return ask.moved +
           std::min(timing::kLargeReadSilence * (1 << turns), timing::kSlowestReadRetry);
  const Duration first = std::max(timing::kQuickestHedge, 3 * usual_);
  const Duration wait = first * static_cast<int64_t>(read.unanswered << turns);
  return std::max(ask.moved, read.last_answer) +
         std::min(wait, std::max(first, timing::kSlowestReadRetry));
}

// The answer may be arriving, or the query still leaving.
void Reader::Watch(Ask& ask, Peer replica) {
  const Progress progress = host_.ProgressWith(replica);
  if (progress.receiving && progress.heard > ask.moved) {
    ask.moved = *progress.heard;
    ask.quiet = false;
  } else if (IsLarge(ask) && progress.undelivered_bytes > 0) {
    ask.moved = std::max(ask.moved, host_.Now() - progress.stalled);
  }
}

void Reader::Send(Read& read, uint32_t shard, size_t slot) {
  Ask& ask = read.asks[shard];
  ask.slot = slot;
  ask.quiet = ask.tries++ > 0;
  ask.moved = host_.Now();
  if (IsLarge(ask)) {
    ask.turns |= 1U << slot;
    if (SizeOf(ask.query) / kLargeQueryFactor > job_.turn_free_bytes) ask.announced |= 1U << slot;
  }
  Request(read, shard, slot);
}

void Reader::Request(const Read& read, uint32_t shard, size_t slot) {
  const Ask& ask = read.asks[shard];
  Message message;
  pb::ReadRequest& request = *message.envelope.mutable_read_request() = read.request;
  if (IsLarge(ask)) request.set_answer_bytes(ask.bytes);
  if ((ask.announced >> slot & 1U) != 0) {
    request.set_query_bytes(SizeOf(ask.query));
  } else {
    message.payload = ask.query;
  }
  message.urgent = SizeOf(message.payload) <= kSmallPayloadBytes;
  if (!message.payload.empty() && !DecodeListQuery(ask.query)) PackKeys(message);
  host_.Send(job_.replicas[shard][slot], std::move(message));
}

void Reader::SendFirst(Read& read, uint32_t shard) {
  if (job_.replicas.empty()) return;
  const Ask& ask = read.asks[shard];
  // Aggregators are too few to spread evenly, so they change backups from read to read.
  const uint64_t salt = read.request.neighbours().empty() ? 0 : Mix(read.request.id());
  Send(read, shard, choice_.First(shard, IsLarge(ask) || ask.bytes > kSmallPayloadBytes, salt));
}

void Reader::EndTurns(Read& read, uint32_t shard, std::optional<size_t> answered_by) {
  const uint32_t turns = std::exchange(read.asks[shard].turns, 0);
  for (size_t slot = 0; turns != 0 && slot < job_.replicas[shard].size(); ++slot) {
    if ((turns >> slot & 1U) == 0) continue;
    Message message{.urgent = true};
    pb::ReadRequest& request = *message.envelope.mutable_read_request();
    request.set_id(read.request.id());
    request.set_end(slot == answered_by ? pb::ReadRequest::RECEIVED : pb::ReadRequest::CANCELLED);
    host_.Send(job_.replicas[shard][slot], std::move(message));
  }
}

void Reader::OnUnavailable(Peer peer, Read& read, uint32_t shard) {
  const Ask& ask = read.asks[shard];
  if (!ask.open() || job_.replicas[shard][ask.slot] != peer) return;
  if (ask.tries < job_.replicas[shard].size())
    Send(read, shard, choice_.After(shard, ask.slot, ask.lost));
}

// False if no replica is left to ask.
bool Reader::SeekSnapshot(Read& read, uint32_t shard, size_t lacking_slot) {
  Ask& ask = read.asks[shard];
  ask.lost |= 1U << lacking_slot;
  const size_t slot = choice_.After(shard, lacking_slot, ask.lost);
  if ((ask.lost >> slot & 1U) != 0 || !choice_.Serving(shard, slot)) return false;
  EndTurns(read, shard, {});
  Send(read, shard, slot);
  return true;
}

bool Reader::OnReply(Peer from, Message message) {
  const pb::ReadReply& reply = message.envelope.read_reply();
  const uint32_t shard = reply.shard();
  if (former_ && shard < former_->job.shards &&
      std::ranges::count(former_->job.replicas[shard], from) > 0)
    return former_->reader.OnReply(from, std::move(message));
  if (shard >= job_.replicas.size()) return false;
  const size_t slot = std::ranges::find(job_.replicas[shard], from) - job_.replicas[shard].begin();
  if (slot == job_.replicas[shard].size()) return false;  // It may answer another shard's query.
  choice_.OnReply(shard, slot, !reply.unavailable());
  const auto found = reads_.find(reply.id());
  if (found == reads_.end() || !found->second.asks[shard].open()) return false;
  Read& read = found->second;
  if (reply.queued()) {
    OnSignOfLife(read, shard, slot);
    Ask& ask = read.asks[shard];
    if (reply.wants_query() && ((ask.announced & ask.turns) >> slot & 1U) != 0) {
      ask.announced &= ~(1U << slot);
      Request(read, shard, slot);
    }
    return false;
  }
  if (reply.unavailable()) {
    OnUnavailable(from, read, shard);
    return false;
  }
  if (reply.lost() && SeekSnapshot(read, shard, slot)) return false;
  if (reply.pieces() > 0) return OnPiece(read, slot, std::move(message));
  return OnAnswer(read, slot, std::move(message));
}

// A read keeps its place with the first replica to show life, and so is answered once.
void Reader::OnSignOfLife(Read& read, uint32_t shard, size_t slot) {
  Ask& ask = read.asks[shard];
  ask.moved = host_.Now();
  ask.quiet = false;
  if ((ask.turns >> slot & 1U) != 0 && ask.turns != 1U << slot) {
    ask.turns &= ~(1U << slot);
    EndTurns(read, shard, {});
    ask.turns = 1U << slot;
    ask.slot = slot;
  }
}

bool Reader::OnPiece(Read& read, size_t slot, Message message) {
  const pb::ReadReply& reply = message.envelope.read_reply();
  Ask& ask = read.asks[reply.shard()];
  if ((ask.turns >> slot & 1U) == 0) return false;  // That replica has been told to stop.
  OnSignOfLife(read, reply.shard(), slot);
  std::optional<Payload> whole = ask.arriving.Add(reply, std::move(message.payload));
  if (!whole) return false;
  message.payload = *std::move(whole);
  return OnAnswer(read, slot, std::move(message));
}

bool Reader::OnAnswer(Read& read, size_t slot, Message message) {
  pb::ReadReply& reply = *message.envelope.mutable_read_reply();
  const uint32_t shard = reply.shard();
  Ask& ask = read.asks[shard];
  if (!reply.error().empty()) read.result.error = reply.error();
  ask.query.clear();
  ask.arriving = {};
  read.result.replies[shard] = std::move(reply);
  read.result.answers[shard] = std::move(message.payload);
  read.last_answer = host_.Now();
  if (IsLarge(ask)) {
    EndTurns(read, shard, slot);
    window_.OnFinished(std::max(ask.crowd, open_bytes_), read.last_answer - ask.opened);
    FillWindow();
  }
  if (--read.unanswered > 0) return false;
  // One outage must not switch hedging off for long.
  const Duration took = read.last_answer - read.started;
  if (!read.has_large)
    usual_ = std::clamp(took, usual_ * 3 / 4, 2 * usual_ + timing::kQuickestHedge);
  return true;
}

void Reader::EndAll(std::map<uint64_t, ReadResult>& ended) {
  for (auto& [id, read] : std::exchange(reads_, {}))
    ended[id] = read.unanswered == 0 ? std::move(read.result) : Moved();
}

void Reader::OnLayout(JobView before, Host& unfenced) {
  EndAll(ended_);
  if (former_) former_->reader.EndAll(ended_);
  former_ =
      before.replicas.empty() ? nullptr : std::make_unique<Former>(std::move(before), unfenced);
  choice_.OnLayout();
  served_before_.assign(job_.shards, 0);
}

void Reader::OnPlacement() {
  // A new coordinator cannot say who was away before its time.
  const uint64_t generation = GenerationOf(job_.placement.epoch());
  const bool is_new = std::exchange(generation_, generation) != generation;
  for (uint32_t shard = 0; shard < job_.shards; ++shard) {
    // A replica that was away has lost or refused the read, whose next retry may be far off.
    const uint32_t serving = job_.placement.shards(static_cast<int>(shard)).serving();
    const uint32_t steady = serving & std::exchange(served_before_[shard], serving);
    for (auto& [id, read] : reads_) {
      const Ask& ask = read.asks[shard];
      if (ask.query.empty() || (IsLarge(ask) && !ask.open())) continue;
      // A large answer that is on its way would only be sent twice.
      if (IsLarge(ask) && !ask.quiet && (is_new || host_.Now() - ask.moved < timing::kQueueNotice))
        continue;
      if (ask.open() && !is_new && (steady >> ask.slot & 1U) != 0) continue;
      SendFirst(read, shard);
    }
  }
  FillWindow();
}

void Reader::OnDisconnect(Peer peer) {
  if (former_) former_->reader.OnDisconnect(peer);
  for (auto& [id, read] : reads_) {
    for (uint32_t shard = 0; shard < job_.shards; ++shard) {
      const Ask& ask = read.asks[shard];
      if (!ask.open() || job_.replicas[shard][ask.slot] != peer) continue;
      choice_.OnSilence(shard, ask.slot);
      OnUnavailable(peer, read, shard);
    }
  }
}

// Reads are turned away while a rollback lasts, so their next retry may be far off.
void Reader::FollowRollback() {
  const Version rolled_back_at = job_.ledger.rolled_back_at();
  if (std::exchange(rolled_back_at_, rolled_back_at) == rolled_back_at) return;
  for (auto& [id, read] : reads_) {
    read.request.set_seen_version(std::max(read.request.seen_version(), rolled_back_at));
    for (uint32_t shard = 0; shard < job_.shards; ++shard) {
      if (read.asks[shard].open()) SendFirst(read, shard);
    }
  }
}

// No coordinator would bring those servers back, or say that they are gone.
void Reader::TickFormer() {
  Reader& former = former_->reader;
  former.Tick();
  if (former.Downloading()) return;
  std::erase_if(former.reads_, [&](const auto& entry) {
    const auto& [id, read] = entry;
    if (read.unanswered == 0 ||
        host_.Now() - std::max(read.started, read.last_answer) < timing::kFormerServersSilence)
      return false;
    pb::ReadReply reply;
    reply.set_lost(true);
    reply.set_error(
        fmt::format("the snapshot of version {} is lost: the job has moved to other shards, and "
                    "its old servers do not answer. Take another",
                    read.request.pinned()));
    ended_[id] = {.replies = {reply}, .error = reply.error()};
    return true;
  });
}

void Reader::Tick() {
  const Time now = host_.Now();
  choice_.Tick();
  if (former_ && !former_->reader.reads_.empty()) TickFormer();
  for (auto& [id, read] : reads_) {
    for (uint32_t shard = 0; read.unanswered > 0 && shard < job_.shards; ++shard) {
      Ask& ask = read.asks[shard];
      if (!ask.open()) continue;
      const bool overdue =
          IsLarge(ask) ? now - ask.moved > timing::kQueueNotice : now >= HedgeTime(read, shard);
      if (!overdue) continue;
      Watch(ask, job_.replicas[shard][ask.slot]);
      if (now < HedgeTime(read, shard)) continue;
      choice_.OnSilence(shard, ask.slot);
      Send(read, shard, choice_.After(shard, ask.slot, ask.lost));
    }
  }
  FillWindow();
}

bool Reader::Downloading() const {
  const auto quiet = [](const Ask& ask) { return ask.open() && ask.quiet; };
  return !job_.replicas.empty() && std::ranges::any_of(reads_, [&](const auto& entry) {
    return entry.second.unanswered > 0 && std::ranges::none_of(entry.second.asks, quiet);
  });
}

std::optional<uint32_t> Reader::UnansweredShard() const {
  std::optional<uint32_t> unanswered;
  for (const auto& [id, read] : reads_) {
    for (uint32_t shard = 0; shard < job_.shards; ++shard) {
      if (read.asks[shard].query.empty()) continue;
      if (read.asks[shard].quiet) return shard;
      unanswered = unanswered.value_or(shard);
    }
  }
  return unanswered;
}

}  // namespace paceline
