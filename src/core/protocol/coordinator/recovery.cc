#include "core/protocol/coordinator/recovery.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "core/base/host_name.h"
#include "core/protocol/ledger/clipping.h"
#include "core/protocol/timing/replication.h"
#include "core/protocol/timing/views.h"

namespace paceline {

namespace {

bool Descends(const pb::PromiseReply& reply, RoundId round, RoundId from) {
  while (round > from) {
    const auto held = std::ranges::find(reply.logged(), round, &pb::PromiseReply::Held::round);
    if (held == reply.logged().end()) return false;
    round = held->parent();
  }
  return round == from;
}

}  // namespace

Recovery::Recovery(const CoordinatorConfig& config, const RecordKeeper& keeper, Host& host,
                   const ReplicaRoster& roster)
    : config_(config),
      host_(host),
      roster_(roster),
      testimony_{keeper.record(), keeper.Proved()},
      started_(host.Now()),
      asked_at_(started_ - kRecoveryRetry) {
  promise_.set_generation(record_.generation());
  promise_.set_holder_boot(record_.holder_boot());
  for (const pb::Node& node : std::views::join(config.shards)) Meet(node);
  for (const pb::Node& node : config.spares) Meet(node);
  MeetServersOf(record_.slot_map());
  Tick();
}

void Recovery::Meet(const pb::Node& node) {
  if (!names_.emplace(PeerOfNode(node.name()), node.name()).second) return;
  const pb::Node& known = testimony_.servers[node.name()] = AsConfigured(config_, node);
  if (roster_.FindServer(node.name()) == nullptr) host_.Introduce(known);
}

void Recovery::MeetServersOf(const pb::SlotMap& slot_map) {
  for (const pb::Assignment& entry : slot_map.assignments()) Meet(entry.node());
}

// Without proof, all that have answered may be from before a move that the job then made.
void Recovery::MeetNextServers(const pb::LedgerState& ledger) {
  for (const pb::Layout* next : {&config_.next_layout, &ledger.resharding().layout()}) {
    if (next->number() <= std::max(config_.layout, ledger.abandoned_layout())) continue;
    for (const pb::Layout::Shard& shard : next->shards()) {
      for (const pb::Node& node : shard.replicas()) {
        if (!unused_.contains(node.name())) silent_next_.emplace(node.name(), node);
      }
    }
  }
}

void Recovery::OnNextServer(const pb::Node& server, bool has_served) {
  if (has_served) return void(silent_next_.emplace(server.name(), server));
  unused_.insert(server.name());
  silent_next_.erase(server.name());
}

// Everyone is asked again, since what a replica holds can change.
void Recovery::Tick() {
  if (host_.Now() - asked_at_ < kRecoveryRetry) return;
  asked_at_ = host_.Now();
  ForgetTheUnreachable();
  for (const auto& [name, spare] : roster_.spares()) {
    if (spare.shard && roster_.Reachable(spare)) Meet(spare.node);
  }
  Message request;
  *request.envelope.mutable_promise_request() = promise_;
  for (const auto& [name, node] : testimony_.servers) host_.Send(PeerOfNode(name), request);
  Review();
}

void Recovery::OnReply(Peer from, const pb::PromiseReply& reply) {
  if (reply.asked().generation() != promise_.generation() ||
      reply.asked().holder_boot() != promise_.holder_boot() || !names_.contains(from)) {
    return;
  }
  if (!reply.granted()) {
    refused_by_ = std::max(refused_by_, reply.promised());
    return;
  }
  MeetServersOf(reply.slot_map());
  const std::string& name = names_.at(from);
  const auto before = testimony_.replies.find(name);
  const bool is_first = before == testimony_.replies.end();
  if (!is_first && before->second.applied().version() > reply.applied().version()) Withdraw(name);
  testimony_.replies[name] = reply;
  answered_at_[name] = host_.Now();
  CountFenced();
  if (is_first && shards_fenced_ == roster_.shards() && !base_) Review();
}

void Recovery::Withdraw(const std::string& name) {
  pb::PromiseReply reply = std::move(testimony_.replies.extract(name).mapped());
  pb::PromiseReply& furthest = testimony_.withdrawn[name];
  if (reply.applied().version() > furthest.applied().version()) furthest = std::move(reply);
}

// Otherwise it could wait for ever for an uncommitted round that only a lost replica holds.
void Recovery::ForgetTheUnreachable() {
  std::erase_if(answered_at_, [this](const auto& entry) {
    const auto& [name, when] = entry;
    if (roster_.Reaches(name) || host_.Now() - when < timing::kReplicaSilence) return false;
    Withdraw(name);
    return true;
  });
  shards_fenced_ = 0;
  CountFenced();
}

void Recovery::CountFenced() {
  while (shards_fenced_ < roster_.shards() && Fenced(shards_fenced_)) ++shards_fenced_;
}

bool Recovery::Fenced(uint32_t shard) const {
  const auto answered = [this](const auto& slot) { return ReplyOf(slot) != nullptr; };
  // A move that was closing may have been made and forgotten, with later rounds on its new holders.
  const bool is_closing = IsClosing(record_.slot_map(), shard) && roster_.SlotOnOffer(shard);
  return roster_.Majority(shard, answered) &&
         (!is_closing || roster_.MajorityOnceMoved(shard, answered));
}

RollCall Recovery::CallRoll(const pb::GoOn& consent) const {
  return {config_, roster_, testimony_, consent};
}

// An etcd that rolled back may have forgotten which shard a spare was given.
const pb::PromiseReply* Recovery::ReplyOf(const ReplicaRoster::Slot& slot) const {
  const auto reply = testimony_.replies.find(slot.node.name());
  const bool fits = reply != testimony_.replies.end() &&
                    reply->second.shard() == roster_.Find(slot.peer).value().shard;
  return fits ? &reply->second : nullptr;
}

bool Recovery::SlotHolds(const ReplicaRoster::Slot& slot, RoundId round) const {
  const pb::PromiseReply* reply = ReplyOf(slot);
  return reply != nullptr && Holds(*reply, round);
}

bool Recovery::EveryShardHolds(RoundId round) const {
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    const auto holds = [&](const ReplicaRoster::Slot& slot) { return SlotHolds(slot, round); };
    if (std::ranges::none_of(roster_.slots(shard), holds)) return false;
  }
  return true;
}

