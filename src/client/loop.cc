// The part of a worker that begins steps, pauses between them and stops.
#include <absl/cleanup/cleanup.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "client/worker_state.h"
#include "core/model/size_limits.h"

namespace paceline {
namespace {

constexpr const char* kStopped =
    "a worker has stopped the job: no step begins, unless the stop has a name and clear_stop() "
    "lifts it";
constexpr const char* kRolledBack =
    "the job was rolled back to a checkpoint, with this worker's cursor and every pass";

StepKind KindOf(const StepOptions& options) {
  if (!options.catch_up) return pb::WorkerBeat::EVERY_CLOCK;
  return options.redoes_drops ? pb::WorkerBeat::REDONE : pb::WorkerBeat::SKIPPABLE;
}

bool HasUnnamedData(const Pass& pass) {
  return pass.fingerprint.empty() && !pass.listing && pass.items > 0 && !pass.may_be_finished;
}

pb::Command::JoinPass Describe(const Worker::State& worker, const Pass& pass) {
  pb::Command::JoinPass join;
  join.set_name(pass.name);
  join.set_items(pass.items);
  join.set_chunk(pass.chunk);
  join.set_fingerprint(pass.fingerprint);
  if (pass.shuffle) join.set_shuffle(*pass.shuffle);
  if (pass.listing) join.set_listing_hash(pass.listing->state().hash);
  join.set_want(pass.ahead);
  join.set_until(pass.until);
  if (HasUnnamedData(pass)) join.set_first_member(worker.first_member);
  return join;
}

std::string WhenFinished(const pb::Outcome& outcome) {
  const std::time_t seconds = outcome.pass_finished_unix_millis() / 1000;
  return seconds == 0 ? "" : fmt::format(", at {:%Y-%m-%d %H:%M:%S} UTC", fmt::gmtime(seconds));
}

// With no fingerprint, nobody can tell a restarted worker from a name that is used again for new
// data. A worker that was connected while the pass ran belongs to the run that trained it.
void RequireKnownData(const Worker::State& worker, const Pass& pass, const pb::Outcome& finished) {
  if (!HasUnnamedData(pass)) return;
  if (finished.pass_finish_number() > worker.found_finished) return;
  throw InvalidArgument(fmt::format(
      "pass '{}' was finished before this worker connected{}, and has no fingerprint to say "
      "whether this is the same data. Give new data a new name. So that restarts and late workers "
      "skip the same data, give the pass any text that names it, as in fingerprint=\"clicks of "
      "May 3\"",
      pass.name, WhenFinished(finished)));
}

void ExplainEmptyPass(Driver& driver, const Pass& pass, const pb::Outcome& finished) {
  if (pass.items == 0) return;
  driver.Log(fmt::format(
      "pass '{}' was finished earlier{}, so this loop trains nothing. Each epoch, and each day's "
      "data, needs a name of its own{}",
      pass.name, WhenFinished(finished),
      pass.fingerprint.empty() ? ". A pass with a fingerprint refuses other data" : ""));
}

// Runs under the driver's lock. True once `step` is begun, the pass is done or the job is stopped.
// `pass` may be null.
bool TryToBegin(Worker::State& worker, Session& session, const Pass* pass, Step::State& step) {
  Membership& membership = worker.Usable(session);
  worker.ThrowIfPaused();
  if (!membership.refusal().empty() && worker.told_refused < membership.refused_member()) {
    worker.ThrowRefused(membership.refused_member(), membership.refusal());
  }
  const Version rollback = session.view().rolled_back_at();
  if (std::exchange(worker.told_rollback, rollback) != rollback && worker.latest)
    worker.driver.Log(kRolledBack);
  if (std::exchange(worker.open, false)) membership.AbandonStep();
  membership.stops().Heed();
  if (membership.stopped()) {
    if (!std::exchange(worker.told_stopped, true)) worker.driver.Log(kStopped);
    membership.EndLoop();
    return true;
  }
  if (pass == nullptr) {
    membership.pass().Interrupt();
  } else {
    membership.JoinPass(Describe(worker, *pass), pass->batch,
                        pass->listing ? pass->listing->state().parts : nullptr);
    PassShare& share = membership.pass();
    if (const std::string notice = share.TakeNotice(); !notice.empty()) worker.driver.Log(notice);
    if (!share.error().empty()) throw InvalidArgument(share.error());
    if (share.Done()) {
      worker.finished_examples = share.FinalExamples();
      const bool again = std::exchange(worker.finished_pass, pass->name) == pass->name;
      const std::optional<pb::Outcome> earlier = share.finished_earlier();
      membership.EndLoop();
      membership.LeavePass();
      if (earlier) RequireKnownData(worker, *pass, *earlier);
      if (earlier && (again || !earlier->pass_verified()))
        ExplainEmptyPass(worker.driver, *pass, *earlier);
      return true;
    }
  }
  const std::optional<OpenStep> begun = membership.TryBegin(KindOf(step.options));
  if (!begun) return false;
  worker.latest = step.step = *begun;
  worker.open = true;
  if (pass != nullptr) worker.finished_examples = 0;
  step.turn = ++worker.turn;
  step.in_pass = pass != nullptr;
  if (step.in_pass && pass->shuffle) step.shuffle.emplace(pass->items, *pass->shuffle);
  step.CopyOffer(membership);
  return true;
}

std::optional<Step> Begin(const std::shared_ptr<Worker::State>& worker, const Pass* pass,
                          const StepOptions& options) {
  const auto step = std::make_shared<Step::State>();
  step->worker = worker;
  step->options = options;
  const absl::Cleanup stop_waiting = [&] {
    if (step->turn == 0) worker->StopWaiting();
  };
  worker->driver.Await("to begin a step", DeadlineAfter(options.timeout),
                       [&](Session& session) { return TryToBegin(*worker, session, pass, *step); });
  return step->turn == 0 ? std::nullopt : std::optional(Step(step));
}

// Whether the step has less than a batch, and the pass no more to fill it with.
bool IsLeftOver(Step& step, uint64_t batch, Timeout timeout) {
  const auto offered = [&] {
    uint64_t count = 0;
    for (const Range& range : step.items()) count += range.end - range.begin;
    return count;
  };
  if (const uint64_t count = offered(); count < batch) step.extend(batch - count, timeout);
  return offered() < batch;
}

// `name` is empty for a final stop. False if it counts as one that the worker has cleared.
bool Stop(Worker::State& worker, std::string name, Timeout timeout) {
  pb::Command command = worker.With(
      [&](Membership& membership) { return membership.stops().Request(std::move(name)); });
  command.set_author(worker.driver.config().worker_name);
  worker.driver.Run("to stop the job", std::move(command), DeadlineAfter(timeout));
  return worker.driver.With([](Session& session) {
    session.membership().stops().Heed();
    return session.membership().stopped();
  });
}

}  // namespace

Step Worker::begin(Timeout timeout) {
  return next({.catch_up = false, .trim = false, .timeout = timeout});
}

Step Worker::next(const StepOptions& options) {
  std::optional<Step> step = Begin(state_, nullptr, options);
  if (!step) throw Stopped(kStopped);
  return *std::move(step);
}

std::optional<Step> Worker::next(const Pass& pass, const StepOptions& options) {
  CheckName("a pass", pass.name);
  if (pass.batch == 0) throw InvalidArgument("a pass needs a batch of 1 item or more");
  if (pass.listing && (pass.items > 0 || pass.shuffle)) {
    throw InvalidArgument("a pass with a listing takes neither items nor shuffle");
  }
  if (pass.fingerprint.size() > kMaxNameBytes) {
    throw InvalidArgument(fmt::format("a fingerprint has {} bytes at most, not {}: give a hash",
                                      kMaxNameBytes, pass.fingerprint.size()));
  }
  while (true) {
    std::optional<Step> step = Begin(state_, &pass, options);
    if (!step || !pass.drop_last || !IsLeftOver(*step, pass.batch, options.timeout)) return step;
    // After take(), each worker may be left with part of a batch. Together they make whole ones.
    const bool is_for_another = state_->driver.With(
        [](Session& session) { return session.membership().pass().HasMoreThanOffer(); });
    if (is_for_another) step->take(0);
    step->push();
  }
}

void Worker::pause(Timeout timeout) {
  State& worker = *state_;
  const Deadline deadline = DeadlineAfter(timeout);
  worker.driver.With([&](Session& session) { worker.Pause(session.membership()); });
  absl::Cleanup undo = [&] { resume(); };
  worker.AwaitPushes(deadline);
  worker.driver.Await("for a call that timed out to take effect", deadline,
                      [](const Session& session) { return !session.HasStrayWrite(); });
  std::move(undo).Cancel();
}

void Worker::resume() {
  state_->driver.With([&](Session& session) {
    if (state_->pauses == 0) throw InvalidArgument("the worker is not paused");
    state_->Resume(session.membership());
  });
}

void Worker::stop_job(Timeout timeout) { Stop(*state_, "", timeout); }

void Worker::stop_job(std::string_view name, Timeout timeout) {
  CheckName("a stop", name);
  if (Stop(*state_, std::string(name), timeout)) return;
  state_->driver.Log(fmt::format(
      "this worker has cleared stop '{}' already, and the call counts as that same stop. Each "
      "further stop needs a name of its own",
      name));
}

bool Worker::came_late() const {
  return state_->driver.With(
      [](Session& session) { return session.membership().pass().came_late(); });
}

uint64_t Worker::finished_examples() const {
  return state_->driver.With([&](Session&) { return state_->finished_examples; });
}

PassProgress Step::pass_progress() const {
  if (!state_->in_pass) throw InvalidArgument("only a step of a pass knows its progress");
  return state_->With([&](const Membership& membership) {
    const PassShare& share = membership.pass();
    const double trained = share.TrainedBatches(state_->examples.of_batch);
    const bool counts = state_->examples.of_batch > 0;
    return PassProgress{trained, counts ? trained + share.batches_left() : share.all_batches(),
                        membership.sharers(), share.all_batches()};
  });
}

uint32_t Worker::live_workers() const {
  return state_->driver.With([](const Session& session) { return session.view().live_workers(); });
}

uint32_t Worker::min_workers() const {
  return state_->driver.With([](const Session& session) { return session.view().min_workers(); });
}

uint32_t Worker::shards() const { return state_->driver.config().shards; }

Position Worker::position() const {
  return state_->driver.With([](Session& session) {
    return Position{session.view().rolled_back_at(), session.membership().TrainedBelow()};
  });
}

bool Worker::stopped() const {
  return state_->driver.With([](Session& session) {
    session.membership().stops().Heed();
    return session.membership().stopped();
  });
}

void Worker::clear_stop() {
  // The script may know of a stop from elsewhere, which would then end its next phase.
  if (!state_->With([](Membership& membership) { return membership.stops().IsAnyKnown(); })) {
    state_->driver.Barrier(std::nullopt);
  }
  state_->With([&](Membership& membership) {
    if (membership.stops().IsFinal()) {
      throw InvalidArgument(
          "a stop with no name is final. To train on after a stop, give it a name in every worker "
          "that makes it, as in stop_job(\"warm-up\")");
    }
    membership.stops().Clear();
    state_->told_stopped = false;
  });
}

}  // namespace paceline
