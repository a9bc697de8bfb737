#include "core/protocol/coordinator/client_roster.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/protocol/ledger/meetings.h"
#include "core/protocol/ledger/settings.h"
#include "core/protocol/ledger/weighing.h"
#include "core/protocol/timing/views.h"
#include "core/protocol/timing/workers.h"
#include "core/protocol/wire/fleet_size.h"

namespace paceline {
namespace {

// Whether the step may not be summed with its worker's next. A job's only worker trains as in
// lockstep.
bool GoesAlone(const pb::Step& step, const Ledger& ledger) {
  const pb::LedgerState& state = ledger.state();
  if (ledger.live().size() > 1 || WeightOf(step, state.shards()) == 0) return false;
  bool learns = false;
  ForEachPushedTable(state, step, [&](uint32_t, const pb::TableRecord& table) {
    learns = learns || Learns(table.spec().optimizer());
  });
  return learns;
}

}  // namespace

ClientRoster::ClientRoster(Host& host, const Ledger& ledger, Hearing& hearing)
    : host_(host), ledger_(ledger), hearing_(hearing) {
  hearing_.ExcuseFor(ForFleet(timing::kWorkerTakeoverGrace, ledger.live().size()));
}

ClientRoster::~ClientRoster() {
  hearing_.carried().clear();
  for (const auto& client : clients_) {
    if (client->beat.has_worker())
      hearing_.carried()[client->peer] = (hearing_.now() - client->heard_at).attended;
  }
}

Client* ClientRoster::OnBeat(Sender from, pb::ClientBeat beat, Peer via) {
  // It has seen a later generation's rounds, so this ledger cannot judge it.
  if (beat.seen_version() > ledger_.version()) return nullptr;
  Check(from.peer, beat);
  for (auto* shards : {beat.mutable_silent_shards(), beat.mutable_unread_shards()}) {
    const auto unknown = [&](uint32_t shard) { return shard >= ledger_.state().shards(); };
    shards->erase(std::remove_if(shards->begin(), shards->end(), unknown), shards->end());
  }
  Client& client = FindOrAdd(from.peer);
  if (via == 0) client.heard_directly = host_.Now();
  if (client.via == 0) client.unrelayed = host_.Now();
  if (via != 0 || !beat.hears_no_coordinator()) client.via = via;
  if (beat.sequence() <= client.beat.sequence()) return nullptr;
  if (client.beat.sequence() == 0 || !IsPresent(client)) client.met_at = ledger_.version();
  client.role = from.role;
  if (beat.worker().pass() != client.beat.worker().pass()) client.in_pass_since = host_.Now();
  // One that has moved a seat is there, whatever was thought of it.
  if (beat.worker().attendance().sequence() != client.beat.worker().attendance().sequence()) {
    client.presence.reset();
  }
  client.beat = std::move(beat);
  client.heard = host_.Now();
  client.heard_at = hearing_.now();
  client.seen_sending.reset();
  client.hung_up = client.quit = false;
  Recount(client);
  return &client;
}

void ClientRoster::Check(Peer from, const pb::ClientBeat& beat) const {
  const pb::WorkerBeat& worker = beat.worker();
  if (!IsSession(from)) throw InvalidArgument("a node cannot be a client");
  if (const Client* client = Find(from); client != nullptr && client->refused) {
    throw InvalidArgument("it keeps naming a step or an upload that it has not staged");
  }
  if (beat.has_worker() && (worker.name().empty() || worker.name().size() > kMaxNameBytes)) {
    throw InvalidArgument(fmt::format("a worker needs a name of 1 to {} bytes", kMaxNameBytes));
  }
  const auto& seats = worker.attendance().seats();
  const auto is_long = [](const pb::Seat& seat) { return seat.barrier().size() > kMaxNameBytes; };
  if (seats.size() > kMostSeats || std::ranges::any_of(seats, is_long)) {
    throw InvalidArgument("a worker names too many barriers, or one with too long a name");
  }
  for (const float number : {worker.step_seconds(), worker.cycle_seconds(), worker.usual_seconds(),
                             beat.memory().share(), beat.memory().granted_share()}) {
    if (!std::isfinite(number)) throw InvalidArgument("a step's time or size is not finite");
  }
  for (const pb::Command& command : beat.commands()) {
    if (command.session() != from) throw InvalidArgument("a command names another session");
  }
  const pb::WorkerRecord* record = ledger_.FindLive(worker.member());
  if (record == nullptr) return;
  if (record->session() != from) throw InvalidArgument("a worker claims another's place");
  const pb::Step* previous = nullptr;
  for (const pb::Step& step : worker.ready()) {
    std::string error = step.clock() < record->next_clock() ? "" : ledger_.StepError(step);
    if (step.member() != worker.member() || (previous && previous->next_clock() != step.clock())) {
      error = "it does not follow the one before";
    }
    if (!error.empty()) {
      throw InvalidArgument(
          fmt::format("{}'s step at clock {} is refused: {}", worker.name(), step.clock(), error));
    }
    previous = &step;
  }
}

void ClientRoster::OnSeenSending(Peer peer) {
  if (Client* client = Find(peer)) client->seen_sending = host_.Now();
}

void ClientRoster::OnDisconnect(Peer peer) {
  Client* client = Find(peer);
  if (client == nullptr) return;
  client->hung_up = true;
  client->quit = client->quit || host_.Now() - client->heard < NoticeableSilence();
  Recount(*client);
  if (IsAwaited(*client) || client->refused) return;
  // One that was cut off may still count as connected.
  if (client->beat.has_worker() && !client->quit) return;
  if (client->beat.sequence() == 0 || client->beat.worker().has_join_replacing()) return;
  Erase(*client);
}

Duration ClientRoster::NoticeableSilence() const {
  return ForFleet(kCoordinatorSilenceForClient, ledger_.live().size());
}

Duration ClientRoster::Silence(const Client& client) const {
  Hearing::Span span = hearing_.now() - client.heard_at;
  span.listened = std::min(span.listened, hearing_.heard_until() - client.heard);
  return span.Counted(ledger_.live().size());
}

// If several workers have fallen silent and not one is heard, the way to them has more likely
// failed than they all have. Nobody is there to gain by their deaths either.
void ClientRoster::ExcuseCommonSilence() {
  hearing_.set_workers_cut_off(false);
  const Time lately = host_.Now() - NoticeableSilence();
  Time last_heard;
  size_t silent_members = 0;
  for (const auto& client : clients_) {
    if (!client->beat.has_worker() || client->beat.sequence() == 0) continue;
    if (client->heard > lately) return;
    last_heard = std::max(last_heard, client->heard);
    if (!client->quit && IsMember(*client)) ++silent_members;
  }
  const Duration longest = FromSeconds(ledger_.state().settings().start_timeout());
  const bool is_common = silent_members > 1 && host_.Now() - last_heard < longest;
  if (is_common) hearing_.ExcuseSince(last_heard);
  const bool none_has_come = last_heard == Time() && ledger_.live().size() > 1;
  hearing_.set_workers_cut_off(is_common || none_has_come);
}

void ClientRoster::DropSilent() {
  // Backwards, since Erase moves the last into the gap.
  for (size_t position = clients_.size(); position-- > 0;) {
    Client& client = *clients_[position];
    if (Silence(client) >= timing::kClientForgottenAfter && !IsAwaited(client)) Erase(client);
  }
}

void ClientRoster::Refuse(uint64_t source) {
  const pb::WorkerRecord* worker = IsSession(source) ? nullptr : ledger_.FindLive(source);
  Client* client = Find(worker != nullptr ? worker->session() : source);
  if (client == nullptr || std::exchange(client->refused, true)) return;
  host_.Log(fmt::format("session {:x} is refused: it keeps naming a slice that it has not staged",
                        client->peer));
  client->beat.clear_commands();
  if (client->beat.has_worker()) client->beat.mutable_worker()->clear_ready();
  Recount(*client);
}

const pb::WorkerRecord* ClientRoster::RecordOf(const Client& client) const {
  const pb::WorkerRecord* record = ledger_.FindWorker(client.beat.worker().name());
  return record != nullptr && record->session() == client.peer ? record : nullptr;
}

bool ClientRoster::IsMember(const Client& client) const {
  const pb::WorkerRecord* record = RecordOf(client);
  return record != nullptr && HasPlace(*record);
}

bool ClientRoster::IsAwaited(const Client& client) const {
  const pb::WorkerRecord* record = RecordOf(client);
  return record != nullptr && (HasPlace(*record) || IsSeated(*record));
}

bool ClientRoster::IsPresent(const Client& client) const {
  return !client.hung_up && host_.Now() - client.heard < timing::kClientAbsentAfter;
}

std::optional<pb::Departure> ClientRoster::DepartureOf(const Client& client,
                                                       MemberId member) const {
  const pb::WorkerBeat& worker = client.beat.worker();
  const bool dies = !client.verdict.death.empty() && client.judged_as == member;
  const bool leaves = worker.member() == member && worker.leaving();
  const bool parks = worker.member() == member && worker.parking();
  if (!dies && !leaves && !parks) return std::nullopt;
  const pb::WorkerRecord* live = ledger_.FindLive(member);
  const pb::WorkerRecord* record = live != nullptr ? live : ledger_.FindParked(member);
  if (record == nullptr) record = ledger_.FindAwaited(member);
  if (record == nullptr || record->session() != client.peer) return std::nullopt;
  pb::Departure departure;
  departure.set_member(member);
  if (leaves) {
    departure.set_crowded_table(worker.crowded_table());
    departure.set_refused(worker.refused());
    return departure;
  }
  if (dies) {
    departure.set_death(client.verdict.death);
    departure.set_slow_items(client.verdict.slow_items);
    if (client.verdict.slow_items > 0) departure.set_lost_retries(client.verdict.retry);
    return departure;
  }
  departure.set_parks(true);
  return live != nullptr ? std::optional(departure) : std::nullopt;
}

const Client* ClientRoster::Find(Peer peer) const {
  const auto found = positions_.find(peer);
  return found == positions_.end() ? nullptr : clients_[found->second].get();
}

Client* ClientRoster::Find(Peer peer) {
  return const_cast<Client*>(std::as_const(*this).Find(peer));
}

Client& ClientRoster::FindOrAdd(Peer peer) {
  const auto [found, is_new] = positions_.try_emplace(peer, clients_.size());
  if (is_new) clients_.push_back(std::make_unique<Client>(Client{.peer = peer}));
  return *clients_[found->second];
}

void ClientRoster::Erase(Client& client) {
  Retally(client, {});
  const Peer peer = client.peer;
  const size_t position = positions_.at(peer);
  positions_.at(clients_.back()->peer) = position;
  positions_.erase(peer);
  std::swap(clients_[position], clients_.back());
  clients_.pop_back();
}

Client& ClientRoster::Of(const pb::WorkerRecord& worker) {
  if (Client* known = Find(worker.session())) return *known;
  Client& client = FindOrAdd(worker.session());
  client.heard = host_.Now();
  client.heard_at = hearing_.now();
  if (const auto silence = hearing_.carried().extract(client.peer))
    client.heard_at.attended -= silence.mapped();
  client.beat.mutable_worker()->set_name(worker.name());
  return client;
}

const pb::WorkerRecord* ClientRoster::WorkerOf(const Client& client) const {
  const pb::WorkerRecord* worker = ledger_.FindLive(client.beat.worker().member());
  return worker != nullptr && worker->session() == client.peer ? worker : nullptr;
}

ClientRoster::Steps ClientRoster::OfferedSteps(const Client& client) const {
  const auto& ready = client.beat.worker().ready();
  if (ready.empty() || client.beat.placement_epoch() < receipts_epoch_) return {};
  const pb::WorkerRecord* worker = WorkerOf(client);
  if (worker == nullptr) return {};
  const Steps steps(ready.data(), ready.size());
  const Steps unsaved(std::ranges::find(steps, worker->next_clock(), &pb::Step::clock),
                      steps.end());
  return unsaved.size() > 1 && GoesAlone(*unsaved.front(), ledger_) ? unsaved.first(1) : unsaved;
}

ClientRoster::Steps ClientRoster::ReadySteps(const Client& client) const {
  const Steps steps = OfferedSteps(client);
  if (!client.held_from) return steps;
  return {steps.begin(), std::ranges::lower_bound(steps, *client.held_from, {}, &pb::Step::clock)};
}

bool ClientRoster::WaitsAtGate(const Client& client) const {
  const pb::WorkerBeat& worker = client.beat.worker();
  return worker.wait() == pb::WorkerBeat::GATE &&
         worker.wanted_clock() > ledger_.state().horizon() && WorkerOf(client) != nullptr;
}

bool ClientRoster::HasYetToSee(Peer peer, Version version) const {
  const Client* client = Find(peer);
  return client != nullptr && IsPresent(*client) && client->beat.seen_version() < version;
}

std::optional<pb::Join> ClientRoster::JoinOf(const Client& client) const {
  // Its connect() may have timed out. If not, its next beat asks again.
  if (client.hung_up) return std::nullopt;
  // One that is closing must join before it can leave.
  if (client.kept_out && !client.beat.worker().leaving()) return std::nullopt;
  if (AwaitsGoneTrainers(client)) return std::nullopt;
  return screen_.JoinOf(client.peer, client.beat);
}

bool ClientRoster::AwaitsGoneTrainers(const Client& client) const {
  const pb::WorkerBeat& worker = client.beat.worker();
  if (!worker.has_join_replacing() || worker.leaving() || client.hung_up || ledger_.InLockstep())
    return false;
  const pb::WorkerRecord* own = ledger_.FindWorker(worker.name());
  if (own != nullptr && (own->session() == client.peer || HasPlace(*own))) return false;
  bool has_trainers = false;
  for (const auto members : {ledger_.live(), ledger_.parked()}) {
    for (const Ledger::Member member : members) {
      const pb::WorkerRecord& record = ledger_.record(member);
      if (record.part().only_watches()) continue;
      const Client* its = Find(record.session());
      if (its != nullptr && its->beat.sequence() > 0 && !its->hung_up) return false;
      has_trainers = true;
    }
  }
  return has_trainers;
}

std::optional<pb::Arrival> ClientRoster::ArrivalOf(const Client& client) const {
  const pb::Attendance& asked = client.beat.worker().attendance();
  if (asked.sequence() == 0 && !client.presence) return std::nullopt;
  const pb::WorkerRecord* record = RecordOf(client);
  if (record == nullptr) return std::nullopt;
  const pb::Attendance& recorded = record->attendance();
  const bool has_moved = asked.sequence() > recorded.sequence();
  pb::Attendance::Presence presence = client.presence.value_or(recorded.presence());
  // It may have rejoined since the verdict.
  if ((has_moved && !client.presence) || !HasGone(*record)) presence = pb::Attendance::PRESENT;
  if (!has_moved && presence == recorded.presence()) return std::nullopt;
  pb::Arrival arrival;
  arrival.set_worker(record->name());
  arrival.set_session(client.peer);
  *arrival.mutable_attendance() = has_moved ? asked : recorded;
  arrival.mutable_attendance()->set_presence(presence);
  return arrival;
}

// A beat can wait in a paused standby's socket for any time. A client that is still there catches
// up with its next view, so only one that has given up is kept from undoing what came after it.
bool ClientRoster::MayBeLate(const Client& client) const {
  return client.beat.seen_version() < std::max(client.met_at, ledger_.state().reshaped_at());
}

bool ClientRoster::NeedsRound(const Client& client, const pb::Command& command) const {
  if (MayBeLate(client)) return false;
  if (command.has_upload() && client.beat.placement_epoch() < receipts_epoch_) return false;
  return screen_.NeedsRound(client.role, command);
}

void ClientRoster::RequireReceiptsFrom(Stamp epoch) {
  if (std::exchange(receipts_epoch_, epoch) == epoch) return;
  for (const auto& client : clients_) client->named_below = 0;
  Recount();
}

void ClientRoster::Recount() {
  for (const auto& client : clients_) Recount(*client);
}

void ClientRoster::Recount(Client& client) {
  // A verdict is on one incarnation, and must not outlive it.
  if (!client.verdict.death.empty() && !DepartureOf(client, client.judged_as))
    client.verdict.death.clear();
  for (const auto& [peer, held_from] : groups_.Update(client.peer, OfferedSteps(client))) {
    Client& linked = *clients_[positions_.at(peer)];
    if (std::exchange(linked.held_from, held_from) == held_from) continue;
    linked.held_since = host_.Now();
    TakeStock(linked);
  }
  TakeStock(client);
}

void ClientRoster::TakeStock(Client& client) {
  const pb::WorkerBeat& worker = client.beat.worker();
  const Steps ready = ReadySteps(client);
  if (client.tally.ready_steps > 0) client.had_ready_step = host_.Now();
  client.ready_below = ready.empty() ? 0 : ready.back()->next_clock();
  const auto steps = static_cast<int>(ready.size());
  const pb::WorkerRecord* record = WorkerOf(client);
  const pb::LedgerState& state = ledger_.state();
  const auto needs_round = [&](const pb::Command& command) { return NeedsRound(client, command); };
  const bool is_urgent = !client.verdict.death.empty() || DepartureOf(client, worker.member()) ||
                         JoinOf(client) || ArrivalOf(client) ||
                         std::ranges::any_of(client.beat.commands(), [&](const auto& command) {
                           return !command.pin().follower() && needs_round(command);
                         });
  const bool other_business = is_urgent || std::ranges::any_of(client.beat.commands(), needs_round);
  // While its later steps still upload, a commit would not speed it up, and costs the links a
  // delta.
  const bool awaits_commit =
      worker.wait() == pb::WorkerBeat::COMMIT && !worker.staging() && !client.AwaitsWave();
  const Client::Tally tally = {
      .ready_workers = steps > 0 ? 1 : 0,
      .ready_steps = steps,
      .holding_minimum = record && steps == 0 && record->next_clock() == state.minimum() ? 1 : 0,
      .at_horizon = record && worker.wanted_clock() >= state.horizon() ? 1 : 0,
      .at_gate = WaitsAtGate(client) ? 1 : 0,
      .awaiting_commit = steps > 0 && awaits_commit ? 1 : 0,
      .awaiting_memory = client.beat.memory().item() != 0 ? 1 : 0,
      .transferring = record && client.beat.transferring() ? 1 : 0,
      .staging = record && worker.staging() ? 1 : 0,
      .held = record && client.wave.held ? 1 : 0,
      .needs_gate = WaitsAtGate(client) && !client.AwaitsWave() ? 1 : 0,
      .other_business = other_business ? 1 : 0,
      .following = other_business && !is_urgent ? 1 : 0};
  Retally(client, tally);
}

void ClientRoster::Retally(Client& client, Client::Tally tally) {
  tally_.ready_workers += tally.ready_workers - client.tally.ready_workers;
  tally_.ready_steps += tally.ready_steps - client.tally.ready_steps;
  tally_.holding_minimum += tally.holding_minimum - client.tally.holding_minimum;
  tally_.at_horizon += tally.at_horizon - client.tally.at_horizon;
  tally_.at_gate += tally.at_gate - client.tally.at_gate;
  tally_.awaiting_commit += tally.awaiting_commit - client.tally.awaiting_commit;
  tally_.awaiting_memory += tally.awaiting_memory - client.tally.awaiting_memory;
  tally_.transferring += tally.transferring - client.tally.transferring;
  tally_.staging += tally.staging - client.tally.staging;
  tally_.held += tally.held - client.tally.held;
  tally_.needs_gate += tally.needs_gate - client.tally.needs_gate;
  tally_.other_business += tally.other_business - client.tally.other_business;
  tally_.following += tally.following - client.tally.following;
  client.tally = tally;
}

}  // namespace paceline
