#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "client/tables.h"
#include "client/worker_state.h"
#include "model/routing.h"
#include "model/size_limits.h"
#include "protocol/ledger/settings.h"

namespace paceline {
namespace {

constexpr Duration kLeaveTimeout = 10s;
constexpr Duration kForerunnerTimeout = 5s;
constexpr Duration kHurriedLeaveTimeout = 1s;

// A coordinator could not even parse a message with a name that is not UTF-8.
void CheckName(std::string_view whose, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameBytes ||
      !google::protobuf::internal::IsStructurallyValidUTF8(std::string(name))) {
    throw InvalidArgument(
        fmt::format("{} needs a name of 1 to {} bytes of UTF-8", whose, kMaxNameBytes));
  }
}

// Runs under the driver's lock. True once `step` is begun, or the pass is done.
// A pass with no name stands for none.
bool TryToBegin(Worker::State& worker, Session& session, const Pass& pass, Step::State& step) {
  Membership& membership = worker.Usable(session);
  if (!membership.refusal().empty() && worker.told_refused != membership.member()) {
    worker.ThrowRefused(membership.member(), membership.refusal());
  }
  if (worker.open) {
    const pb::WorkerRecord& record = session.view().worker();
    if (worker.latest_pass != pass.name || record.state() != pb::WorkerRecord::LIVE) {
      membership.Push({});
      worker.open = false;
    }
  }
  if (!worker.open) {
    if (pass.name.empty()) {
      membership.LeavePass();
    } else {
      membership.JoinPass(pass.name, pass.items, pass.batch, pass.chunk);
    }
    if (!membership.pass().error().empty()) throw InvalidArgument(membership.pass().error());
    if (membership.pass().Done()) return true;
    const std::optional<OpenStep> begun = membership.TryBegin();
    if (!begun) return false;
    worker.latest = begun;
    worker.latest_pass = pass.name;
    worker.open = true;
  }
  step.step = *worker.latest;
  step.turn = ++worker.turn;
  step.in_pass = !pass.name.empty();
  if (pass.shuffle) step.shuffle.emplace(pass.items, *pass.shuffle);
  for (const pb::Range& range : membership.pass().offer()) *step.offer.Add() = range;
  return true;
}

std::optional<Step> Begin(const std::shared_ptr<Worker::State>& worker, const Pass& pass,
                          const StepOptions& options) {
  auto step = std::make_shared<Step::State>(Step::State{.worker = worker, .options = options});
  const absl::Cleanup stop_waiting = [&] {
    if (step->turn == 0) worker->StopWaiting();
  };
  worker->driver.Await("to begin a step", DeadlineAfter(options.timeout),
                       [&](Session& session) { return TryToBegin(*worker, session, pass, *step); });
  return step->turn == 0 ? std::nullopt : std::optional(Step(step));
}

// Waits until a worker that this one replaces knows it, so that its very next call fails.
void LetForerunnerHear(Driver& driver, Deadline deadline) {
  const Peer forerunner =
      driver.With([](Session& session) { return session.membership().forerunner(); });
  const Time latest = std::min(deadline.value_or(Time::max()), *DeadlineAfter(kForerunnerTimeout));
  try {
    if (forerunner != 0) driver.Barrier(latest, forerunner);
  } catch (const Unavailable&) {
    return;  // The join stands all the same.
  }
}

void ThrowForUnseenDrops(Worker::State& worker) {
  std::vector<Clock> clocks;
  worker.driver.With([&](Session&) {
    for (const std::shared_ptr<Pushed>& pushed : worker.dropped) {
      if (pushed->drop_seen.exchange(true)) continue;
      const StepFate& fate = *pushed->fate;
      if (!fate.refusal.empty()) worker.ThrowRefused(fate.step.member, fate.refusal);
      clocks.push_back(fate.step.clock);
    }
  });
  if (clocks.empty()) return;
  throw StepDropped(
      fmt::format("worker '{}' was declared dead, and these clocks' steps were dropped: {}",
                  worker.driver.config().worker_name, fmt::join(clocks, ", ")));
}

}  // namespace

Worker::State::State(const std::string& job, std::string_view name, const WorkerOptions& options)
    : driver(job, Role::kWorker, std::string(name), options), reader(driver) {
  driver.OnView([this] { SettlePushes(); });
}

Worker::State::~State() { driver.Stop(); }

void Worker::State::SettlePushes() {
  for (; !pending.empty(); pending.pop_front()) {
    const StepFate& fate = *pending.front()->fate;
    if (fate.state == StepFate::State::kPending) return;
    if (fate.state != StepFate::State::kDropped) continue;
    driver.Log(fmt::format(
        "the step at clock {} was dropped: {}", fate.step.clock,
        fate.refusal.empty() ? "the worker was declared dead or replaced first" : fate.refusal));
    std::erase_if(dropped, [](const auto& pushed) { return pushed->drop_seen.load(); });
    dropped.push_back(pending.front());
  }
}

Membership& Worker::State::Usable(Session& session) {
  ThrowIfReplaced(session.membership());
  if (closing) throw Error(fmt::format("worker '{}' is closed", driver.config().worker_name));
  return session.membership();
}

