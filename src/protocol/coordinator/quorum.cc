#include "protocol/coordinator/quorum.h"

#include <algorithm>
#include <cmath>

#include "base/median.h"
#include "protocol/ledger/settings.h"
#include "protocol/timing/workers.h"
#include "protocol/wire/laggard.h"

namespace paceline {
namespace {

using Beat = pb::WorkerBeat;

// Beyond the least quorum, 4% more fresh workers are worth a wave that is 1% longer.
constexpr double kWorthOfFreshness = 0.25;

bool Lags(Duration lap, Duration median) {
  return IsLaggard(static_cast<float>(ToSeconds(lap)), static_cast<float>(ToSeconds(median)));
}

// One that is in its first step may yet turn out to read no tower.
bool IsExpected(const Client& client) {
  const Beat& beat = client.beat.worker();
  if (client.wave.held) return true;
  if (client.hung_up || beat.leaving()) return false;
  if (beat.totals().steps() == 0) return beat.activity() == Beat::IN_STEP;
  return beat.follows_waves() &&
         (beat.activity() == Beat::IN_STEP || beat.activity() == Beat::BETWEEN_STEPS);
}

}  // namespace

Quorum::Quorum(Host& host, const Ledger& ledger, ClientRoster& clients)
    : host_(host), ledger_(ledger), clients_(clients), started_(host.Now()) {}

void Quorum::OnBeat(Client& client) {
  const Beat& beat = client.beat.worker();
  Client::Wave& wave = client.wave;
  // Time at the gate is no part of a lap.
  if (std::exchange(wave.at_gate, beat.wait() == Beat::GATE) && !client.AwaitsWave()) {
    wave.started = host_.Now();
  }
  if (wave.held && !client.AwaitsWave()) return Release(client);  // Its own deadline has passed.
  if (client.AwaitsWave() && !wave.held && !beat.staging()) OnArrival(client);
}

void Quorum::OnArrival(Client& client) {
  const Time now = host_.Now();
  const Beat& beat = client.beat.worker();
  Client::Wave& wave = client.wave;
  const bool is_timed = wave.started && wave.released + 1 == beat.awaits_wave();
  wave.lap = is_timed ? now - *wave.started : FromSeconds(beat.step_seconds());
  wave.held = true;
  if (!has_followers_) Review();
  // One that has just missed the last wave can still make the next.
  const bool catches_up =
      is_timed && wave.number < wave_ && !closes_with_ && now - started_ < median_lap_ / 2;
  const bool lags = Lags(wave.lap, median_lap_) && clients_.tally().held + 1 < least_size_;
  // Otherwise it would need a round of its own.
  const bool can_go_on = beat.wanted_clock() <= ledger_.state().horizon() &&
                         beat.wait() == Beat::NOTHING && ledger_.live().size() > 1;
  if (!active() || (can_go_on && (catches_up || lags))) return Release(client);
  if (clients_.tally().held == 0) held_since_ = now;
  clients_.Recount(client);
}

void Quorum::Release(Client& client) {
  Client::Wave& wave = client.wave;
  wave.released = client.beat.worker().totals().steps();
  wave.held = false;
  wave.number = wave_;
  wave.started = host_.Now();
  clients_.Recount(client);
}

std::vector<Duration> Quorum::LapsOfExpected() const {
  std::vector<Duration> laps;
  for (const Ledger::Member member : ledger_.live()) {
    const Client& client = clients_.Of(ledger_.record(member));
    if (!IsExpected(client)) continue;
    laps.push_back(std::max(client.wave.lap, client.wave.held ? 0s : client.time_on_task));
  }
  std::ranges::sort(laps);
  return laps;
}

void Quorum::Review() {
  has_followers_ = std::ranges::any_of(ledger_.live(), [&](Ledger::Member member) {
    return clients_.Of(ledger_.record(member)).beat.worker().follows_waves();
  });
  const double least_share = QuorumOf(ledger_.state().settings());
  size_ = least_size_ = 0;
  if (!has_followers_ || least_share == 0 || ledger_.InLockstep()) return;
  std::vector<Duration> laps = LapsOfExpected();
  if (laps.empty()) return;
  median_lap_ = laps[(laps.size() - 1) / 2];
  std::erase_if(laps, [&](Duration lap) { return Lags(lap, median_lap_); });

  least_size_ = static_cast<int>(std::ceil(least_share * static_cast<double>(laps.size())));
  double best = 0;
  for (int size = least_size_; size <= std::ssize(laps); ++size) {
    const double worth =
        std::pow(size, kWorthOfFreshness) / ToSeconds(laps[size - 1] + commit_ + 1us);
    if (worth < best) continue;
    best = worth;
    size_ = size;
    usual_wait_ = laps[size - 1];
  }
  for (const Ledger::Member member : ledger_.live()) {
    clients_.Of(ledger_.record(member)).wave.longest_wait = 2 * (Patience() + commit_);
  }
}

Duration Quorum::Patience() const { return std::max(median_lap_, timing::kShortestRoundDelay); }

bool Quorum::IsMet() const {
  const int held = clients_.tally().held;
  if (held == 0) return false;
  const Time now = host_.Now();
  return held >= size_ || (held >= least_size_ && now - started_ >= usual_wait_) ||
         now - held_since_ >= Patience();
}

bool Quorum::IsDue(Duration oldest_ready) const {
  // The wave's round may have been abandoned.
  if (closes_with_) return *closes_with_ > ledger_.version();
  return IsMet() || oldest_ready > 2 * Patience();
}

void Quorum::OnAllSealed(Version version) {
  // While most wait at the gate, the wave has not begun.
  if (2 * clients_.tally().needs_gate > size_) started_ = host_.Now();
  if (closes_with_ || !IsMet()) return;
  closes_with_ = version;
  closed_ = host_.Now();
}

bool Quorum::OnAcknowledged(Version version) {
  if (!closes_with_ || version < *closes_with_) return false;
  started_ = host_.Now();
  commit_ += (std::min(started_ - closed_, 2 * commit_ + Patience()) - commit_) / 4;
  closes_with_.reset();
  ++wave_;
  Review();
  for (const auto& client : clients_.all()) {
    if (client->wave.held) Release(*client);
  }
  return true;
}

}  // namespace paceline
