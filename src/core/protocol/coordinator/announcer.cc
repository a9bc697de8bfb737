#include "core/protocol/coordinator/announcer.h"

#include <algorithm>

#include "core/protocol/coordinator/stray_workers.h"
#include "core/protocol/coordinator/views.h"
#include "core/protocol/timing/views.h"
#include "core/protocol/wire/fleet_size.h"

namespace paceline {

Announcer::Announcer(Host& host, RecordKeeper& keeper, ShardDirector& director, const Ledger& tip,
                     ClientRoster& clients, const WorkerWatch& watch, const Quorum& quorum)
    : host_(host),
      keeper_(keeper),
      director_(director),
      tip_(tip),
      clients_(clients),
      watch_(watch),
      quorum_(quorum),
      generation_(keeper.generation()) {}

void Announcer::OnBeat(Client& client) {
  const bool behind = client.beat.placement_epoch() < director_.placement().epoch() ||
                      (has_acknowledged_ && client.beat.seen_version() == 0) ||
                      (!client.beat.commands().empty() && clients_.MayBeLate(client)) ||
                      JoinsTooLate(client);
  const bool to_park = client.asked_to_park && !client.beat.worker().parking();
  if (!OutcomesFor(client).empty() || behind || to_park || client.HasYetToHearOfRelease() ||
      host_.Now() - client.viewed > ForFleet(kLongestWithoutView, tip_.live().size())) {
    SendView(client);
  }
}

// The ledger has forgotten names since the worker's last view, so it must look its own up.
bool Announcer::JoinsTooLate(const Client& client) const {
  const pb::WorkerBeat& worker = client.beat.worker();
  return worker.has_join_replacing() && tip_.FindWorker(worker.name()) == nullptr &&
         client.beat.seen_version() < tip_.ForgottenSince(worker.name());
}

std::vector<pb::Outcome> Announcer::OutcomesFor(Client& client) {
  std::vector<pb::Outcome> outcomes;
  if (!has_acknowledged_) return outcomes;
  const auto answer = [&](const pb::Command& command, pb::Outcome outcome) {
    outcome.set_sequence(command.sequence());
    outcome.set_version(tip_.version());
    outcomes.push_back(std::move(outcome));
  };
  std::map<uint64_t, Client::Barrier> barriers;
  std::optional<Client::Barrier> fresh;  // Serves all that are new in this beat.
  for (const pb::Command& command : client.beat.commands()) {
    if (command.has_barrier()) {
      // A deposed coordinator's view would miss what its successor has acknowledged.
      Client::Barrier& barrier = barriers[command.sequence()] = client.barriers[command.sequence()];
      if (barrier.record_ticket == 0) {
        if (!fresh) {
          fresh = {keeper_.RequestConfirmation(), director_.RequestConfirmation(), host_.Now()};
          unconfirmed_.emplace_back(client.peer, *fresh);
        }
        barrier = *fresh;
      }
      if (!IsConfirmed(barrier)) continue;
      const std::optional<bool> found =
          watch_.companies().Seek(command.barrier(), barrier.asked_at);
      if (found.has_value() &&
          !clients_.HasYetToSee(command.barrier().witness(), command.seen_version())) {
        answer(command, {});
        outcomes.back().set_sought_is_connected(*found);
      }
    } else if (const auto* outcome = tip_.FindOutcome(client.peer, command.sequence())) {
      outcomes.push_back(*outcome);
    } else if (auto given = clients_.screen().AnswerWithoutRound(client.role, command)) {
      answer(command, *std::move(given));
    }
  }
  client.barriers = std::move(barriers);
  return outcomes;
}

void Announcer::SendView(Client& client) {
  if (client.beat.sequence() == 0) return;
  client.viewed = host_.Now();
  Message message;
  pb::View& view = *message.envelope.mutable_view();
  view.set_generation(generation_);
  view.set_waiting_for(waiting_for_);
  if (client.tally.awaiting_memory > 0) view.set_granted_item(client.granted_item);
  watch_.FillView(client, view);
  if (client.beat.has_worker()) quorum_.FillView(client, *view.mutable_fleet());
  if (client.held_from) {
    view.mutable_hold()->set_clock(*client.held_from);
    view.mutable_hold()->set_seconds(
        static_cast<float>(ToSeconds(host_.Now() - client.held_since)));
  }
  if (has_acknowledged_) FillLedgerView(tip_, client.beat, *view.mutable_ledger());
  client.viewed_horizon = view.ledger().horizon();
  client.viewed_median = view.ledger().median();
  client.viewed_upper_median = view.ledger().upper_median();
  for (pb::Outcome& outcome : OutcomesFor(client)) *view.add_outcomes() = std::move(outcome);
  if (client.beat.placement_epoch() < director_.placement().epoch()) {
    message.payload = {director_.placement().After(client.beat.placement_epoch())};
  }
  view.set_after_beat(client.beat.sequence());
  view.set_unconfirmed(keeper_.Silence() > timing::kRecordSilence);
  if (client.via != 0) host_.Send(client.via, WrapForRelay({client.peer}, message));
  if (!client.heard_directly) return;
  view.set_heard_millis_ago((host_.Now() - *client.heard_directly) / 1ms);
  host_.Send(client.peer, std::move(message));
}

void Announcer::SendViewsToAll() {
  for (const auto& client : clients_.all()) {
    if (clients_.IsPresent(*client)) SendView(*client);
  }
}

void Announcer::Acknowledge(const pb::Manifest& manifest) {
  has_acknowledged_ = true;
  std::string news = NewsForAll(tip_);
  if (std::exchange(announced_news_, news) != news) return SendViewsToAll();
  std::vector<MemberId> members;
  for (const pb::Step& step : manifest.steps()) members.push_back(step.member());
  for (const pb::Departure& departure : manifest.departures())
    members.push_back(departure.member());
  for (const pb::Join& join : manifest.joins()) members.push_back(join.replaces());
  std::ranges::sort(members);
  for (const auto& entry : clients_.all()) {
    Client& client = *entry;
    const pb::WorkerBeat& worker = client.beat.worker();
    const bool joining = worker.has_join_replacing() && !manifest.joins().empty();
    const bool asking = !client.beat.commands().empty() && !manifest.commands().empty();
    const bool unseated = !manifest.arrivals().empty() && worker.attendance().sequence() > 0 &&
                          worker.attendance().seats().empty();
    const bool in_round =
        worker.member() != 0 && std::ranges::binary_search(members, worker.member());
    const bool concerned = joining || asking || unseated || in_round ||
                           client.HasYetToHearOfRelease() || ClocksConcern(client, tip_) ||
                           SeatsConcern(client, tip_);
    if (concerned && clients_.IsPresent(client)) SendView(client);
  }
}

bool Announcer::IsConfirmed(const Client::Barrier& barrier) const {
  return keeper_.Confirmed(barrier.record_ticket) && director_.Confirmed(barrier.replicas_ticket);
}

void Announcer::AnswerBarriers() {
  for (; !unconfirmed_.empty() && IsConfirmed(unconfirmed_.front().second);
       unconfirmed_.pop_front()) {
    at_barriers_.insert(unconfirmed_.front().first);
  }
  for (const Peer peer : std::exchange(at_barriers_, {})) {
    Client* client = clients_.Find(peer);
    if (client == nullptr || client->barriers.empty()) continue;
    const auto is_confirmed = [&](const auto& barrier) { return IsConfirmed(barrier.second); };
    if (!OutcomesFor(*client).empty()) {
      SendView(*client);
    } else if (std::ranges::any_of(client->barriers, is_confirmed)) {
      at_barriers_.insert(peer);
    }
  }
}

}  // namespace paceline
