#include "core/protocol/coordinator/recovery.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/ledger/clipping.h"
#include "core/protocol/timing/views.h"

namespace paceline {

Recovery::Recovery(const CoordinatorConfig& config, const pb::CommitRecord& record, Host& host,
                   const ReplicaRoster& roster)
    : host_(host),
      roster_(roster),
      roll_call_(config, record.round(), roster, replies_),
      started_(host.Now()),
      asked_at_(started_ - kRecoveryRetry) {
  promise_.set_generation(record.generation());
  promise_.set_holder_boot(record.holder_boot());
  slot_map_ = record.slot_map();
  recorded_.set_round(record.round());
  recorded_.set_version(record.version());
  Tick();
}

// Everyone is asked again, since what a replica holds can change.
void Recovery::Tick() {
  if (host_.Now() - asked_at_ < kRecoveryRetry) return;
  asked_at_ = host_.Now();
  ForgetTheUnreachable();
  Message request;
  *request.envelope.mutable_promise_request() = promise_;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    for (const ReplicaRoster::Slot& slot : roster_.slots(shard)) host_.Send(slot.peer, request);
  }
  if (base_) AskForLedger();
}

void Recovery::OnReply(Peer from, const pb::PromiseReply& reply) {
  if (reply.asked().generation() != promise_.generation() ||
      reply.asked().holder_boot() != promise_.holder_boot() || !roster_.Find(from)) {
    return;
  }
  if (!reply.granted()) {
    refused_by_ = std::max(refused_by_, reply.promised());
    return;
  }
  CompareSlotMap(reply.slot_map());
  replies_[from] = reply;
  CountFenced();
  if (shards_fenced_ == roster_.shards() && !base_) AskForLedger();
}

// Otherwise it could wait for ever for an uncommitted round that only a lost replica holds.
void Recovery::ForgetTheUnreachable() {
  std::erase_if(replies_, [this](const auto& reply) {
    const auto at = roster_.Find(reply.first);
    return !at || !roster_.Reachable(roster_.slot(*at));
  });
  shards_fenced_ = 0;
  CountFenced();
  if (shards_fenced_ < roster_.shards()) base_.reset();
}

void Recovery::CountFenced() {
  while (shards_fenced_ < roster_.shards() && Fenced(shards_fenced_)) ++shards_fenced_;
}

void Recovery::CompareSlotMap(const pb::SlotMap& slot_map) {
  const Stamp latest = forgotten_slot_map_ ? forgotten_slot_map_->stamp() : slot_map_.stamp();
  if (slot_map.stamp() > latest) forgotten_slot_map_ = slot_map;
}

bool Recovery::Fenced(uint32_t shard) const {
  const auto answered = [this](const auto& slot) { return replies_.contains(slot.peer); };
  // A move that was closing may have been made and forgotten, with later rounds on its new holders.
  return roster_.Majority(shard, answered) &&
         (!IsClosing(slot_map_, shard) || roster_.MajorityOnceMoved(shard, answered));
}

bool Recovery::Holds(const ReplicaRoster::Slot& slot, RoundId round) const {
  const auto reply = replies_.find(slot.peer);
  return reply != replies_.end() &&
         (reply->second.applied().round() == round ||
          std::ranges::any_of(reply->second.logged(),
                              [&](const Held& held) { return held.round() == round; }));
}

bool Recovery::Remembers(uint32_t shard, const Held& committed) const {
  return std::ranges::any_of(roster_.slots(shard), [&](const ReplicaRoster::Slot& slot) {
    const auto reply = replies_.find(slot.peer);
    return Holds(slot, committed.round()) ||
           (reply != replies_.end() && reply->second.applied().round() > committed.round());
  });
}

bool Recovery::EveryShardHolds(RoundId round) const {
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    const auto holds = [&](const ReplicaRoster::Slot& slot) { return Holds(slot, round); };
    if (std::ranges::none_of(roster_.slots(shard), holds)) return false;
  }
  return true;
}

