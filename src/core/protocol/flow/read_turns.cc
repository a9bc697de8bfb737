#include "core/protocol/flow/read_turns.h"

namespace paceline {
namespace {

TransferId IdOf(Peer reader, const pb::ReadRequest& request) {
  return {reader, static_cast<int64_t>(request.id())};
}

}  // namespace

ReadTurns::ReadTurns(const ReplicaConfig& config, Host& host, ServedShard& served,
                     MemoryAccount& memory, std::function<bool()> caught_up)
    : shard_(config.shard.index),
      host_(host),
      served_(served),
      memory_(memory),
      caught_up_(std::move(caught_up)),
      turns_(host, TurnQueue::Direction::kOut, FewestTurns(config.servers_on_host)),
      queries_(shard_, host, memory, [this](TransferId id) { return turns_.Find(id) != nullptr; }),
      pieces_(config, host, served, memory) {
  memory_.Expect([this] { return unmade_bytes_; });
}

void ReadTurns::OnRequest(Peer from, Message message) {
  const pb::ReadRequest& request = message.envelope.read_request();
  const TransferId id = IdOf(from, request);
  if (request.query_bytes() > 0) {
    turns_.Drop(id);  // It is asked for again.
    pieces_.Continue();
    return queries_.OnAnnounced(id, from, request);
  }
  queries_.OnArrived(id);
  turns_.Add(
      {id, RankOf(request.priority(), id), from, request.answer_bytes(), std::move(message)});
  GrantTurns();
}

void ReadTurns::OnEnd(Peer from, const pb::ReadRequest& request) {
  TurnQueue::Turn* turn = turns_.Find(IdOf(from, request));
  if (turn == nullptr) return queries_.OnEnd(IdOf(from, request));
  if (request.end() == pb::ReadRequest::RECEIVED &&
      turn->state != TurnQueue::Turn::State::kWaiting) {
    turns_.Finish(*turn);
  }
  turns_.Drop(turn->id);
  pieces_.Continue();
  GrantTurns();
  queries_.OnEnd(IdOf(from, request));
}

void ReadTurns::GrantTurns() {
  while (TurnQueue::Turn* turn = turns_.Next()) {
    // Two at least, so that one answer is gathered while another leaves.
    const bool fits = memory_.MakeRoom(turn->bytes);
    const bool may_cut = !pieces_.running() && !other_->pieces_.holds_tables();
    if (!fits && (turns_.granted().transfers >= 2 || !may_cut)) return;
    turns_.Grant(*turn);
    Serve(*turn, fits);
  }
}

void ReadTurns::Serve(TurnQueue::Turn& turn, bool fits) {
  Message request = std::move(turn.request);
  // The replica may have fallen behind while the read waited for its turn.
  if (!caught_up_()) return served_.Refuse(turn.peer, request.envelope.read_request());
  if (!fits &&
      pieces_.Start(turn.peer, request, std::bind_front(&ReadTurns::IsWanted, this, turn.id))) {
    return;
  }
  unmade_bytes_ += turn.bytes;
  served_.Read(turn.peer, std::move(request),
               [this, bytes = turn.bytes] { unmade_bytes_ -= bytes; });
}

bool ReadTurns::IsWanted(TransferId id, bool sends) {
  TurnQueue::Turn* turn = turns_.Find(id);
  // One that waits again has been asked for again.
  if (turn == nullptr || turn->state == TurnQueue::Turn::State::kWaiting) return false;
  if (sends) turn->moved = host_.Now();
  return true;
}

void ReadTurns::Tick() {
  turns_.Review();
  pieces_.Continue();
  GrantTurns();
  queries_.Tick();
  if (host_.Now() - noticed_ < timing::kQueueNotice) return;
  noticed_ = host_.Now();
  for (const auto& [rank, turn] : turns_.waiting())
    host_.Send(turn->peer, QueueNotice(shard_, turn->id));
  queries_.Notify();
}

}  // namespace paceline
