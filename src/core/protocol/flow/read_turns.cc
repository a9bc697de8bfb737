#include "core/protocol/flow/read_turns.h"

namespace paceline {
namespace {

TransferId IdOf(Peer reader, const pb::ReadRequest& request) {
  return {reader, static_cast<int64_t>(request.id())};
}

}  // namespace

ReadTurns::ReadTurns(const ReplicaConfig& config, Host& host,
                     std::function<void(Peer, Message)> serve)
    : shard_(config.shard.index),
      host_(host),
      most_bytes_(config.staging_bytes / 2),
      serve_(std::move(serve)),
      turns_(host, TurnQueue::Direction::kOut, FewestTurns(config.servers_on_host)) {}

void ReadTurns::OnRequest(Peer from, Message message) {
  const pb::ReadRequest& request = message.envelope.read_request();
  const TransferId id = IdOf(from, request);
  turns_.Add(
      {id, RankOf(request.priority(), id), from, request.answer_bytes(), std::move(message)});
  GrantTurns();
}

void ReadTurns::OnEnd(Peer from, const pb::ReadRequest& request) {
  TurnQueue::Turn* turn = turns_.Find(IdOf(from, request));
  if (turn == nullptr) return;
  if (request.end() == pb::ReadRequest::RECEIVED &&
      turn->state != TurnQueue::Turn::State::kWaiting) {
    turns_.Finish(*turn);
  }
  turns_.Drop(turn->id);
  GrantTurns();
}

void ReadTurns::GrantTurns() {
  while (TurnQueue::Turn* turn = turns_.Next()) {
    // Two at least, so that one answer is gathered while another leaves.
    const InFlight granted = turns_.granted();
    if (granted.transfers >= 2 && granted.bytes + turn->bytes > most_bytes_) return;
    turns_.Grant(*turn);
    serve_(turn->peer, std::move(turn->request));
  }
}

void ReadTurns::Tick() {
  turns_.Review();
  GrantTurns();
  if (host_.Now() - noticed_ < timing::kQueueNotice) return;
  noticed_ = host_.Now();
  for (const auto& [rank, turn] : turns_.waiting()) {
    Message notice{.urgent = true};
    pb::ReadReply& reply = *notice.envelope.mutable_read_reply();
    reply.set_id(turn->id.second);
    reply.set_shard(shard_);
    reply.set_queued(true);
    host_.Send(turn->peer, std::move(notice));
  }
}

}  // namespace paceline
