#include "protocol/ledger/ledger.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/check.h"
#include "base/median.h"
#include "protocol/ledger/pass_queue.h"
#include "protocol/ledger/rules.h"
#include "protocol/ledger/settings.h"
#include "protocol/ledger/weighing.h"

namespace paceline {
namespace {

constexpr int kEventsKept = 500;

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

}  // namespace

Ledger::Ledger(pb::LedgerState state) : state_(std::move(state)) {
  for (int i = 0; i < state_.workers_size(); ++i) {
    const pb::WorkerRecord& worker = state_.workers(i);
    workers_by_name_[worker.name()] = i;
    if (worker.state() == pb::WorkerRecord::LIVE) live_.push_back({worker.member(), i});
    if (worker.state() == pb::WorkerRecord::PARKED) parked_.push_back({worker.member(), i});
  }
  std::ranges::sort(parked_, {}, &Member::id);
  std::ranges::sort(live_, {}, &Member::id);
  for (int number = 0; number < state_.tables_size(); ++number) IndexTable(number);
  if (state_.rules() == kFirstRules) state_.set_highest_trained_clock(state_.highest_clock());
  IndexOutcomes();
}

RoundEffect Ledger::Apply(const pb::Manifest& manifest) {
  PACELINE_CHECK(manifest.parent() == round() && manifest.version() == version() + 1);
  state_.set_version(manifest.version());
  state_.set_round(manifest.round());
  state_.set_rules(manifest.rules());
  unix_millis_ = manifest.unix_millis();
  if (manifest.has_genesis()) {
    state_.set_shards(manifest.genesis().shards());
    *state_.mutable_settings() = manifest.genesis().settings();
    state_.set_horizon(-1);
    state_.set_highest_clock(-1);
    state_.set_highest_trained_clock(-1);
    ScheduleBound(*state_.mutable_schedule(), 0, manifest.genesis().bound(), 0);
  }
  if (manifest.has_seating()) *state_.mutable_seating() = manifest.seating();
  for (const pb::Event& note : manifest.notes()) Note(note.kind(), note.text());

  // The order matters: a departing worker's steps count, a joiner starts among those who stay, and
  // a boundary is set before the horizon can pass it.
  RoundEffect effect;
  if (!manifest.steps().empty()) {
    ApplySteps(manifest);
    CountTraining(manifest);
    effect.scale = WeighRound(*this, manifest);
    state_.set_progress(state_.progress() + effect.scale->share);
  }
  for (const pb::Departure& departure : manifest.departures()) Depart(departure);
  ApplyJoins(manifest);
  ApplyCommands(manifest, effect);
  MeasureClocks();
  AdvanceHorizon(manifest.start());
  return effect;
}

void Ledger::ApplySteps(const pb::Manifest& manifest) {
  for (const pb::Step& step : manifest.steps()) {
    pb::WorkerRecord& worker = Live(step.member());
    PACELINE_CHECK(step.clock() == worker.next_clock());  // This is what makes it exactly once.
    worker.set_next_clock(step.next_clock());
    worker.set_has_pushed(true);
    // An idle worker still counts in a clock's weight.
    const uint64_t weight = WeightOf(step, state_.shards());
    if (weight > 0 || state_.rules() == kFirstRules) worker.set_last_examples(weight);
    if (step.has_cursor()) worker.set_cursor(step.cursor());
    state_.set_highest_clock(std::max(state_.highest_clock(), step.clock()));
    state_.set_examples(state_.examples() + step.examples());

    pb::PassRecord* pass = step.has_pass() ? MutablePass(worker.pass()) : nullptr;
    if (pass == nullptr) continue;
    SaveItems(*pass, *worker.mutable_share(), step.pass().used());
    if (step.pass().release()) {
      ReturnShare(*pass, *worker.mutable_share());
    } else {
      TopUpShare(*pass, *worker.mutable_share(), step.pass().want(), live_.size());
    }
  }
}

void Ledger::CountTraining(const pb::Manifest& manifest) {
  if (state_.rules() == kFirstRules) {
    return state_.set_highest_trained_clock(state_.highest_clock());
  }
  const Clock before = state_.highest_trained_clock();
  std::set<Clock> trained;
  for (const pb::Step& step : manifest.steps()) {
    if (step.clock() > before && WeightOf(step, state_.shards()) > 0) trained.insert(step.clock());
  }
  if (trained.empty()) return;
  state_.set_highest_trained_clock(*trained.rbegin());
  state_.set_idle_clocks(state_.idle_clocks() + (*trained.rbegin() - before) - std::ssize(trained));
}

void Ledger::Depart(const pb::Departure& departure) {
  const MemberId id = departure.member();
  std::vector<Member>& present = FindLive(id) != nullptr ? live_ : parked_;
  const Member* found = FindMember(present, id);
  PACELINE_CHECK(found != nullptr);
  const Member member = *found;
  present.erase(present.begin() + (found - present.data()));

  pb::WorkerRecord& worker = *state_.mutable_workers(member.worker);
  worker.set_state(StateAfter(departure));
  if (pb::PassRecord* pass = MutablePass(worker.pass())) {
    MarkSlow(*worker.mutable_share(), departure.slow_items());
    ReturnShare(*pass, *worker.mutable_share());
  }
  worker.clear_pass();
  if (!HasGone(worker)) {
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
  }
  MeasureClocks();
  for (const pb::Join& join : manifest.joins()) {
    PACELINE_CHECK(Admits(join));
    const auto [entry, is_new] = workers_by_name_.try_emplace(join.name(), state_.workers_size());
    if (is_new) state_.add_workers()->set_name(join.name());
    pb::WorkerRecord& worker = *state_.mutable_workers(entry->second);
    if (worker.state() == pb::WorkerRecord::DEAD) Note("rejoin", join.name() + " rejoined");
    worker.set_previous_member(worker.member());
    worker.set_previous_next_clock(worker.next_clock());
    state_.set_last_member(state_.last_member() + 1);
    worker.set_member(state_.last_member());
    worker.set_session(join.session());
    worker.set_default_name(join.default_name());
    worker.set_state(pb::WorkerRecord::LIVE);
    worker.set_has_pushed(false);
    // A name never saves two steps at one clock.
    worker.set_next_clock(std::max(state_.median(), worker.next_clock()));
    live_.push_back({worker.member(), entry->second});
  }
}

void Ledger::MeasureClocks() {
  if (live_.empty()) {
    state_.set_minimum(std::max(state_.minimum(), state_.highest_clock() + 1));
    state_.set_median(state_.minimum());
    return;
  }
  std::vector<Clock> clocks;
  clocks.reserve(live_.size());
  for (const Member member : live_) clocks.push_back(record(member).next_clock());
  const auto [minimum, highest] = std::ranges::minmax(clocks);
  PACELINE_CHECK(minimum >= state_.minimum());
  state_.set_minimum(minimum);
  state_.set_highest_next_clock(highest);
  state_.set_median(LowerMedian(std::move(clocks)));
}

void Ledger::AdvanceHorizon(bool start) {
  if (live_.size() >= state_.settings().min_workers()) state_.set_enough_workers(true);
  if (start && state_.enough_workers()) state_.set_started(true);
  const Clock minimum = state_.minimum();
  if (!state_.started()) return state_.set_horizon(minimum - 1);

  Clock horizon = std::max(state_.highest_clock(), minimum - 1) + state_.settings().window();
  // A later, tighter bound already holds the front back, so nobody can cross its boundary early.
  const int64_t bound = TightestBoundFrom(state_.schedule(), minimum);
  if (bound != kAsync) horizon = std::min(horizon, minimum + bound);
  state_.set_horizon(std::max(state_.horizon(), horizon));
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
  if (!std::isfinite(step.read_progress()) || !std::isfinite(step.lr_scale()) ||
      step.lr_scale() < 0) {
    return "its scale is not a finite, positive number";
  }
  return TuningsError(step);
}

bool Ledger::Admits(const pb::Join& join) const {
  if (restoring()) return false;
  const pb::WorkerRecord* worker = FindWorker(join.name());
  if (worker == nullptr) return join.replaces() == 0;
  return join.replaces() == worker->member() &&
         (worker->session() != join.session() || worker->state() != pb::WorkerRecord::LIVE);
}

bool Ledger::HasFinished(const pb::Command::JoinPass& join) const {
  const pb::PassRecord* pass = FindPass(join.name());
  return pass != nullptr && pass->items() == join.items() && pass->saved() == pass->items();
}

const pb::WorkerRecord* Ledger::FindLive(MemberId id) const {
  const Member* member = FindMember(live_, id);
  return member == nullptr ? nullptr : &record(*member);
}

const pb::WorkerRecord* Ledger::FindParked(MemberId id) const {
  const Member* member = FindMember(parked_, id);
  return member == nullptr ? nullptr : &record(*member);
}

pb::WorkerRecord& Ledger::Live(MemberId id) {
  const Member* member = FindMember(live_, id);
  PACELINE_CHECK(member != nullptr);
  return *state_.mutable_workers(member->worker);
}

const pb::WorkerRecord* Ledger::FindWorker(std::string_view name) const {
  const auto found = workers_by_name_.find(absl::string_view(name.data(), name.size()));
  return found == workers_by_name_.end() ? nullptr : &state_.workers(found->second);
}

std::optional<uint32_t> Ledger::TableNumber(TableId table) const {
  const auto found = table_numbers_.find(table);
  return found == table_numbers_.end() ? std::nullopt : std::optional(found->second);
}

void Ledger::IndexTable(uint32_t number) {
  const pb::TableSpec& spec = state_.tables(static_cast<int>(number)).spec();
  catalog_[TableIdOf(spec.name())] = spec;
  table_numbers_[TableIdOf(spec.name())] = number;
}

const pb::PassRecord* Ledger::FindPass(std::string_view name) const {
  const auto& passes = state_.passes();
  const auto found = std::find_if(passes.rbegin(), passes.rend(),
                                  [&](const pb::PassRecord& pass) { return pass.name() == name; });
  return found == passes.rend() ? nullptr : &*found;
}

pb::PassRecord* Ledger::MutablePass(std::string_view name) {
  return const_cast<pb::PassRecord*>(FindPass(name));
}

const pb::Outcome* Ledger::FindOutcome(Peer session, uint64_t sequence) const {
  const auto found = outcomes_.find({session, sequence});
  return found == outcomes_.end() ? nullptr : &state_.outcomes(found->second);
}

}  // namespace paceline