void Worker::State::ThrowIfReplaced(Membership& membership) {
  if (membership.state() != Membership::State::kReplaced) return;
  told_replaced = true;
  throw Replaced(fmt::format("worker '{}' was replaced by another that connected under its name",
                             driver.config().worker_name));
}

void Worker::State::ThrowRefused(MemberId member, const std::string& refusal) {
  told_refused = std::max(told_refused, member);
  for (const std::shared_ptr<Pushed>& pushed : dropped) {
    if (pushed->fate->step.member == member) pushed->drop_seen = true;
  }
  throw PushRefused(refusal);
}

void Worker::State::StopWaiting() {
  driver.With([](Session& session) { session.membership().StopWaiting(); });
}

Worker connect(const std::string& job, std::string_view name, Timeout timeout,
               const WorkerOptions& options) {
  CheckName("a worker", name);
  const Deadline deadline = DeadlineAfter(timeout);
  auto state = std::make_shared<Worker::State>(job, name, options);
  state->driver.Await("to join the job", deadline, [&](Session& session) {
    return state->Usable(session).state() != Membership::State::kJoining;
  });
  LetForerunnerHear(state->driver, deadline);
  return Worker(std::move(state));
}

Worker::Worker(Worker&&) noexcept = default;

Worker& Worker::operator=(Worker&& other) noexcept {
  const Worker leaving(std::exchange(state_, std::move(other.state_)));
  return *this;
}

Worker::~Worker() {
  if (state_) leave();
}

Table Worker::sparse(std::string_view name, uint32_t dim, const TableOptions& options,
                     Timeout timeout) {
  state_->With([](Membership&) {});
  return DeclareTable(state_->driver, {.name = std::string(name), .dim = dim}, options,
                      DeadlineAfter(timeout));
}

Table Worker::dense(std::string_view name, uint64_t size, const TableOptions& options,
                    Timeout timeout) {
  state_->With([](Membership&) {});
  return DeclareTable(state_->driver, {.name = std::string(name), .size = size}, options,
                      DeadlineAfter(timeout));
}

Table Worker::table(std::string_view name, Timeout timeout) {
  state_->With([](Membership&) {});
  return LookUpTable(state_->driver, name, DeadlineAfter(timeout));
}

Step Worker::begin(Timeout timeout) {
  return next({.catch_up = false, .trim = false, .timeout = timeout});
}

Step Worker::next(const StepOptions& options) { return Begin(state_, Pass{}, options).value(); }

std::optional<Step> Worker::next(const Pass& pass, const StepOptions& options) {
  CheckName("a pass", pass.name);
  if (pass.batch == 0) throw InvalidArgument("a pass needs a batch of 1 item or more");
  return Begin(state_, pass, options);
}

std::vector<uint32_t> Worker::order(const Table& table, std::span<const uint64_t> keys) const {
  const pb::TableSpec& spec = SpecOf(state_->driver, table);
  size_t bytes = 0;
  CountStepBytes(spec, keys.size(), "step", bytes);
  return OrderByShard(TableIdOf(spec.name()), keys, state_->driver.config().shards);
}

std::shared_ptr<float> Worker::allocate(size_t floats) const {
  if (floats > kMaxStepBytes / sizeof(float)) {
    throw InvalidArgument(
        fmt::format("{} floats are over a step's limit of {} GiB", floats, kMaxStepBytes >> 30));
  }
  // Once a steward has closed, its memory is no longer kept for the neighbours that still read it.
  state_->With([](Membership&) {});
  const BufferScope scope(state_->driver.shared_memory());
  return std::reinterpret_pointer_cast<float>(Buffer(floats * sizeof(float)).memory());
}

void Worker::prefetch(const std::vector<Query>& queries) {
  const std::optional<OpenStep> latest = state_->With([&](Membership&) { return state_->latest; });
  const std::vector<TableKeys> tables = Resolve(state_->driver, queries);
  if (latest) state_->reader.Prefetch(tables, *latest);
}

std::optional<std::string> Worker::cursor() const {
  return state_->driver.With([](const Session& session) {
    const pb::WorkerRecord& record = session.view().worker();
    return record.has_cursor() ? std::optional(record.cursor()) : std::nullopt;
  });
}

void Worker::close(Timeout timeout) {
  State& worker = *state_;
  worker.driver.Await("to leave the job", DeadlineAfter(timeout), [&](Session& session) {
    Membership& membership = session.membership();
    if (worker.told_replaced) return true;
    worker.ThrowIfReplaced(membership);
    if (!std::exchange(worker.closing, true)) membership.Leave();
    return membership.state() == Membership::State::kLeft;
  });
  worker.driver.Stop();
  ThrowForUnseenDrops(worker);
}

void Worker::leave(Timeout timeout) noexcept {
  Driver& driver = state_->driver;
  if (driver.stopped()) return;
  try {
    // Whoever has just given up on a wait does not want another long one.
    const Duration usual = driver.gave_up() ? kHurriedLeaveTimeout : kLeaveTimeout;
    close(DeadlineAfter(timeout) ? timeout : usual);
  } catch (const Error& error) {
    driver.Log(error.what());
  }
  driver.Stop();
}

}  // namespace paceline
