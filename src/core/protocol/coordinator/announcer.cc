#include "core/protocol/coordinator/announcer.h"

#include <algorithm>
#include <ranges>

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
                      client.beat.seen_version() < client.bundled_version ||
                      (has_acknowledged_ && client.beat.seen_version() == 0) ||
                      (!client.beat.commands().empty() && clients_.MayBeLate(client)) ||
                      JoinsTooLate(client);
  const bool to_park = client.verdict.parks && !client.beat.worker().parking();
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

Message Announcer::MakeView(Client& client) {
  client.viewed = host_.Now();
  client.bundled_version = 0;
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
  if (has_acknowledged_ && has_no_room_) view.mutable_ledger()->set_has_no_room(true);
  client.viewed_horizon = view.ledger().horizon();
  client.viewed_median = view.ledger().median();
  client.viewed_upper_median = view.ledger().upper_median();
  for (pb::Outcome& outcome : OutcomesFor(client)) *view.add_outcomes() = std::move(outcome);
  if (client.beat.placement_epoch() < director_.placement().epoch()) {
    message.payload = {director_.placement().After(client.beat.placement_epoch())};
  }
  view.set_after_beat(client.beat.sequence());
  view.set_unconfirmed(keeper_.Silence() > timing::kRecordSilence);
  if (client.heard_directly)
    view.set_heard_millis_ago((host_.Now() - *client.heard_directly) / 1ms);
  return message;
}

void Announcer::SendView(Client& client) {
  if (client.beat.sequence() == 0) return;
  Message message = MakeView(client);
  if (client.via != 0) host_.Send(client.via, WrapForRelay({client.peer}, message));
  if (client.heard_directly) host_.Send(client.peer, std::move(message));
}

// 0 if the view must go straight to the client.
Peer Announcer::CarrierFor(const Client& client) const {
  const auto is_in_touch = [&](const Client* it) {
    return it != nullptr && it->via == 0 && !it->hung_up &&
           it->heard_directly > host_.Now() - ForFleet(kLongestWithoutView, tip_.live().size());
  };
  const Peer aggregator = client.beat.aggregator();
  const bool lacks_placement = client.beat.placement_epoch() < director_.placement().epoch();
  return !lacks_placement && is_in_touch(&client) && is_in_touch(clients_.Find(aggregator))
             ? aggregator
             : 0;
}

// A packet costs the coordinator's machine several times what a view does, so a host gets one. If
// it is lost, each worker's next beat shows that. See journal/one-release-a-host.md.
void Announcer::SendViewsTo(const std::function<bool(const Client&)>& is_concerned) {
  std::map<Peer, std::vector<Client*>> hosts;
  for (const auto& client : clients_.all()) {
    if (clients_.IsPresent(*client) && is_concerned(*client))
      hosts[CarrierFor(*client)].push_back(client.get());
  }
  // Hosts come before those that have no aggregator, since each of their packets frees more.
  for (const auto& [aggregator, workers] : std::views::reverse(hosts)) {
    if (aggregator == 0 || workers.size() == 1) {
      for (Client* client : workers) SendView(*client);
      continue;
    }
    Message message;
    for (Client* worker : workers) {
      pb::Bundle::Item& item = *message.envelope.mutable_bundle()->add_items();
      item.set_worker(worker->peer);
      *item.mutable_envelope() = MakeView(*worker).envelope;
      worker->bundled_version = item.envelope().view().ledger().version();
    }
    host_.Send(aggregator, std::move(message));
  }
}

void Announcer::SendViewsToAll() {
  SendViewsTo([](const Client&) { return true; });
}

// Each script of the adapter has an observer too.
void Announcer::AnnounceWave() {
  SendViewsTo([](const Client& client) { return client.beat.has_worker(); });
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
  SendViewsTo([&](const Client& client) {
    const pb::WorkerBeat& worker = client.beat.worker();
    const bool joining = worker.has_join_replacing() && !manifest.joins().empty();
    const bool asking = !client.beat.commands().empty() && !manifest.commands().empty();
    const bool unseated = !manifest.arrivals().empty() && worker.attendance().sequence() > 0 &&
                          worker.attendance().seats().empty();
    const bool in_round =
        worker.member() != 0 && std::ranges::binary_search(members, worker.member());
    return joining || asking || unseated || in_round || client.HasYetToHearOfRelease() ||
           ClocksConcern(client, tip_) || SeatsConcern(client, tip_);
  });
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
