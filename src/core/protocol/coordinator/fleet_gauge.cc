#include "core/protocol/coordinator/fleet_gauge.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "core/base/median.h"
#include "core/protocol/timing/workers.h"
#include "core/protocol/wire/fleet_size.h"

namespace paceline {
namespace {

// 0 unless half of the workers have one.
float MedianOf(const std::vector<Client*>& workers, const auto& seconds_of) {
  std::vector<float> values;
  for (const Client* worker : workers) {
    if (const float value = std::invoke(seconds_of, worker->beat.worker()); value > 0)
      values.push_back(value);
  }
  return values.empty() || 2 * values.size() < workers.size() ? 0 : LowerMedian(std::move(values));
}

}  // namespace

FleetGauge::FleetGauge(Host& host, const Ledger& ledger, ClientRoster& clients)
    : host_(host), ledger_(ledger), clients_(clients) {}

void FleetGauge::Review() {
  std::vector<Client*> live;
  live.reserve(ledger_.live().size());
  for (const Ledger::Member member : ledger_.live()) {
    live.push_back(&clients_.Of(ledger_.record(member)));
  }
  MeasurePace(live);
  MeasureSharedDelay(live);
}

void FleetGauge::MeasurePace(const std::vector<Client*>& live) {
  median_step_seconds_ = MedianOf(live, &pb::WorkerBeat::step_seconds);
  // A step that only reads, or is empty, is no measure for those that train.
  std::vector<Client*> trainers;
  std::ranges::copy_if(live, std::back_inserter(trainers),
                       [](const Client* client) { return !client->beat.worker().watches(); });
  pace_seconds_ = trainers.size() < 2 ? 0 : MedianOf(trainers, &pb::WorkerBeat::step_seconds);
  const std::vector<Client*>& measure = trainers.empty() ? live : trainers;
  usual_step_ = FromSeconds(MedianOf(measure, [](const pb::WorkerBeat& beat) {
    return std::min(beat.step_seconds(), beat.usual_seconds());
  }));
  const float cycle = MedianOf(measure, &pb::WorkerBeat::cycle_seconds);
  if (cycle > 0 || live.empty()) cycle_ = FromSeconds(cycle);
}

// A silence that most workers share is no one's fault: their machines, the network or this process
// are overloaded. The allowance has a limit, since most workers may also have died together.
void FleetGauge::MeasureSharedDelay(const std::vector<Client*>& live) {
  const Duration faded =
      (host_.Now() - std::exchange(reviewed_, host_.Now())) / timing::kSilencesToFade;
  const Duration usual = ForFleet(timing::kUsualWorkerSilence, live.size());
  std::vector<Duration> silences;
  for (Client* client : live) {
    const Duration longest =
        std::max(client->longest_silence - faded, clients_.hearing().heard_until() - client->heard);
    client->longest_silence = std::min(longest, usual + timing::kLongestSharedDelay);
    if (!client->quit) silences.push_back(client->longest_silence);
  }
  const Duration shared = silences.empty() ? usual : std::max(LowerMedian(silences), usual);
  allowance_ = timing::kAllowancePerSharedDelay * (shared - usual);
}

}  // namespace paceline