bool Recovery::FindSquares(RoundId round, std::optional<pb::Squares>& squares) const {
  std::map<uint32_t, pb::Squares> parts;
  for (const auto& [name, reply] : testimony_.replies) {
    if (reply.applied().round() == round) {
      if (reply.applied().has_squares()) squares = reply.applied().squares();
      return true;
    }
    const auto held = std::ranges::find(reply.logged(), round, &Held::round);
    if (held != reply.logged().end() && held->has_squares()) parts[reply.shard()] = held->squares();
  }
  if (parts.size() < roster_.shards()) return parts.empty();
  squares.emplace();
  for (const auto& [shard, part] : parts) AddPart(*squares, part);
  return true;
}

// A round that was committed is on a majority of every shard, so some answer from each lists it.
Recovery::Held Recovery::ChooseBase(const Tip& committed) const {
  Held base;
  base.set_round(committed.round);
  base.set_version(committed.version);
  for (const ReplicaRoster::Slot& slot : roster_.slots(0)) {
    const pb::PromiseReply* reply = ReplyOf(slot);
    if (reply == nullptr) continue;
    for (const Held& held : reply->logged()) {
      if (!Descends(*reply, held.round(), committed.round)) continue;
      if (held.round() > base.round() && EveryShardHolds(held.round())) base = held;
    }
  }
  return base;
}

// The slots that the record names may not be the job's, so a shard is judged only once they are.
std::string Recovery::Obstacle(const RollCall& roll_call, const pb::GoOn& consent) const {
  const bool is_judged = roll_call.objection().empty();
  if (shards_fenced_ < roster_.shards() && !(is_judged && roll_call.AmendedRecord())) {
    if (is_judged || !roll_call.HasHeardAll())
      return fmt::format("shard {} has no majority that answers", shards_fenced_);
  }
  if (!is_judged) return roll_call.objection();
  for (const auto& [name, node] : silent_next_) {
    if (!roll_call.HasNoProof() || std::ranges::count(consent.without(), name) > 0) continue;
    return fmt::format(
        "the new servers of a reshard to answer, since the job may have moved to them. Start {} on "
        "{}, or see `paceline go-on --help`",
        name, HostOf(node.address()));
  }
  if (ChooseBase(roll_call.committed()).version() < consent.version()) {
    return fmt::format("a replica that holds version {}, which `paceline go-on` named",
                       consent.version());
  }
  return "";
}