bool Recovery::FindSquares(RoundId round, std::optional<pb::Squares>& squares) const {
  std::map<uint32_t, pb::Squares> parts;
  for (const auto& [peer, reply] : replies_) {
    if (reply.applied().round() == round) {
      if (reply.applied().has_squares()) squares = reply.applied().squares();
      return true;
    }
    const auto held = std::ranges::find(reply.logged(), round, &Held::round);
    const auto at = roster_.Find(peer);
    if (at && held != reply.logged().end() && held->has_squares())
      parts[at->shard] = held->squares();
  }
  if (parts.size() < roster_.shards()) return parts.empty();
  squares.emplace();
  for (const auto& [shard, part] : parts) AddPart(*squares, part);
  return true;
}

// The record makes up for replicas that forget, and the replicas for an etcd that forgets.
Recovery::Held Recovery::HighestCommitted() const {
  Held highest = recorded_;
  for (const auto& [peer, reply] : replies_) {
    if (reply.applied().round() > highest.round()) highest = reply.applied();
  }
  return highest;
}

// A round that was committed is on a majority of every shard, so some answer from each lists it.
RoundId Recovery::ChooseBase() const {
  RoundId base = HighestCommitted().round();
  for (const ReplicaRoster::Slot& slot : roster_.slots(0)) {
    const auto reply = replies_.find(slot.peer);
    if (reply == replies_.end()) continue;
    for (const Held& held : reply->second.logged()) {
      if (held.round() > base && EveryShardHolds(held.round())) base = held.round();
    }
  }
  return base;
}

void Recovery::AskForLedger() {
  if (!roll_call_.Objection().empty()) return base_.reset();
  const Time now = host_.Now();
  if (const RoundId base = ChooseBase(); std::exchange(base_, base) != base) {
    base_since_ = now;
  } else if (now - ledger_asked_at_ < std::min((now - base_since_) / 2, kSlowestLedgerRetry)) {
    return;
  }
  if (base_ == 0) return OnLedger({});
  std::vector<Peer> holders;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    for (const ReplicaRoster::Slot& slot : roster_.slots(shard)) {
      if (Holds(slot, *base_) && roster_.Reachable(slot)) holders.push_back(slot.peer);
    }
  }
  std::optional<pb::Squares> squares;
  if (holders.empty() || !FindSquares(*base_, squares)) return;
  ledger_asked_at_ = now;
  Message request;
  request.envelope.mutable_ledger_request()->set_round(*base_);
  if (squares) *request.envelope.mutable_ledger_request()->mutable_squares() = *squares;
  host_.Send(holders[ledger_requests_++ % holders.size()], std::move(request));
}

void Recovery::OnLedger(pb::LedgerState ledger) {
  if (!base_ || ledger.round() != *base_ || ChooseBase() != *base_) return;
  if (!roll_call_.Objection().empty()) return;
  CompareSlotMap(ledger.slot_map());
  const Held committed = HighestCommitted();
  // Without them no replica could apply that round, and so none could catch up and vote.
  std::optional<pb::Squares> squares;
  if (!FindSquares(committed.round(), squares)) return;
  result_ = {std::move(ledger), committed.version(), committed.round()};
  result_->committed_squares = std::move(squares);
}

void Recovery::ExplainDelay(Peer client) {
  if (host_.Now() - started_ < kNoticeableRecovery) return;
  Message message;
  message.envelope.mutable_view()->set_generation(promise_.generation());
  message.envelope.mutable_view()->set_waiting_for(WaitingFor());
  host_.Send(client, std::move(message));
}

std::string Recovery::WaitingFor() const {
  if (shards_fenced_ < roster_.shards()) {
    return fmt::format("shard {} has no majority that answers", shards_fenced_);
  }
  if (std::string objection = roll_call_.Objection(); !objection.empty()) return objection;
  const Held committed = HighestCommitted();
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    if (Remembers(shard, committed)) continue;
    return fmt::format(
        "a replica of shard {} that holds version {}, which was committed. If none is left, "
        "restore a checkpoint into a new job",
        shard, committed.version());
  }
  return "a replica to send the ledger";
}

}  // namespace paceline
