#include "core/protocol/ledger/ledger.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include "core/base/median.h"
#include "core/protocol/ledger/clipping.h"
#include "core/protocol/ledger/ended_members.h"
#include "core/protocol/ledger/fault.h"
#include "core/protocol/ledger/fleet.h"
#include "core/protocol/ledger/former_fleet.h"
#include "core/protocol/ledger/lineage.h"
#include "core/protocol/ledger/loss_scaling.h"
#include "core/protocol/ledger/meetings.h"
#include "core/protocol/ledger/pass_queue.h"
#include "core/protocol/ledger/pins.h"
#include "core/protocol/ledger/settings.h"
#include "core/protocol/ledger/weighing.h"
#include "core/protocol/wire/shard_set.h"

namespace paceline {
namespace {

constexpr int kEventsKept = 500;
constexpr Version kRoundsPerWholeDigest = 512;

// Only what a worker keeps between incarnations, since a client supplies it.
pb::WorkerRecord RecordFor(const pb::Join& join) {
  pb::WorkerRecord worker;
  worker.set_name(join.name());
  if (!join.has_recalled()) return worker;
  worker.set_member(join.recalled().member());
  worker.set_state(join.recalled().state());
  worker.set_next_clock(join.recalled().next_clock());
  worker.set_trained_below(join.recalled().trained_below());
  worker.set_trained_by(join.recalled().trained_by());
  if (join.recalled().has_cursor()) worker.set_cursor(join.recalled().cursor());
  return worker;
}

const Ledger::Member* FindMember(std::span<const Ledger::Member> members, MemberId id) {
  const auto found = std::ranges::lower_bound(members, id, {}, &Ledger::Member::id);
  return found != members.end() && found->id == id ? &*found : nullptr;
}

pb::WorkerRecord::State StateAfter(const pb::Departure& departure) {
  if (!departure.death().empty()) return pb::WorkerRecord::DEAD;
  return departure.parks() ? pb::WorkerRecord::PARKED : pb::WorkerRecord::LEFT;
}

std::string TuningsError(const pb::Step& step) {
  constexpr size_t kMaxBitmapBytes = kMaxTables / 8;
  if (step.tables().size() > kMaxBitmapBytes) return "it names unknown tables";
  if (step.tunings_size() > kMaxTunings) return "it has too many groups of tables";
  for (const pb::Tuning& tuning : step.tunings()) {
    if (tuning.tables().size() > kMaxBitmapBytes) return "it names unknown tables";
    if (!std::isfinite(tuning.lr_scale()) || tuning.lr_scale() < 0) {
      return "a table's scale is not a finite, positive number";
    }
    if (!(tuning.momentum() >= 0 && tuning.momentum() < 1)) return "a momentum is out of range";
  }
  return "";
}

void TakeRules(const pb::Manifest& manifest, bool trained, pb::LedgerState& state) {
  if (state.rules() < kRulesWithSteppedAt && manifest.rules() >= kRulesWithSteppedAt) {
    // Earlier rules did not tell steps from other changes.
    state.set_stepped_at(state.pins().tables_changed());
  }
  if (state.rules() < kRulesWithAllWrites && manifest.rules() >= kRulesWithAllWrites &&
      trained != (state.stepped_at() > 0)) {
    state.set_stepped_at(trained ? state.version() : 0);  // A restore had left it as it was.
  }
  state.set_rules(manifest.rules());
}

}  // namespace

Ledger::Ledger(pb::LedgerState state) : state_(std::move(state)) {
  if (UnderFirstRules()) state_.set_highest_trained_clock(state_.highest_clock());
  for (int number = 0; number < state_.tables_size(); ++number) IndexTable(number);
  IndexWorkers();
  IndexPasses();
  IndexOutcomes();
}

void Ledger::IndexWorkers() {
  workers_by_name_.clear();
  live_.clear();
  parked_.clear();
  awaited_.clear();
  for (int i = 0; i < state_.workers_size(); ++i) {
    const pb::WorkerRecord& worker = state_.workers(i);
    workers_by_name_[worker.name()] = i;
    if (worker.state() == pb::WorkerRecord::LIVE) live_.push_back({worker.member(), i});
    if (worker.state() == pb::WorkerRecord::PARKED) parked_.push_back({worker.member(), i});
    if (worker.awaited()) awaited_.push_back({worker.member(), i});
  }
  std::ranges::sort(live_, {}, &Member::id);
  std::ranges::sort(parked_, {}, &Member::id);
  std::ranges::sort(awaited_, {}, &Member::id);
}

RoundEffect Ledger::Apply(const pb::Manifest& manifest, const pb::Squares& squares) {
  Insist(manifest.parent() == round() && manifest.version() == version() + 1,
         "a round follows its parent");
  state_.set_version(manifest.version());
  state_.set_round(manifest.round());
  TakeRules(manifest, trained(), state_);
  NoteTerm(manifest, *state_.mutable_terms());
  state_.set_quiet_rounds(manifest.quiet_rounds());
  state_.clear_squares();
  unix_millis_ = manifest.unix_millis();
  if (manifest.has_genesis()) {
    state_.set_shards(manifest.genesis().shards());
    *state_.mutable_settings() = manifest.genesis().settings();
    state_.set_horizon(-1);
    state_.set_highest_clock(-1);
    state_.set_highest_trained_clock(-1);
    ScheduleBound(*state_.mutable_schedule(), 0, manifest.genesis().bound(),
                  ModeIn(manifest.genesis()), 0);
  }
  if (manifest.has_slot_map()) *state_.mutable_slot_map() = manifest.slot_map();
  for (const pb::Event& note : manifest.notes()) Note(note.kind(), note.text());

  // The order matters: a departing worker's steps count, a joiner starts among those who stay, and
  // a boundary is set before the horizon can pass it.
  RoundEffect effect;
  const bool was_restoring = restoring();
  if (!manifest.steps().empty()) {
    ApplySteps(manifest);
    NoteScales(state_, manifest);
    std::set<TableId> skipped = SkippedTables(state_, manifest);
    CountTraining(manifest, !skipped.empty());
    FleetDraft fleet(*this);
    effect.scale = WeighRound(*this, manifest, fleet);
    if (state_.rules() >= kRulesWithTurns) std::move(fleet).MoveInto(state_);
    for (const TableId id : skipped) effect.scale->tables.erase(id);
    effect.scale->skipped = std::move(skipped);
    for (pb::TableRecord& table : *state_.mutable_tables()) {
      NoteMomentum(table, *effect.scale);
      if (table.loader() != 0 && state_.rules() >= kRulesWithRestingLoads)
        effect.scale->loading.insert(TableIdOf(table.spec().name()));
    }
    state_.set_progress(state_.progress() + effect.scale->share);
    if (Clips(manifest)) {
      *state_.mutable_squares() = squares;
      effect.scale->clip =
          ClipRound(*state_.mutable_clipping(), manifest, squares, *effect.scale, state_.rules());
    }
  }
  EvictWhileFull(manifest, effect);
  for (const pb::Departure& departure : manifest.departures()) Depart(departure);
  ApplyJoins(manifest);
  for (const pb::Arrival& arrival : manifest.arrivals()) {
    pb::WorkerRecord& worker = *state_.mutable_workers(workers_by_name_.at(arrival.worker()));
    if (worker.session() == arrival.session()) MoveSeats(state_, worker, arrival.attendance());
  }
  if (manifest.has_auto_bound()) MoveBound(manifest.auto_bound());
  ApplyCommands(manifest, effect);
  AdvanceReshard(manifest, effect);
  MeasureClocks();
  AwaitOnlyInLockstep();
  OpenSeats(state_, InLockstep());
  AdvanceHorizon(manifest.start());
  effect.forgets_counts = state_.rules() >= kRulesWithAssignedCounts;
  effect.adopts = state_.rules() >= kRulesWithKeptStarts && !was_restoring && !restoring();
  effect.sketches_counts =
      state_.rules() < kRulesWithExactCounts && (effect.altered || !effect.uploads.empty());
  if (UnderFirstRules()) return effect;
  NoteTablesChangedBy(effect);
  ExpirePins(*state_.mutable_pins(), unix_millis_);
  DiscardLapsedPieces(effect);
  Forget(manifest, effect);
  UpdateDigest(manifest);
  return effect;
}

void Ledger::ApplySteps(const pb::Manifest& manifest) {
  for (const pb::Step& step : manifest.steps()) {
    pb::WorkerRecord& worker = Live(step.member());
    // This is what makes it exactly once.
    Insist(step.clock() == worker.next_clock(), "a step is at its worker's next clock");
    worker.set_next_clock(step.next_clock());
    worker.set_has_pushed(true);
    if (step.has_loss_scale()) worker.set_scales_loss(true);
    const uint64_t weight = WeightOf(step, state_.shards());
    NoteStepAsBefore(worker, weight, state_);
    if (weight > 0 && state_.rules() >= kRulesWithSteppedAt) state_.set_stepped_at(version());
    if (TouchesAny(step.untouched(), state_.shards()) && state_.rules() >= kRulesWithAllWrites) {
      state_.set_stepped_at(version());
    }
    const bool follows_another =
        worker.trained_by() != 0 && worker.trained_by() != worker.session();
    if (follows_another && step.has_pass() && !step.has_cursor())
      SetOwnBatchesApart(state_, worker);
    if (step.has_cursor()) worker.set_cursor(step.cursor());
    if (!UnderFirstRules()) worker.set_trained_below(step.clock() + 1);
    if (state_.rules() >= kRulesWithAuthors) worker.set_trained_by(worker.session());
    state_.set_highest_clock(std::max(state_.highest_clock(), step.clock()));
    state_.set_examples(state_.examples() + step.examples());
    if (step.of_own_batch()) worker.set_own_batch_version(version());
    state_.set_cleared_stop(std::max(state_.cleared_stop(), step.cleared_stop()));
    if (step.has_pass()) UsePass(worker, step.pass());
  }
}

void Ledger::Depart(const pb::Departure& departure) {
  const MemberId id = departure.member();
  if (FindAwaited(id) != nullptr) return StopAwaiting(id, departure.death());
  std::vector<Member>& present = FindLive(id) != nullptr ? live_ : parked_;
  const Member* found = FindMember(present, id);
  Insist(found != nullptr, "only a member departs");
  const Member member = *found;
  present.erase(present.begin() + (found - present.data()));

  pb::WorkerRecord& worker = *state_.mutable_workers(member.worker);
  worker.set_state(StateAfter(departure));
  worker.set_refused(departure.refused());
  worker.clear_active_progress();
  worker.clear_active_millis();
  if (!UnderFirstRules()) worker.set_gone_version(version());
  MarkSlow(*worker.mutable_share(), departure.slow_items(), departure.lost_retries());
  LeavePass(worker);
  if (HasGone(worker)) ForgetScaler(state_, worker);
  if (!HasGone(worker)) {
    NoteParking(state_, worker);
    parked_.insert(std::ranges::lower_bound(parked_, id, {}, &Member::id), member);
  } else if (!departure.death().empty()) {
    Note("death", fmt::format("{} declared dead at clock {}: {}", worker.name(),
                              worker.next_clock(), departure.death()));
  }
}

void Ledger::Expel(MemberId id, std::string death) {
  pb::Departure departure;
  departure.set_member(id);
  departure.set_death(std::move(death));
  Depart(departure);
}

void Ledger::ApplyJoins(const pb::Manifest& manifest) {
  if (manifest.joins().empty()) return;
  for (const pb::Join& join : manifest.joins()) {
    if (FindLive(join.replaces()) != nullptr) Expel(join.replaces(), "its name was taken over");
    std::erase_if(parked_, [&](Member member) { return member.id == join.replaces(); });
    StopAwaiting(join.replaces());
  }
  MeasureClocks();
  for (const pb::Join& join : manifest.joins()) {
    Insist(Admits(join), "a join is admissible");
    const bool is_new = FindWorker(join.name()) == nullptr;
    const int place = is_new ? AddWorker(RecordFor(join)) : workers_by_name_.at(join.name());
    if (is_new && join.has_recalled()) {
      state_.set_archived_workers(std::max<uint64_t>(state_.archived_workers(), 1) - 1);
    }
    pb::WorkerRecord& worker = *state_.mutable_workers(place);
    if (worker.state() == pb::WorkerRecord::DEAD && !worker.rolled_back()) {
      Note("rejoin", join.name() + " rejoined");
    }
    JoinFleet(*this, state_, worker, join, unix_millis_);
    if (worker.session() != join.session()) ForgetScaler(state_, worker);
    if (!is_new && worker.session() != join.session()) NoteEnded(state_, worker);
    if (worker.session() != join.session()) worker.clear_attendance();
    if (worker.session() != join.session()) worker.clear_unnamed_data_passes();
    if (worker.session() != join.session() && !worker.has_cursor())
      SetOwnBatchesApart(state_, worker);
    worker.clear_rolled_back();
    worker.clear_pass_sequence();
    worker.clear_refused();
    worker.clear_uncounted_steps();
    if (state_.rules() >= kRulesWithAuthors) {
      worker.set_previous_session(is_new ? join.recalled().session() : worker.session());
    }
    worker.set_previous_member(worker.member());
    worker.set_previous_next_clock(worker.next_clock());
    state_.set_last_member(state_.last_member() + 1);
    worker.set_member(state_.last_member());
    worker.set_session(join.session());
    worker.set_default_name(join.default_name());
    worker.set_state(pb::WorkerRecord::LIVE);
    worker.set_has_pushed(false);
    MarkActiveAsBefore(worker, state_);
    // A name never saves two steps at one clock.
    worker.set_next_clock(std::max(state_.median(), worker.next_clock()));
    live_.push_back({worker.member(), place});
  }
}

int Ledger::AddWorker(pb::WorkerRecord worker) {
  const int place = state_.workers_size();
  if (!UnderFirstRules()) worker.set_since_version(version());
  workers_by_name_[worker.name()] = place;
  *state_.add_workers() = std::move(worker);
  return place;
}

void Ledger::MeasureClocks() {
  if (live_.empty()) {
    state_.set_minimum(std::max(state_.minimum(), state_.highest_clock() + 1));
    state_.set_median(state_.minimum());
    state_.clear_upper_median();
    return;
  }
  std::vector<Clock> clocks;
  clocks.reserve(live_.size());
  for (const Member member : live_) clocks.push_back(record(member).next_clock());
  const auto [minimum, highest] = std::ranges::minmax(clocks);
  Insist(minimum >= state_.minimum(), "the minimum never falls");
  state_.set_minimum(minimum);
  state_.set_highest_next_clock(highest);
  state_.set_median(LowerMedian(std::move(clocks)));
  if (state_.rules() < kRulesWithTurns) return;
  std::vector<Clock> of_trainers;
  for (const Member member : live_) {
    if (!record(member).part().only_watches()) of_trainers.push_back(record(member).next_clock());
  }
  state_.set_upper_median(of_trainers.empty() ? state_.median()
                                              : UpperMedian(std::move(of_trainers)));
}

void Ledger::AdvanceHorizon(bool start) {
  if (live_.size() >= state_.settings().min_workers()) state_.set_enough_workers(true);
  if (start && state_.enough_workers()) state_.set_started(true);
  const Clock minimum = state_.minimum();
  if (!state_.started()) return state_.set_horizon(minimum - 1);

  Clock horizon = std::max(state_.highest_clock(), minimum - 1) + state_.settings().window();
  // A later, tighter bound already holds the front back, so nobody can cross its boundary early.
  const Clock first = state_.rules() >= kRulesWithPromptWidening
                          ? FirstBindingClock(state_.schedule(), minimum, state_.horizon())
                          : minimum;
  const int64_t bound = TightestBoundFrom(state_.schedule(), first);
  if (bound != kAsync) horizon = std::min(horizon, minimum + bound);
  state_.set_horizon(std::max(state_.horizon(), horizon));
}

// Hashing all of the state would cost more than the rest of a round, so most rounds hash only what
// they are likely to have changed.
void Ledger::UpdateDigest(const pb::Manifest& manifest) {
  uint64_t digest = state_.digest();
  const auto add = [&](auto... words) { ((digest = Mix(digest + words)), ...); };
  add(round(), state_.minimum(), state_.horizon(), TrainingClock(), state_.examples(),
      std::bit_cast<uint64_t>(state_.progress()), state_.last_member(), state_.catalog_version(),
      live_.size());
  if (state_.has_squares()) add(std::bit_cast<uint64_t>(state_.clipping().running_norm()));
  for (const pb::Command& command : manifest.commands()) {
    add(FindOutcome(command.session(), command.sequence())->error().empty());
  }
  if (version() % kRoundsPerWholeDigest == 0) add(HashOf(state_.SerializeAsString()));
  state_.set_digest(digest);
}

void Ledger::Note(std::string_view kind, std::string text) {
  auto& events = *state_.mutable_events();
  if (events.size() == 2 * kEventsKept) events.DeleteSubrange(0, kEventsKept);
  pb::Event& event = *events.Add();
  event.set_unix_millis(unix_millis_);
  event.set_version(version());
  event.set_kind(std::string(kind));
  event.set_text(std::move(text));
}

std::string Ledger::StepError(const pb::Step& step) const {
  if (step.clock() > state_.horizon()) return "its clock is past the horizon";
  if (BoundAt(state_.schedule(), step.clock()) != step.bound())
    return "its mode is not its clock's";
  if (step.next_clock() <= step.clock() || step.next_clock() > state_.horizon() + kMaxBound) {
    return "its next clock is out of range";
  }
  if (step.cursor().size() > kMaxCursorBytes) return "its cursor is too long";
  if (step.untouched().size() > state_.shards() / 8 + 1) return "it names unknown shards";
  if (!std::isfinite(step.read_progress()) || !std::isfinite(step.tower_progress()) ||
      !std::isfinite(step.lr_scale()) || step.lr_scale() < 0) {
    return "its scale is not a finite, positive number";
  }
  if (!IsClipNorm(step.clip_norm())) return "its clip_norm is out of range";
  if (!(step.loss_scale().scale() >= 0)) return "its loss scale is negative";
  return TuningsError(step);
}

bool Ledger::Admits(const pb::Join& join) const {
  if (restoring()) return false;
  const pb::WorkerRecord* worker = FindWorker(join.name());
  if (worker == nullptr) {
    const pb::WorkerRecord& recalled = join.recalled();
    return join.absent_at() >= ForgottenSince(join.name()) &&
           join.replaces() == recalled.member() && FindLive(join.replaces()) == nullptr &&
           FindParked(join.replaces()) == nullptr && recalled.cursor().size() <= kMaxCursorBytes &&
           recalled.next_clock() <= state_.horizon() + kMaxBound;
  }
  return join.replaces() == worker->member() &&
         (worker->session() != join.session() || worker->state() != pb::WorkerRecord::LIVE);
}

const pb::WorkerRecord* Ledger::FindLive(MemberId id) const {
  const Member* member = FindMember(live_, id);
  return member == nullptr ? nullptr : &record(*member);
}

const pb::WorkerRecord* Ledger::FindParked(MemberId id) const {
  const Member* member = FindMember(parked_, id);
  return member == nullptr ? nullptr : &record(*member);
}

const pb::WorkerRecord* Ledger::FindAwaited(MemberId id) const {
  const Member* member = FindMember(awaited_, id);
  return member == nullptr ? nullptr : &record(*member);
}

pb::WorkerRecord& Ledger::Live(MemberId id) {
  const Member* member = FindMember(live_, id);
  Insist(member != nullptr, "a step's worker is live");
  return *state_.mutable_workers(member->worker);
}

const pb::WorkerRecord* Ledger::FindWorker(std::string_view name) const {
  const auto found = workers_by_name_.find(absl::string_view(name.data(), name.size()));
  return found == workers_by_name_.end() ? nullptr : &state_.workers(found->second);
}

const pb::Outcome* Ledger::FindOutcome(Peer session, uint64_t sequence) const {
  const auto found = outcomes_.find({session, sequence});
  return found == outcomes_.end() ? nullptr : &state_.outcomes(found->second);
}

}  // namespace paceline
