#include "protocol/client/membership.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/ledger/schedule.h"
#include "protocol/wire/fleet_size.h"
#include "protocol/wire/laggard.h"
#include "protocol/wire/shard_set.h"

namespace paceline {

using Fate = StepFate::State;

Membership::Membership(std::string name, Host& host, const JobView& job, Neighbour& neighbour,
                       CommandQueue& commands, std::function<void()> beat)
    : name_(std::move(name)),
      host_(host),
      job_(job),
      neighbour_(neighbour),
      beat_(std::move(beat)),
      pass_(job, commands, member_) {}

void Membership::OnView() {
  if (state_ != State::kJoining && state_ != State::kLive && state_ != State::kDead) return;
  const pb::WorkerRecord& record = job_.ledger.worker();
  if (record.session() != job_.session) {
    if (member_ == 0) {
      forerunner_ = record.session();
      return;
    }
    state_ = State::kReplaced;
    beat_();  // The successor waits to hear that this worker knows.
    if (record.previous_member() != member_) return Settle(0, Fate::kUnknown);
    return Settle(record.previous_next_clock(), Fate::kDropped);
  }
  const bool joined = record.member() != member_;
  if (joined) {
    member_ = record.member();
    next_clock_ = record.next_clock();
    state_ = State::kLive;
    refusal_.clear();
  }
  if (state_ != State::kLive) return;
  if (record.state() != pb::WorkerRecord::LIVE) {
    state_ = leaving_ ? State::kLeft : State::kDead;
    return Settle(record.next_clock(), Fate::kDropped);
  }
  const bool had_unsaved = !unsaved_.empty();
  Settle(record.next_clock(), std::nullopt);
  PursuePass();
  if (leaving_ && unsaved_.empty() && (had_unsaved || joined)) beat_();
}

// Only the ledger ends a step: a round that its coordinator abandoned may still commit.
void Membership::Settle(Clock saved_below, std::optional<Fate> the_rest) {
  for (; !unsaved_.empty(); unsaved_.pop_front()) {
    const Unsaved& oldest = unsaved_.front();
    const bool saved = oldest.step.clock() < saved_below;
    if (!saved && !the_rest) return;
    oldest.fate->state = saved ? Fate::kSaved : *the_rest;
    if (!saved && refusal_.empty()) refusal_ = neighbour_.Refusal(oldest.key());
    oldest.fate->refusal = refusal_;
    neighbour_.Remove(oldest.key());
  }
}

std::optional<OpenStep> Membership::TryBegin() {
  PACELINE_CHECK(!open_);
  if (state_ == State::kDead) {
    state_ = State::kJoining;
    beat_();
  }
  if (state_ != State::kLive || leaving_) return std::nullopt;
  const pb::LedgerView& view = job_.ledger;
  if (next_clock_ > view.horizon()) {
    Wait(pb::WorkerBeat::GATE);
    return std::nullopt;
  }
  const int64_t bound = BoundAt(view.schedule(), next_clock_).value();
  if (unsaved_.size() >= view.window() ||
      !pass_.PrepareOffer(bound, UnsavedInPass(), host_.Now() - pushed_at_)) {
    Wait(pb::WorkerBeat::COMMIT);
    return std::nullopt;
  }
  StopWaiting();
  open_ = {.member = member_, .clock = next_clock_, .bound = bound};
  highest_begun_ = std::max(highest_begun_, next_clock_);
  timer_.Begin(host_.Now(), bound == kLockstep);
  // In lockstep everyone begins at once, and no round can depend on the news.
  if (!Staging() && bound != kLockstep && !IsLargeFleet(view.live_workers())) beat_();
  return open_;
}

bool Membership::OutOfTime() {
  return open_ && open_->bound != kAsync && timer_.OutOfTime(host_.Now(), job_.pace_seconds);
}

std::shared_ptr<const StepFate> Membership::Push(StepContents contents) {
  PACELINE_CHECK(open_.has_value());
  const auto fate = std::make_shared<StepFate>(StepFate{.step = *open_});
  open_.reset();
  pushed_at_ = host_.Now();
  const double done = pass_.PartOfBatch(contents.items_used);
  totals_.set_busy_seconds(totals_.busy_seconds() + ToSeconds(timer_.End(pushed_at_, done)));
  totals_.set_steps(totals_.steps() + 1);
  if (contents.loss) {
    const uint64_t examples = std::max<uint64_t>(contents.examples, 1);
    totals_.set_loss(totals_.loss() + *contents.loss * static_cast<double>(examples));
    totals_.set_loss_examples(totals_.loss_examples() + examples);
  }
  if (state_ != State::kLive) {
    fate->state = Fate::kDropped;
    fate->refusal = refusal_;
    return fate;
  }

  pb::Step step;
  step.set_member(member_);
  step.set_clock(fate->step.clock);
  step.set_next_clock(next_clock_ = NextClockAfter(step.clock(), contents.catch_up));
  step.set_bound(fate->step.bound);
  step.set_untouched(UntouchedBy(contents.slices, job_.shards));
  step.set_examples(contents.examples);
  if (contents.cursor) step.set_cursor(*std::move(contents.cursor));
  if (contents.read_progress) step.set_read_progress(*contents.read_progress);
  if (contents.lr_scale != 1) step.set_lr_scale(contents.lr_scale);
  pass_.FillStep(step, contents.items_used, unsaved_.size(),
                 IsLaggard(timer_.whole_step_seconds(), job_.pace_seconds));
  unsaved_.push_back({std::move(step), fate});
  neighbour_.Add(unsaved_.back().key(), std::move(contents.slices));
  if (!Staging()) beat_();
  return fate;
}

Clock Membership::NextClockAfter(Clock clock, bool catch_up) const {
  if (!catch_up) return clock + 1;
  const Clock fleet = std::max(clock, job_.ledger.median()) + 1;
  return std::min(fleet, FirstLockstepClockFrom(job_.ledger.schedule(), clock + 1).value_or(fleet));
}

void Membership::WaitForCommit() { Wait(pb::WorkerBeat::COMMIT); }

void Membership::Wait(pb::WorkerBeat::Wait wait) {
  if (wait == wait_) return;
  if (wait_ == pb::WorkerBeat::NOTHING) waiting_since_ = host_.Now();
  wait_ = wait;
  // Its last beat named the clock that it wants, which is enough to have the gate opened.
  if (wait == pb::WorkerBeat::GATE && IsLargeFleet(job_.ledger.live_workers())) return;
  if (!Staging()) beat_();
}

void Membership::StopWaiting() {
  if (std::exchange(wait_, pb::WorkerBeat::NOTHING) == pb::WorkerBeat::NOTHING) return;
  totals_.set_blocked_seconds(totals_.blocked_seconds() + ToSeconds(host_.Now() - waiting_since_));
}

// If so, a beat is about to go out anyway.
bool Membership::Staging() const {
  return !unsaved_.empty() && !neighbour_.Staged(unsaved_.back().key());
}

void Membership::Leave() {
  open_.reset();
  if (std::exchange(leaving_, true)) return;
  const bool never_asked = state_ == State::kJoining && job_.ledger.version() == 0;
  if (state_ == State::kDead || never_asked) state_ = State::kLeft;
  beat_();
}

void Membership::JoinPass(std::string name, uint64_t items, uint64_t batch, uint64_t chunk) {
  if (pass_.Choose(std::move(name), items, batch, chunk)) PursuePass();
}

// Joining gives back the share of the last pass, so steps that used it must be saved first.
void Membership::PursuePass() {
  if (pass_.Pursue(/*may_ask=*/state_ == State::kLive && unsaved_.empty())) beat_();
}

PassShare::Unsaved Membership::UnsavedInPass() const {
  PassShare::Unsaved total{.steps = unsaved_.size()};
  for (const Unsaved& unsaved : unsaved_) {
    total.items_used += unsaved.step.pass().used();
    total.releases = total.releases || unsaved.step.pass().release();
  }
  return total;
}

void Membership::CountRead(Clock clock, Clock minimum) {
  timer_.OnRead(host_.Now());
  totals_.set_reads(totals_.reads() + 1);
  totals_.set_read_age(totals_.read_age() +
                       static_cast<double>(std::max<Clock>(clock - minimum, 0)));
}

void Membership::FillBeat(pb::WorkerBeat& beat) const {
  beat.set_name(name_);
  beat.set_begun(highest_begun_);
  *beat.mutable_totals() = totals_;
  if (state_ == State::kJoining && job_.ledger.version() > 0) {
    beat.set_join_replacing(job_.ledger.worker().member());
  }
  if (state_ != State::kLive) return;
  beat.set_member(member_);
  // An earlier primary may have taken a refused step, so only leaving can settle it.
  beat.set_leaving(unsaved_.empty() ? leaving_
                                    : !neighbour_.Refusal(unsaved_.front().key()).empty());
  beat.set_wait(leaving_ ? pb::WorkerBeat::COMMIT : wait_);
  beat.set_wanted_clock(next_clock_);
  beat.set_step_seconds(timer_.whole_step_seconds());
  for (const Unsaved& unsaved : unsaved_) {
    if (!neighbour_.Staged(unsaved.key())) break;
    pb::Step& ready = *beat.add_ready() = unsaved.step;
    if (const pb::Group* group = neighbour_.GroupOf(unsaved.key())) *ready.mutable_group() = *group;
  }
}

}  // namespace paceline
