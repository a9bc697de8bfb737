#include "protocol/coordinator/worker_watch.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>

#include "base/median.h"
#include "protocol/wire/fleet_size.h"

namespace paceline {
namespace {

// Workers need a moment to find a new coordinator.
constexpr Duration kTakeoverGrace = 1s;
constexpr Duration kUsualSilence = 150ms;  // Between two heartbeats.
constexpr Duration kLongestDelay = 1500ms;
// In an overload the unluckiest worker is about twice as late as the median one.
constexpr int kAllowancePerDelay = 3;
constexpr int kTimeToFade = 4;  // In multiples of the silence.
constexpr double kStuckSteps = 20;
constexpr size_t kWorkersNamed = 3;

}  // namespace

WorkerWatch::WorkerWatch(Host& host, const Ledger& ledger, ClientRoster& clients)
    : host_(host),
      ledger_(ledger),
      clients_(clients),
      forgiven_(host.Now() + ForFleet(kTakeoverGrace, ledger.live().size())) {}

void WorkerWatch::Review(bool servers_at_fault, Time listened_until) {
  const std::vector<Worker> workers = Gather();
  MeasurePace(workers);
  MeasureSharedDelay(workers, listened_until);
  GatherComplaints(workers);
  const std::vector<bool> waited_on = FindWaitedOn(workers);
  std::vector<std::string> named;
  size_t count = 0;
  bool deaths_changed = false;
  for (size_t i = 0; i < workers.size(); ++i) {
    const auto [record, client, clock] = workers[i];
    if (std::exchange(client->judged_as, record->member()) != record->member() || !waited_on[i]) {
      client->waited_on_since.reset();
    } else if (!client->waited_on_since || client->waited_on_at != clock || servers_at_fault) {
      client->waited_on_since = host_.Now();
      client->waited_on_at = clock;
    }
    if (waited_on[i] && ++count <= kWorkersNamed) {
      named.push_back(fmt::format("{} at clock {}", record->name(), clock));
    }
    std::string death = Verdict(workers[i], listened_until);
    deaths_changed = deaths_changed || death.empty() != client->death.empty();
    client->death = std::move(death);
  }
  if (deaths_changed) clients_.Recount();
  if (count > kWorkersNamed) named.push_back(fmt::format("and {} more", count - kWorkersNamed));
  waiting_for_ = fmt::format("{}", fmt::join(named, ", "));
}

std::vector<WorkerWatch::Worker> WorkerWatch::Gather() {
  std::vector<Worker> workers;
  workers.reserve(ledger_.live().size());
  for (const Ledger::Member member : ledger_.live()) {
    const pb::WorkerRecord& record = ledger_.record(member);
    Client& client = clients_.Of(record);
    const ClientRoster::Steps ready = clients_.OfferedSteps(client);
    workers.push_back(
        {&record, &client, ready.empty() ? record.next_clock() : ready.back()->next_clock()});
  }
  return workers;
}

void WorkerWatch::MeasurePace(const std::vector<Worker>& workers) {
  std::vector<float> steps;
  for (const Worker& worker : workers) {
    const float seconds = worker.client->beat.worker().step_seconds();
    if (seconds > 0) steps.push_back(seconds);
  }
  pace_seconds_ = 0;
  if (workers.size() < 2 || 2 * steps.size() < workers.size()) return;
  pace_seconds_ = LowerMedian(std::move(steps));
}

// A silence that most workers share is no one's fault: their machines, the network or this process
// are overloaded. The allowance has a limit, since most workers may also have died together.
void WorkerWatch::MeasureSharedDelay(const std::vector<Worker>& workers, Time listened_until) {
  const Duration faded = (host_.Now() - std::exchange(reviewed_, host_.Now())) / kTimeToFade;
  const Duration usual = ForFleet(kUsualSilence, workers.size());
  std::vector<Duration> silences;
  for (const Worker& worker : workers) {
    Client& client = *worker.client;
    const Duration longest =
        std::max(client.longest_silence - faded, listened_until - client.heard);
    client.longest_silence = std::min(longest, usual + kLongestDelay);
    if (!client.hung_up) silences.push_back(client.longest_silence);
  }
  const Duration shared = silences.empty() ? usual : std::max(LowerMedian(silences), usual);
  allowance_ = kAllowancePerDelay * (shared - usual);
}

void WorkerWatch::GatherComplaints(const std::vector<Worker>& workers) {
  std::map<uint32_t, size_t> complaints;
  for (const Worker& worker : workers) {
    if (worker.client->beat.placement_epoch() != placement_epoch_) continue;
    for (const uint32_t shard : worker.client->beat.silent_shards()) ++complaints[shard];
  }
  silent_shards_.clear();
  const uint32_t shards = ledger_.state().shards();
  for (const auto& [shard, count] : complaints) {
    if (shard < shards && 4 * count >= workers.size()) silent_shards_.push_back(shard);
  }
  // If most shards seem silent, the workers are overloaded, and new primaries would only add to it.
  if (silent_shards_.size() > std::max(1U, shards / 2)) silent_shards_.clear();
}

std::vector<bool> WorkerWatch::FindWaitedOn(const std::vector<Worker>& workers) const {
  constexpr Clock kNone = std::numeric_limits<Clock>::max();
  Clock lowest_wanted = kNone;
  std::set<std::string_view> passes_with_idlers;
  const bool lockstep = ledger_.InLockstep();
  for (const auto& [record, client, clock] : workers) {
    // In lockstep, a ticket waits for everyone else's step too.
    if (clients_.WaitsAtGate(*client) || (lockstep && client->tally.waits())) {
      lowest_wanted = std::min(lowest_wanted, client->beat.worker().wanted_clock());
    }
    if (!record->pass().empty() && record->share().empty())
      passes_with_idlers.insert(record->pass());
  }
  const pb::LedgerState& state = ledger_.state();
  const int64_t bound = TightestBoundFrom(state.schedule(), state.minimum());
  const bool gate_holds = state.started() && bound != kAsync && lowest_wanted != kNone;
  std::vector<bool> waited_on;
  waited_on.reserve(workers.size());
  for (const auto& [record, client, clock] : workers) {
    const bool holds_last_items = !record->share().empty() && !client->tally.waits() &&
                                  passes_with_idlers.contains(record->pass());
    const bool holds_gate = gate_holds && clock + bound < lowest_wanted && clock <= state.horizon();
    waited_on.push_back(holds_gate || (state.started() && holds_last_items));
  }
  return waited_on;
}

std::string WorkerWatch::Verdict(const Worker& worker, Time listened_until) const {
  const pb::Settings& settings = ledger_.state().settings();
  const Client& client = *worker.client;
  const double silence = ToSeconds(listened_until - std::max(client.heard, forgiven_));
  const double timeout =
      client.waited_on_since ? settings.silent_timeout() : settings.idle_timeout();
  const double excused = client.hung_up ? 0 : ToSeconds(allowance_);
  if (silence > timeout * ToSeconds(ForFleet(1s, ledger_.live().size())) + excused) {
    return fmt::format("silent for {:.1f} s", silence);
  }
  if (!client.waited_on_since) return "";
  const double waited = ToSeconds(host_.Now() - std::max(*client.waited_on_since, forgiven_));
  const double stuck = std::max(settings.stuck_timeout(), kStuckSteps * pace_seconds_);
  // Only a new process needs time to start. One that rejoins has started already.
  const bool starting = !worker.record->has_pushed() && client.beat.worker().totals().steps() == 0;
  if (waited <= (starting ? std::max(stuck, settings.start_timeout()) : stuck)) return "";
  return fmt::format("others waited {:.1f} s for one step", waited);
}

}  // namespace paceline
