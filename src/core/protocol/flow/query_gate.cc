#include "core/protocol/flow/query_gate.h"

#include <algorithm>
#include <ranges>

#include "core/protocol/timing/staging.h"

namespace paceline {
namespace {

constexpr size_t kLargestQuery = size_t{1} << 32;  // A client may name any size.

}  // namespace

QueryGate::QueryGate(uint32_t shard, Host& host, MemoryAccount& memory,
                     std::function<bool(TransferId)> is_held)
    : shard_(shard), host_(host), memory_(memory), is_held_(std::move(is_held)) {
  memory_.Expect([this] {
    size_t bytes = 0;
    for (const Query& query : std::views::values(queries_))
      bytes += query.state == Query::State::kInvited ? query.bytes : 0;
    return bytes;
  });
}

void QueryGate::OnAnnounced(TransferId id, Peer reader, const pb::ReadRequest& request) {
  queries_[id] = {.reader = reader,
                  .rank = RankOf(request.priority(), id),
                  .bytes = 2 * std::min<size_t>(request.query_bytes(), kLargestQuery)};
  Invite();
}

void QueryGate::OnArrived(TransferId id) {
  const auto found = queries_.find(id);
  if (found != queries_.end()) found->second.state = Query::State::kArrived;
}

void QueryGate::OnEnd(TransferId id) {
  if (queries_.erase(id) > 0) Invite();
}

void QueryGate::Tick() {
  for (auto it = queries_.begin(); it != queries_.end();)
    it = HasLapsed(it->first, it->second) ? queries_.erase(it) : std::next(it);
  Invite();
}

bool QueryGate::HasLapsed(TransferId id, Query& query) {
  if (query.state == Query::State::kWaiting) return false;
  if (query.state == Query::State::kArrived) return !is_held_(id);
  const Progress progress = host_.ProgressWith(query.reader);
  if (progress.receiving) query.moved = std::max(query.moved, progress.heard.value_or(query.moved));
  return host_.Now() - query.moved >= timing::kTurnExpiry;
}

void QueryGate::Invite() {
  while (true) {
    std::pair<const TransferId, Query>* first = nullptr;
    bool holds_any = false;
    for (auto& entry : queries_) {
      const bool waits = entry.second.state == Query::State::kWaiting;
      holds_any = holds_any || !waits;
      if (waits && (first == nullptr || entry.second.rank < first->second.rank)) first = &entry;
    }
    if (first == nullptr) return;
    auto& [id, query] = *first;
    if (!memory_.MakeRoom(query.bytes) && holds_any) return;
    query.state = Query::State::kInvited;
    query.moved = host_.Now();
    Notify(id, query);
  }
}

void QueryGate::Notify() {
  for (const auto& [id, query] : queries_) {
    if (query.state != Query::State::kArrived) Notify(id, query);
  }
}

void QueryGate::Notify(TransferId id, const Query& query) {
  Message notice = QueueNotice(shard_, id);
  notice.envelope.mutable_read_reply()->set_wants_query(query.state == Query::State::kInvited);
  host_.Send(query.reader, std::move(notice));
}

Message QueueNotice(uint32_t shard, TransferId read) {
  Message notice{.urgent = true};
  pb::ReadReply& reply = *notice.envelope.mutable_read_reply();
  reply.set_id(read.second);
  reply.set_shard(shard);
  reply.set_queued(true);
  return notice;
}

}  // namespace paceline
