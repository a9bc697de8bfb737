#include "core/protocol/coordinator/usher.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "core/protocol/ledger/meetings.h"

namespace paceline {
namespace {

// A death may come of a moment's silence. So it makes no hang of what would otherwise have parked
// the worker, and kept its seats.
bool MayHangIn(pb::WorkerBeat::Activity activity, bool in_lockstep) {
  return activity == pb::WorkerBeat::IN_STEP ||
         (activity == pb::WorkerBeat::BETWEEN_STEPS && in_lockstep);
}

}  // namespace

void Usher::Review() {
  std::vector<std::pair<const pb::WorkerRecord*, Client*>> seated;
  absl::flat_hash_map<Peer, Death> deaths;
  absl::flat_hash_map<Peer, Stay> stays;
  for (const pb::WorkerRecord& record : ledger_.state().workers()) {
    if (record.attendance().seats().empty()) continue;
    // The silence of one that has yet to find this coordinator counts from now.
    Client* client = IsSeated(record) ? &clients_.Of(record) : clients_.Find(record.session());
    if (client == nullptr) continue;
    seated.emplace_back(&record, client);
    if (std::ranges::any_of(record.attendance().seats(), IsStaying)) {
      const Stay now{record.attendance().sequence(), clients_.hearing().now().listened};
      const Stay known = stays_[client->peer];
      stays[client->peer] = known.sequence == now.sequence ? known : now;
    }
    if (WasDeclaredDead(record) && client->beat.sequence() > 0)
      deaths[client->peer] = FollowDeath(*client);
  }
  deaths_ = std::move(deaths);
  was_in_lockstep_ = ledger_.InLockstep();
  stays_ = std::move(stays);
  for (const auto& [record, client] : seated) {
    const pb::Attendance::Presence verdict = Judge(*record, *client);
    if (std::exchange(client->presence, verdict) != verdict) clients_.Recount(*client);
  }
}

Usher::Death Usher::FollowDeath(const Client& client) const {
  const pb::WorkerBeat& beat = client.beat.worker();
  const Client::Task task{beat.totals().steps(), beat.activity()};
  const auto known = deaths_.find(client.peer);
  Death death = known == deaths_.end() ? Death{clients_.hearing().now().listened, task,
                                               was_in_lockstep_ || ledger_.InLockstep()}
                                       : known->second;
  death.went_on = death.went_on || beat.went_on() || task != death.task;
  return death;
}

pb::Attendance::Presence Usher::Judge(const pb::WorkerRecord& record, const Client& client) const {
  // A worker that was declared dead may only be slow, and a reset connection may be made again.
  const Duration patience = FromSeconds(ledger_.state().settings().idle_timeout());
  const auto death = deaths_.find(client.peer);
  const bool may_hang =
      record.attendance().evicted_as() == record.member() ||
      (death != deaths_.end() && MayHangIn(death->second.task.second, death->second.in_lockstep));
  const bool hangs = may_hang && death != deaths_.end() && !death->second.went_on &&
                     std::ranges::none_of(record.attendance().seats(), IsStaying) &&
                     clients_.hearing().now().listened - death->second.at > patience;
  const Duration silence = clients_.Silence(client);
  const bool has_died = HasDied(ledger_.state().settings(), client.quit, silence);
  const bool is_given_up =
      silence >= patience || (has_died && SitsOnlyInAdapter(client.beat.worker()));
  if (hangs || (HasGone(record) && is_given_up)) {
    return pb::Attendance::GONE;
  }
  const bool cannot_answer = client.kept_out && record.state() != pb::WorkerRecord::LIVE &&
                             HasSeatThatIs(pb::Seat::CALLED, record.attendance());
  return cannot_answer ? pb::Attendance::KEPT_OUT : pb::Attendance::PRESENT;
}

void Usher::FillView(const Client& client, pb::View::Fleet& fleet) const {
  const pb::WorkerBeat& beat = client.beat.worker();
  if (beat.attendance().seats().empty()) return;
  const auto death = deaths_.find(client.peer);
  fleet.set_went_on(death != deaths_.end() && death->second.went_on);
  const pb::WorkerRecord* record = ledger_.FindWorker(beat.name());
  if (record == nullptr) {
    return fleet.set_forgotten(std::ranges::any_of(beat.attendance().seats(), IsWaiting));
  }
  const auto stay = stays_.find(client.peer);
  if (record->session() != client.peer || stay == stays_.end()) return;
  if (stay->second.sequence != record->attendance().sequence()) return;
  const auto is_current = [&](const pb::WorkerRecord& other) {
    const Client* its = clients_.Find(other.session());
    return its != nullptr && !its->hung_up && its->heard_at.listened > stay->second.since &&
           its->beat.worker().attendance().sequence() == other.attendance().sequence();
  };
  fleet.set_standoff(DescribeStandoff(ledger_.state(), *record, is_current));
  if (!fleet.standoff().empty()) fleet.set_standoff_at(record->attendance().sequence());
}

}  // namespace paceline