pb::Prospect Recovery::ProspectOf(const pb::GoOn& consent) const {
  const RollCall roll_call = CallRoll(consent);
  pb::Prospect prospect;
  prospect.set_waiting_for(Obstacle(roll_call, consent));
  if (prospect.waiting_for().empty()) prospect.set_waiting_for(roll_call.Lack().value_or(""));
  if (!prospect.waiting_for().empty()) {
    // A reshard's new servers cannot be asked, and call only now and then.
    const bool may_yet_call =
        !silent_next_.empty() && host_.Now() - started_ < 2 * timing::kLongestStall;
    prospect.set_hopeless(roll_call.HasHeardAll() && roster_.HasMetAll() && !may_yet_call);
    return prospect;
  }
  const Tip& committed = roll_call.committed();
  const std::optional<pb::CommitRecord> amended = roll_call.AmendedRecord();
  const bool knows_slots = !amended || amended->slot_map().stamp() == record_.slot_map().stamp();
  prospect.set_version(knows_slots ? ChooseBase(committed).version() : committed.version);
  for (std::string& rival : roll_call.Rivals()) prospect.add_given_up(std::move(rival));
  return prospect;
}

void Recovery::Review() {
  const RollCall roll_call = CallRoll(consent_);
  waiting_for_ = Obstacle(roll_call, consent_);
  awaited_ = roll_call.silent().empty() ? 0 : PeerOfNode(*roll_call.silent().begin());
  if (!waiting_for_.empty()) return base_.reset();
  waiting_for_ = roll_call.Lack().value_or("a replica to send the ledger");
  amended_record_ = roll_call.AmendedRecord();
  if (!amended_record_) AskForLedger(ChooseBase(roll_call.committed()).round());
}

void Recovery::AskForLedger(RoundId base) {
  const Time now = host_.Now();
  if (std::exchange(base_, base) != base) {
    base_since_ = now;
  } else if (now - ledger_asked_at_ < std::min((now - base_since_) / 2, kSlowestLedgerRetry)) {
    return;
  }
  if (base_ == 0) return OnLedger({});
  std::vector<Peer> holders;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    for (const ReplicaRoster::Slot& slot : roster_.slots(shard)) {
      if (SlotHolds(slot, *base_) && roster_.Reachable(slot)) holders.push_back(slot.peer);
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
  if (!base_ || ledger.round() != *base_) return;
  MeetNextServers(ledger);
  const RollCall roll_call = CallRoll(consent_);
  if (!Obstacle(roll_call, consent_).empty() || roll_call.AmendedRecord()) return;
  const Tip& committed = roll_call.committed();
  if (ChooseBase(committed).round() != *base_) return;
  if (ledger.slot_map().stamp() > record_.slot_map().stamp()) {
    *amended_record_.emplace(record_).mutable_slot_map() = ledger.slot_map();
    return;
  }
  // Without them no replica could apply that round, and so none could catch up and vote.
  std::optional<pb::Squares> squares;
  if (!FindSquares(committed.round, squares)) return;
  result_ = {std::move(ledger), committed.version, committed.round};
  result_->committed_squares = std::move(squares);
  result_->given_up = roll_call.GivenUp();
  if (roll_call.IsSeamless()) result_->era = record_.provenance().era();
  if (result_->era == 0) result_->era = EraOf(promise_.generation(), promise_.holder_boot());
  if (roll_call.HasNoProof()) result_->unproved_era = result_->era;
}

void Recovery::ExplainDelay(Peer client) {
  if (host_.Now() - started_ < kNoticeableRecovery) return;
  Message message;
  message.envelope.mutable_view()->set_generation(promise_.generation());
  message.envelope.mutable_view()->set_waiting_for(WaitingFor());
  host_.Send(client, std::move(message));
}

}  // namespace paceline
