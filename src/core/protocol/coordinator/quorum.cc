#include "core/protocol/coordinator/quorum.h"

#include <algorithm>
#include <cmath>

#include "core/base/median.h"
#include "core/protocol/ledger/settings.h"
#include "core/protocol/timing/workers.h"
#include "core/protocol/wire/laggard.h"

namespace paceline {
namespace {

using Beat = pb::WorkerBeat;

// Beyond the least quorum, 4% more fresh workers are worth a wave that is 1% longer.
constexpr double kWorthOfFreshness = 0.25;
// The part of a step's time that its upload and its commit must take.
constexpr double kCostToPreview = 0.25;
// A worker that is not waiting sees its upload end late, or not at all.
constexpr double kCostToKeepPreviewing = kCostToPreview / 4;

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
  if (client.AwaitsWave() && !wave.held && (!beat.staging() || beat.hinted())) OnArrival(client);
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
  // One that missed the last wave comes early, and must not use up the others' time.
  if (clients_.tally().held <= held_stale_) held_since_ = now;
  if (is_timed && wave.number < wave_) ++held_stale_;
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
  expected_ = size_ = least_size_ = 0;
  if (!has_followers_ || least_share == 0 || ledger_.InLockstep()) return;
  std::vector<Duration> laps = LapsOfExpected();
  if (laps.empty()) return;
  median_lap_ = laps[(laps.size() - 1) / 2];
  // The share is of the laggards too, though nobody waits for them.
  const auto share = static_cast<int>(std::ceil(least_share * static_cast<double>(laps.size())));
  std::erase_if(laps, [&](Duration lap) { return Lags(lap, median_lap_); });

  expected_ = static_cast<int>(laps.size());
  least_size_ = std::min(share, expected_);
  double best = 0;
  for (int size = least_size_; size <= std::ssize(laps); ++size) {
    const double worth =
        std::pow(size, kWorthOfFreshness) / ToSeconds(laps[size - 1] + commit_ + 1us);
    if (worth < best) continue;
    best = worth;
    size_ = size;
    usual_wait_ = laps[size - 1];
  }
}

// Previews leave the rows a clock old, so they must save much.
void Quorum::ChooseWhetherToPreview() {
  std::vector<double> costs;
  for (const Ledger::Member member : ledger_.live()) {
    const Beat& beat = clients_.Of(ledger_.record(member)).beat.worker();
    if (!beat.has_upload_seconds() || !std::isfinite(beat.upload_seconds())) continue;
    costs.push_back((beat.upload_seconds() + ToSeconds(commit_)) /
                    std::max<double>(beat.step_seconds(), ToSeconds(1us)));
  }
  wants_hints_ =
      size_ > 1 && 2 * costs.size() > ledger_.live().size() &&
      LowerMedian(std::move(costs)) > (wants_hints_ ? kCostToKeepPreviewing : kCostToPreview);
}

void Quorum::FillView(const Client& client, pb::View::Fleet& fleet) const {
  fleet.set_released(client.wave.released);
  if (!active()) return;
  fleet.set_longest_wait(static_cast<float>(ToSeconds(2 * (Patience() + commit_))));
  fleet.set_wants_hints(wants_hints_);
  fleet.set_previewed_wave(previewed_wave_);
}

Duration Quorum::Patience() const { return std::max(median_lap_, timing::kShortestRoundDelay); }

bool Quorum::IsMet() const {
  const int held = clients_.tally().held;
  if (held == 0) return false;
  const Time now = host_.Now();
  const int fresh = held - held_stale_;
  return held >= expected_ || fresh >= size_ ||
         (fresh >= least_size_ && now - started_ >= usual_wait_) || now - held_since_ >= Patience();
}

bool Quorum::IsDue(Duration oldest_ready) const {
  // The wave's round may have been abandoned.
  if (closes_with_) return *closes_with_ > ledger_.version();
  return IsMet() || PreviewedStepsAreIn() || oldest_ready > 2 * Patience();
}

// Their round should be over before the next wave needs the links.
bool Quorum::PreviewedStepsAreIn() const {
  return owes_round_ &&
         (clients_.tally().staging == 0 || host_.Now() - started_ > Patience() * 3 / 4);
}

bool Quorum::TryPreview() {
  if (!wants_hints_ || !active() || closes_with_ || !IsMet()) return false;
  owes_round_ = true;
  StartWave();
  // Any number will do that no earlier coordinator has used.
  previewed_wave_ = started_.time_since_epoch().count();
  return true;
}

void Quorum::OnAllSealed(Version version) {
  // While most wait at the gate, the wave has not begun.
  if (2 * clients_.tally().needs_gate > size_) started_ = host_.Now();
  if (PreviewedStepsAreIn()) owes_round_ = false;
  if (closes_with_ || !IsMet()) return;
  closes_with_ = version;
  closed_ = host_.Now();
}

bool Quorum::OnAcknowledged(Version version) {
  if (!closes_with_ || version < *closes_with_) return false;
  commit_ += (std::min(host_.Now() - closed_, 2 * commit_ + Patience()) - commit_) / 4;
  closes_with_.reset();
  previewed_wave_ = 0;
  StartWave();
  return true;
}

void Quorum::StartWave() {
  started_ = host_.Now();
  ++wave_;
  held_stale_ = 0;
  Review();
  ChooseWhetherToPreview();
  for (const auto& client : clients_.all()) {
    if (client->wave.held) Release(*client);
  }
}

}  // namespace paceline
