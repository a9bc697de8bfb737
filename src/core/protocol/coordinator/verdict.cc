#include "core/protocol/coordinator/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/protocol/ledger/meetings.h"
#include "core/protocol/ledger/pass_queue.h"
#include "core/protocol/ledger/settings.h"
#include "core/protocol/timing/replication.h"
#include "core/protocol/wire/fleet_size.h"

namespace paceline {
namespace {

using Beat = pb::WorkerBeat;

// Cycles are steps with their input. Parking loses nothing, so it comes sooner than a drop.
constexpr int kCyclesToPark = 4;
constexpr int kCyclesToPassOver = 6;
constexpr int kOwnCyclesToPassOver = 3;
constexpr Duration kLeastWaitToPark = 200ms;
constexpr Duration kLeastWaitToPassOver = 500ms;
// For a step that no loop would redo, for a loop's first, which may wait for its input to start,
// and between the steps of a loop that skips no clock.
constexpr Duration kLeastWaitToSurprise = 2s;
constexpr int kRetryGrowth = 4;
// A healthy worker on a busy machine stalls now and then, and a sick one is given up again and
// again. So one that has not been of late is borne this many times as long. See
// journal/a-workers-own-pace.md.
constexpr int kFirstLapse = 2;

Duration OwnPatience(const WorkerEvidence& it) {
  return kOwnCyclesToPassOver * FromSeconds(it.beat.worker().usual_seconds());
}

// Only a new process needs time to start. One that rejoins has started already. The first step
// lasts until it is ready, or the time that it took would count against its upload.
bool IsStarting(const WorkerEvidence& it) {
  const Beat& beat = it.beat.worker();
  const bool has_unsaved_step = beat.wanted_clock() > it.record.next_clock();
  return !it.record.has_pushed() && beat.totals().steps() <= (has_unsaved_step ? 1 : 0);
}

// In a pass, any worker may get the batch. Otherwise the same process takes it again.
uint32_t LostRetries(const WorkerEvidence& it) {
  if (it.beat.worker().pass().empty()) return it.lost_retries;
  uint32_t lost = 0;
  for (const pb::Range& range : PeekItems(it.record.share(), 0, it.beat.worker().offered_items())) {
    lost = std::max(lost, range.lost_retries());
  }
  return lost;
}

// What an overload or a full link adds to the silence that is borne.
Duration Excuse(const WorkerEvidence& it) {
  if (it.seen_sending) return it.allowance + timing::kLongestCrowding;
  const Duration grace = timing::GraceFor(it.round_trip);
  // Its own slices can keep its beats out of a full link a third time, which takes twice as long.
  const bool uploads = grace > 0s && it.beat.transferring() && it.beat.worker().staging();
  return it.allowance + grace + (uploads ? 4 * timing::kRetransmission : 0s);
}

WorkerVerdict JudgeSilence(const WorkerEvidence& it) {
  const pb::Settings& settings = it.state.settings();
  const Duration brief = ForFleet(FromSeconds(settings.silent_timeout()), it.live_workers);
  const Duration patient = ForFleet(FromSeconds(settings.idle_timeout()), it.live_workers);
  const Duration awaited =
      std::max(brief / kFirstLapse + Excuse(it), it.has_lapsed ? 0s : brief + it.allowance);
  Duration limit = patient + Excuse(it);
  if (it.quit) {
    // Even if nobody waits, since it would count in the weight of its successor's steps.
    limit = it.waited ? brief / kFirstLapse : std::min(brief / kFirstLapse, patient);
  } else if (it.waited && it.lockstep && it.connected) {
    limit = std::max(limit, brief + Excuse(it));  // To go on would change the result.
  } else if (it.waited) {
    limit = awaited;
  } else if (it.holds_newcomer) {
    limit = std::min(limit, awaited);
  }
  return {it.silence > limit ? fmt::format("silent for {:.1f} s", ToSeconds(it.silence)) : ""};
}

// Of a worker that has no step open, or has set it aside.
bool IsIdle(const WorkerEvidence& it) {
  const Beat& beat = it.beat.worker();
  if (beat.activity() == Beat::PAUSED) {
    if (!it.lockstep) return it.waited || !beat.step_open();
    return (beat.wanted_clock() <= it.state.minimum() && it.others_go_on) ||
           it.waited > FromSeconds(it.state.settings().start_timeout());
  }
  if (!it.waited || beat.activity() == Beat::IN_STEP) return false;
  if (beat.activity() == Beat::STOPPED) return true;
  if (it.lockstep) return beat.activity() == Beat::BETWEEN_STEPS && it.others_close;
  const Duration least =
      beat.step_kind() == Beat::EVERY_CLOCK ? kLeastWaitToSurprise : kLeastWaitToPark;
  return beat.activity() == Beat::OUT_OF_ITEMS ||
         it.time_on_task > std::max(least, kCyclesToPark * it.cycle);
}

// Its batch comes again, and its pace is not worth theirs.
bool OnlyReadsBesideTrainers(const WorkerEvidence& it) {
  const auto trains = [](const pb::WorkerRecord& worker) {
    return worker.state() == pb::WorkerRecord::LIVE && worker.part().usual_batch() > 0;
  };
  return it.beat.worker().step_kind() == Beat::REDONE && it.record.part().only_watches() &&
         std::ranges::any_of(it.state.workers(), trains);
}

// Of an open step that others wait for.
bool MayBePassedOver(const WorkerEvidence& it) {
  static const double kUsualStuckTimeout = DefaultSettings().stuck_timeout();
  const Beat& beat = it.beat.worker();
  // An operator who raises `stuck_timeout` wants every step to have it.
  if (it.lockstep || it.cycle == 0s || it.state.settings().stuck_timeout() > kUsualStuckTimeout) {
    return false;
  }
  // A step that would be lost is not given up for a stall that has cost nobody anything yet.
  const Duration least = (it.has_lapsed ? 1 : kFirstLapse) * kLeastWaitToPassOver;
  const bool has_cost = it.waited > kLeastWaitToSurprise;
  const bool expendable = (beat.step_kind() == Beat::REDONE && (has_cost || !beat.opens_loop())) ||
                          (beat.step_kind() == Beat::SKIPPABLE && !IsStarting(it) && has_cost);
  const Duration taken = it.time_on_task - it.allowance;
  return expendable && taken > std::max(least, kCyclesToPassOver * it.cycle) &&
         (taken > OwnPatience(it) || OnlyReadsBesideTrainers(it));
}

// Of a worker that is heard, and that others have waited for.
WorkerVerdict JudgeWait(const WorkerEvidence& it) {
  const Beat& beat = it.beat.worker();
  if (!it.complaint.empty()) {
    const bool at_once = it.cut_off && !it.lockstep;
    return {at_once || it.waited > it.stuck_after ? it.complaint : ""};
  }
  if (beat.activity() == Beat::PAUSED) return {};
  const bool in_step = beat.activity() == Beat::IN_STEP;
  if (in_step && MayBePassedOver(it)) {
    return {.death = fmt::format("its step had taken {:.1f} s, and others waited",
                                 ToSeconds(it.time_on_task)),
            .is_excused = beat.opens_loop(),
            .slow_items = beat.offered_items()};
  }
  // A long batch looks like one that hangs. So each try ends, and the next gets longer.
  const bool retries = beat.step_kind() == Beat::RETRY && (in_step || beat.staging());
  const uint32_t retry = retries ? LostRetries(it) + 1 : 0;
  const double limit = std::max(retries ? ToSeconds(it.stuck_after) * std::pow(kRetryGrowth, retry)
                                        : ToSeconds(std::max(it.stuck_after, OwnPatience(it))),
                                IsStarting(it) ? it.state.settings().start_timeout() : 0);
  const double waited = ToSeconds(it.waited.value_or(0s));
  if (waited <= limit) return {};
  return {
      .death = fmt::format("others waited {:.1f} s for {}", waited,
                           retries ? fmt::format("try {} of one batch", retry + 1) : "one step"),
      .slow_items = in_step ? beat.offered_items() : 0,
      .retry = retry};
}

}  // namespace

bool HasDied(const pb::Settings& settings, bool quit, Duration silence) {
  return quit && ToSeconds(silence) > settings.silent_timeout() / kFirstLapse;
}

bool SitsOnlyInAdapter(const Beat& beat) {
  const auto& seats = beat.attendance().seats();
  return !seats.empty() && std::ranges::all_of(seats, IsOfAdapter, &pb::Seat::barrier);
}

// The more it would cost to go on without a worker, the longer it gets.
WorkerVerdict Judge(const WorkerEvidence& it) {
  WorkerVerdict of_silence = JudgeSilence(it);
  const bool is_parked = it.record.state() == pb::WorkerRecord::PARKED;
  if (!of_silence.death.empty() || is_parked || !it.state.started()) return of_silence;
  const bool idles = IsIdle(it);
  // It has nothing to lose, so it need not agree as one does that is parked.
  if (idles && it.record.awaited()) return {"it has paused or stopped, and others waited"};
  WorkerVerdict verdict = it.waited > 0s && !it.servers_at_fault ? JudgeWait(it) : WorkerVerdict();
  verdict.parks = idles;
  return verdict;
}

}  // namespace paceline
