#include "core/protocol/ledger/fleet.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <optional>
#include <tuple>
#include <vector>

#include "core/base/median.h"
#include "core/protocol/ledger/former_runs.h"
#include "core/protocol/ledger/weighing.h"

namespace paceline {
namespace {

using Span = pb::FleetRecord::Span;
using Spans = google::protobuf::RepeatedPtrField<Span>;

constexpr int kBatchesKept = 16;
constexpr int kSpansKept = 256;

int PlaceOf(const Spans& spans, uint64_t turn) {
  const auto is_before = [&](const Span& span) { return span.until() <= turn; };
  return static_cast<int>(std::partition_point(spans.begin(), spans.end(), is_before) -
                          spans.begin());
}

void Insert(Spans& spans, int place, Span span, uint64_t until) {
  span.set_until(until);
  spans.Add(std::move(span));
  std::rotate(spans.pointer_begin() + place, spans.pointer_end() - 1, spans.pointer_end());
}

// The span at `place` and the next become one, of the larger fleet or else the later.
void Merge(Spans& spans, int place) {
  spans[place].set_until(spans[place + 1].until());
  spans.DeleteSubrange(spans[place].workers() > spans[place + 1].workers() ? place + 1 : place, 1);
}

// To within an eighth, by fixed classes, so that a slow ramp of the batch size cannot pass.
bool AreAlike(const Span& a, const Span& b) {
  constexpr int kFinerBits = 49;
  const auto size_class = [](const Span& span) {
    return std::bit_cast<uint64_t>(span.examples()) >> kFinerBits;
  };
  return a.workers() == b.workers() && size_class(a) == size_class(b);
}

void MergeMostAlike(Spans& spans) {
  const auto ratio = [&](int place) {
    const auto [few, many] = std::minmax({spans[place].workers(), spans[place + 1].workers()});
    const auto [least, most] = std::minmax({spans[place].examples(), spans[place + 1].examples()});
    return std::max(static_cast<double>(many) / few, most / least);
  };
  int best = 0;
  for (int place = 1; place + 1 < spans.size(); ++place) {
    if (ratio(place) < ratio(best)) best = place;
  }
  Merge(spans, best);
}

// Notes that `present` takes the turn, which is at most the front. Returns the fleet that counts.
Span NoteTurn(Spans& spans, uint64_t turn, const Span& present) {
  int place = PlaceOf(spans, turn);
  if (place < spans.size()) {
    if (spans[place].workers() > present.workers()) return spans[place];
    if (spans[place].workers() == present.workers()) return present;
    if (turn > (place > 0 ? spans[place - 1].until() : 0)) {
      Insert(spans, place, spans[place], turn);
      ++place;
    }
    if (spans[place].until() == turn + 1) spans.DeleteSubrange(place, 1);
  }
  Insert(spans, place, present, turn + 1);
  const auto is_alike = [&](int other) { return AreAlike(spans[other], present); };
  if (place + 1 < spans.size() && is_alike(place + 1)) Merge(spans, place);
  if (place > 0 && is_alike(place - 1)) Merge(spans, place - 1);
  while (spans.size() > kSpansKept) MergeMostAlike(spans);
  return present;
}

// An epoch's short last batch leaves it as it is, and batches of many sizes give their mean. A
// larger size than before counts at once, since it would move the weights too far.
double UsualBatch(std::vector<uint64_t> batches, uint32_t rules) {
  const uint64_t last = batches.back();
  const auto earlier =
      std::find_if(batches.rbegin(), batches.rend(), [&](uint64_t batch) { return batch != last; });
  if (std::all_of(earlier, batches.rend(), [&](uint64_t batch) { return batch < last; }))
    return static_cast<double>(last);
  if (batches.size() == 2 && rules >= kRulesWithFirstBatches)
    return static_cast<double>(batches[0]);
  const double mean =
      std::accumulate(batches.begin(), batches.end(), 0.0) / static_cast<double>(batches.size());
  return std::max(mean, static_cast<double>(LowerMedian(std::move(batches))));
}

void MarkActive(pb::FleetPart& part, const pb::LedgerState& state) {
  part.set_active_progress(state.progress());
  part.set_active_millis(state.pins().millis());
  part.clear_parked_millis();
}

void NoteBatch(pb::FleetPart& part, uint64_t weight, const pb::LedgerState& state) {
  auto& batches = *part.mutable_batches();
  if (weight > 0) {
    if (batches.size() == kBatchesKept) batches.erase(batches.begin());
    batches.Add(weight);
    part.set_usual_batch(UsualBatch({batches.begin(), batches.end()}, state.rules()));
    MarkActive(part, state);
  }
  part.set_only_watches(batches.empty());
}

// The others take over what a worker skips of a pass.
bool IsInPass(const pb::Step& step) { return step.pass().batch() > 0; }

// Declared workers that are not there count as the mean of the others.
Span WithDeclared(Span fleet, const pb::Step& step) {
  if (IsInPass(step) || step.workers() <= fleet.workers()) return fleet;
  fleet.set_examples(fleet.examples() * step.workers() / fleet.workers());
  fleet.set_workers(step.workers());
  return fleet;
}

}  // namespace

uint64_t FrontOf(const pb::FleetRecord& fleet) {
  return fleet.spans().empty() ? 0 : fleet.spans().rbegin()->until();
}

bool IsPastStartTimeout(int64_t millis, const pb::LedgerState& state) {
  return static_cast<double>(millis) / 1000 > state.settings().start_timeout();
}

// One that is back from a pause, and has yet to push, has stopped only if the others trained on
// meanwhile.
bool Trains(const pb::WorkerRecord& worker, const pb::FleetPart& part,
            const pb::LedgerState& state) {
  if (part.only_watches()) return false;
  const bool is_back = worker.state() == pb::WorkerRecord::LIVE && !worker.has_pushed();
  if (part.has_parked_millis() && !is_back)
    return !IsPastStartTimeout(state.pins().millis() - part.parked_millis(), state);
  return !HasIdledSince(part.active_progress(), part.active_millis(), state);
}

double FleetDraft::Add(const pb::Manifest& round) {
  uint64_t front = FrontOf(fleet_);
  std::vector<std::tuple<const pb::Step*, uint64_t, double>> weighed_turns;
  for (const pb::Step& step : round.steps()) {
    pb::FleetPart& part =
        changed_.try_emplace(step.member(), ledger_.FindLive(step.member())->part()).first->second;
    const uint64_t weight = WeightOf(step, ledger_.state().shards());
    NoteBatch(part, weight, ledger_.state());
    if (weight > 0) weighed_turns.emplace_back(&step, TakeTurn(step, part, front), weight);
  }
  if (weighed_turns.empty()) return 0;
  if (round.steps(0).bound() != kLockstep && ledger_.state().rules() >= kRulesWithFleetsInLockstep)
    fleet_.set_has_run_apart(true);
  const Span present = Present();
  double total = 0;
  double examples = 0;
  for (const auto& [step, turn, weight] : weighed_turns) {
    const Span fleet = WithDeclared(NoteTurn(*fleet_.mutable_spans(), turn, present), *step);
    total += weight;
    // A lone worker's batch is a whole clock, whatever its size.
    examples +=
        weight * (fleet.workers() > 1 ? std::max(fleet.examples(), present.examples()) : weight);
  }
  return examples / total;
}

uint64_t FleetDraft::TakeTurn(const pb::Step& step, pb::FleetPart& part, uint64_t& front) {
  // In a pass a worker has nothing to make up for. Its step is only as many turns behind as it is
  // clocks, and all leave the pass at one turn.
  const bool in_pass = IsInPass(step);
  const auto behind =
      static_cast<uint64_t>(std::max<Clock>(fleet_.front_clock() - step.clock(), 0));
  const uint64_t least = in_pass          ? front - std::min(behind, front)
                         : part.in_pass() ? fleet_.after_pass()
                                          : 0;
  const uint64_t turn = std::min(std::max(part.turn(), least), front);
  part.set_turn(turn + 1);
  part.set_in_pass(in_pass);
  front = std::max(front, turn + 1);
  fleet_.set_front_clock(std::max(fleet_.front_clock(), step.clock() + 1));
  if (in_pass) fleet_.set_after_pass(std::max(fleet_.after_pass(), turn + 1));
  return turn;
}

// Workers that have yet to push count as the mean of the others.
Span FleetDraft::Present() const {
  uint32_t workers = 0;
  uint32_t known = 0;
  double examples = 0;
  for (const std::span<const Ledger::Member> members : {ledger_.live(), ledger_.parked()}) {
    for (const Ledger::Member member : members) {
      const auto changed = changed_.find(member.id);
      const pb::FleetPart& part =
          changed != changed_.end() ? changed->second : ledger_.record(member).part();
      if (!Trains(ledger_.record(member), part, ledger_.state())) continue;
      ++workers;
      known += part.usual_batch() > 0 ? 1 : 0;
      examples += part.usual_batch();
    }
  }
  Span present;
  present.set_workers(workers);
  present.set_examples(examples * workers / known);
  return present;
}

void FleetDraft::MoveInto(pb::LedgerState& state) && {
  for (const Ledger::Member member : ledger_.live()) {
    if (const auto changed = changed_.find(member.id); changed != changed_.end())
      *state.mutable_workers(member.worker)->mutable_part() = std::move(changed->second);
  }
  *state.mutable_fleet() = std::move(fleet_);
}

// It counts for as long as a parked worker would. Time alone would take a slow fleet for idle.
bool HasIdledSince(double progress, int64_t millis, const pb::LedgerState& state) {
  constexpr double kClocksMissed = 4;
  return state.progress() - progress > kClocksMissed &&
         IsPastStartTimeout(state.pins().millis() - millis, state);
}

void JoinFleet(const Ledger& ledger, pb::LedgerState& state, pb::WorkerRecord& worker,
               const pb::Join& join, int64_t unix_millis) {
  if (state.rules() < kRulesWithTurns) return;
  if (!worker.has_part()) RestoreTurn(state, worker, join.recalled());
  const bool is_known = worker.has_part();
  if (is_known && worker.session() == join.session()) return;

  // One that has closed, and left no cursor, has nothing to go on from.
  const bool resumes =
      is_known && (worker.state() != pb::WorkerRecord::LEFT || worker.has_cursor());
  std::optional<uint64_t> first_turn;
  if (state.rules() < kRulesWithDeclaredFleets) {
    first_turn = JoinRunAsBefore(ledger, state, worker, join, resumes, unix_millis);
  } else if (!resumes) {
    first_turn = FrontOf(state.fleet());
  }

  pb::FleetPart& part = *worker.mutable_part();
  if (first_turn) {
    part.set_turn(*first_turn);
    part.set_first_turn(*first_turn);
  }
  part.clear_batches();
  part.clear_usual_batch();
  MarkActive(part, state);
}

void NoteParking(const pb::LedgerState& state, pb::WorkerRecord& worker) {
  if (worker.has_part() && !worker.part().has_parked_millis() &&
      Trains(worker, worker.part(), state))
    worker.mutable_part()->set_parked_millis(state.pins().millis());
}

void RestoreFleet(pb::LedgerState& state, const pb::LedgerState& saved) {
  if (state.rules() < kRulesWithTurns) return;
  *state.mutable_fleet() = saved.fleet();
  for (pb::WorkerRecord& worker : *state.mutable_workers()) {
    if (!worker.has_part()) continue;
    pb::FleetPart& part = *worker.mutable_part();
    part.set_first_turn(std::min(part.first_turn(), FrontOf(state.fleet())));
    part.set_turn(part.first_turn());
    part.clear_in_pass();
    part.set_active_progress(part.active_progress() - state.progress() + saved.progress());
  }
}

void RestoreTurn(const pb::LedgerState& state, pb::WorkerRecord& worker,
                 const pb::WorkerRecord& saved) {
  if (state.rules() < kRulesWithTurns || !saved.has_part()) return;
  pb::FleetPart& part = *worker.mutable_part();
  part.set_turn(saved.part().turn());
  part.set_first_turn(saved.part().first_turn());
  part.set_in_pass(saved.part().in_pass());
}

}  // namespace paceline
