#include "core/protocol/coordinator/companies.h"

#include <algorithm>
#include <vector>

#include "core/protocol/timing/views.h"

#include "core/protocol/ledger/pass_queue.h"

namespace paceline {
namespace {

// One that has fallen silent seems present for a while, but has never worked beside its
// replacement.
uint32_t MostAtOnce(const std::vector<const Client*>& clients) {
  std::vector<Time> starts;
  std::vector<Time> ends;
  for (const Client* client : clients) {
    starts.push_back(client->in_pass_since);
    ends.push_back(std::max(client->heard + 2 * kClientBeatInterval, client->had_ready_step));
  }
  std::ranges::sort(starts);
  std::ranges::sort(ends);
  size_t most = 0;
  for (size_t started = 0, ended = 0; started < starts.size(); ++started) {
    while (ends[ended] < starts[started]) ++ended;
    most = std::max(most, started + 1 - ended);
  }
  return static_cast<uint32_t>(most);
}

// A worker that has only read so far may be a rank that evaluates first.
bool HasHadFleet(const Ledger& ledger) {
  if (ledger.live().size() + ledger.parked().size() > 1) return true;
  return std::ranges::any_of(ledger.state().fleet().spans(),
                             [](const auto& span) { return span.workers() > 1; });
}

}  // namespace

bool Companies::IsIdleTimeoutOver(Duration since) const {
  return ToSeconds(clients_.hearing().now().listened - since) >
         ledger_.state().settings().idle_timeout();
}

bool Companies::MayStillSpeak(const Client& client) const {
  const pb::Settings& settings = ledger_.state().settings();
  const Duration silence = clients_.Silence(client);
  return client.quit ? !HasDied(settings, client.quit, silence)
                     : ToSeconds(silence) < settings.idle_timeout();
}

std::optional<bool> Companies::IsConnected(Peer session, Time asked_at) const {
  const Client* client = clients_.Find(session);
  if (client == nullptr) {
    // It may have yet to find this coordinator.
    const auto& workers = ledger_.state().workers();
    const auto record = std::ranges::find(workers, session, &pb::WorkerRecord::session);
    const bool may_run = record != workers.end() && record->state() != pb::WorkerRecord::LEFT;
    return may_run && !IsIdleTimeoutOver(began_at_) ? std::nullopt : std::optional(false);
  }
  const pb::WorkerRecord* record = ledger_.FindWorker(client->beat.worker().name());
  if (record != nullptr && record->session() != session) return false;
  if (client->beat.sequence() > 0 && client->heard > asked_at && !client->hung_up) return true;
  return MayStillSpeak(*client) ? std::nullopt : std::optional(false);
}

std::optional<bool> Companies::Seek(const pb::Command::Barrier& barrier, Time asked_at) const {
  if (barrier.sought() != 0) return IsConnected(barrier.sought(), asked_at);
  if (barrier.sought_in_pass().empty()) return false;
  bool may_yet_be = false;
  for (const pb::WorkerRecord& worker : ledger_.state().workers()) {
    if (!BelongsToPass(worker, barrier.sought_in_pass())) continue;
    const std::optional<bool> found = IsConnected(worker.session(), asked_at);
    if (found.value_or(false)) return true;
    may_yet_be |= !found.has_value();
  }
  return may_yet_be ? std::nullopt : std::optional(false);
}

uint32_t Companies::SharersOf(const std::string& pass) const {
  if (std::exchange(counted_at_, ledger_.version()) != ledger_.version()) {
    ByName<std::vector<const Client*>> present;
    for (const auto& client : clients_.all()) {
      const std::string& its = client->beat.worker().pass();
      if (!its.empty() && clients_.IsPresent(*client)) present[its].push_back(client.get());
    }
    sharers_.clear();
    for (const auto& [name, clients] : present) sharers_[name] = MostAtOnce(clients);
  }
  const auto found = sharers_.find(pass);
  return found == sharers_.end() ? 0 : found->second;
}

void Companies::FillView(const Client& client, pb::View::Fleet& fleet) const {
  const pb::WorkerBeat& beat = client.beat.worker();
  if (!beat.pass().empty()) fleet.set_sharers(SharersOf(beat.pass()));
  if (HasHadFleet(ledger_)) return;
  fleet.mutable_solitude()->set_start_timeout(ledger_.state().settings().start_timeout());
  fleet.mutable_solitude()->set_has_run_apart(ledger_.state().fleet().has_run_apart());
}

}  // namespace paceline
