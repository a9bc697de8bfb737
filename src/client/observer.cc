#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "client/catalog.h"
#include "client/observer_state.h"
#include "client/read.h"
#include "client/row_listing.h"
#include "client/worker_state.h"
#include "core/model/moving_average.h"
#include "core/protocol/ledger/schedule.h"

namespace paceline {
namespace {

// After this a hold is left to lapse.
constexpr Duration kReleaseTimeout = 1s;

std::string ThisProcess() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), host.size() - 1);
  return fmt::format("process {} on {}", getpid(), absl::CHexEscape(host.data()));
}

pb::Command PinCommand(uint64_t hold, bool release) {
  pb::Command command;
  command.mutable_pin()->set_hold(hold);
  command.mutable_pin()->set_release(release);
  return command;
}

int64_t PresentBound(Driver& driver) {
  return driver.With([](const Session& session) {
    return BoundAt(session.view().schedule(), session.view().minimum()).value();
  });
}

// The replicas know only what rows that version had under the name.
void RequireWholeIn(const Snapshot::State& snapshot, const pb::TableSpec& table) {
  const Version version = snapshot.version;
  const bool is_newer = snapshot.observer->driver.With([&](const Session& session) {
    const pb::TableRecord& record = RecordOf(session, table.name());
    // A rollback declares every table anew, and leaves open snapshots as they are.
    const bool rolled_back = session.view().rolled_back_at() > version;
    return record.loaded_version() > version ||
           (!rolled_back && record.declared_version() > version);
  });
  if (!is_newer && !snapshot.loading.contains(TableIdOf(table.name()))) return;
  throw InvalidArgument(fmt::format(
      "table '{}' was declared or loaded after the snapshot of version {}. Take another",
      table.name(), version));
}

std::set<TableId> LoadingAt(Version version, const Session& session) {
  std::set<TableId> loading;
  for (const auto& [id, spec] : session.catalog()) {
    const pb::TableRecord* record = session.RecordOf(id);
    if (record != nullptr && (record->loader() != 0 || record->loaded_version() > version))
      loading.insert(id);
  }
  return loading;
}

Read ReadIn(const Snapshot::State& snapshot, std::span<const TableKeys> tables, Deadline deadline) {
  Driver& driver = snapshot.observer->driver;
  const Version version = snapshot.version;
  for (const TableKeys& table : tables) RequireWholeIn(snapshot, *table.spec);
  Read::State read =
      ReadAfresh(driver, tables, std::nullopt, PresentBound(driver), deadline, version);
  read.freshness.version = version;  // Also if no shard was asked.
  return Read(std::make_shared<const Read::State>(std::move(read)));
}

Read ReadLatest(Driver& driver, const std::vector<Query>& queries, Deadline deadline) {
  driver.Barrier(deadline);
  return Read(std::make_shared<const Read::State>(
      ReadAfresh(driver, Resolve(driver, queries), std::nullopt, PresentBound(driver), deadline)));
}

}  // namespace

Read Worker::read_latest(const std::vector<Query>& queries, Timeout timeout) {
  return ReadLatest(state_->driver, queries, DeadlineAfter(timeout));
}

Observer::State::State(const std::string& job) : driver(job, Role::kWorker) {
  driver.OnTick(std::bind_front(&State::RenewHolds, this));
}

// A hold that has lapsed shows in the next read.
void Observer::State::RenewHolds(Session& session) {
  for (auto& [hold, renewal] : holds) {
    if (renewal.command != 0) {
      if (session.TakeOutcome(renewal.command)) renewal = {};
    } else if (std::chrono::steady_clock::now() >= renewal.due) {
      renewal.command = session.Submit(PinCommand(hold, /*release=*/false));
    }
  }
}

Snapshot::State::~State() {
  if (hold == 0) return;
  observer->driver.With([&](Session& session) {
    const auto held = observer->holds.extract(hold);
    if (!held.empty() && held.mapped().command != 0) session.Abandon(held.mapped().command);
  });
  Tell(/*release=*/true, base_after);
}

void Snapshot::State::Tell(bool release, uint64_t base) const {
  Driver& driver = observer->driver;
  pb::Command command = PinCommand(hold, release);
  command.mutable_pin()->set_base(base);
  command.mutable_pin()->set_follower(rides);
  // A garbage collector may get here in the middle of a step, long after this job has ended.
  const bool waits = !rides && !driver.gave_up() &&
                     driver.With([](const Session& session) { return session.HasCoordinator(); });
  try {
    driver.Run("to release a snapshot", std::move(command),
               DeadlineAfter(waits ? kReleaseTimeout : 0s));
  } catch (const Error&) {
    return;
  }
}

std::shared_ptr<Snapshot::State> TakeSnapshot(std::shared_ptr<Observer::State> observer,
                                              const pb::PinRequest& request, Deadline deadline) {
  pb::Command command;
  *command.mutable_pin() = request;
  if (!request.follower()) command.mutable_pin()->set_holder(ThisProcess());
  // Made first, so that a hold which comes after the timeout is released too.
  auto snapshot = std::make_shared<Snapshot::State>();
  snapshot->observer = std::move(observer);
  snapshot->base_after = request.base();
  Driver& driver = snapshot->observer->driver;
  snapshot->hold =
      driver.With([&](Session& session) { return session.Submit(std::move(command)); });
  absl::Cleanup abandon = [&] {
    if (!driver.With([&](Session& session) { return session.Abandon(snapshot->hold); })) {
      snapshot->hold = 0;
    }
  };
  const pb::Outcome outcome = driver.AwaitOutcome("to take a snapshot", snapshot->hold, deadline);
  std::move(abandon).Cancel();
  if (!outcome.error().empty()) throw InvalidArgument(outcome.error());
  driver.With([&](const Session& session) {
    snapshot->observer->holds[snapshot->hold];
    snapshot->loading = LoadingAt(outcome.pinned(), session);
  });
  snapshot->rides = request.follower();
  snapshot->version = outcome.pinned();
  snapshot->base_version = outcome.pinned_before();
  return snapshot;
}

Observer observe(const std::string& job) {
  return Observer(std::make_shared<Observer::State>(job));
}

Table Observer::table(std::string_view name, Timeout timeout) {
  return LookUpTable(state_->driver, name, DeadlineAfter(timeout));
}

std::optional<KnownTable> Observer::table_if_known(std::string_view name) const {
  return FindKnownTable(state_->driver, name);
}

uint64_t Observer::table_epoch() const { return TableEpoch(state_->driver); }

std::vector<TableInfo> Observer::tables(Timeout timeout) {
  return ListTables(state_->driver, DeadlineAfter(timeout));
}

Read Observer::read(const std::vector<Query>& queries, Timeout timeout) {
  Driver& driver = state_->driver;
  const Deadline deadline = DeadlineAfter(timeout);
  try {
    return ReadLatest(driver, queries, deadline);
  } catch (const ReadTooSlow&) {
    const std::vector<TableKeys> tables = Resolve(driver, queries);
    return ReadIn(*TakeSnapshot(state_, {}, deadline), tables, deadline);
  }
}

Snapshot Observer::snapshot(const SnapshotOptions& options) {
  pb::PinRequest request;
  request.set_may_be_older(options.may_be_older);
  request.set_of_worker(options.of_worker);
  return Snapshot(TakeSnapshot(state_, request, DeadlineAfter(options.timeout)));
}

uint64_t Snapshot::version() const { return state_->version; }

Read Snapshot::read(const std::vector<Query>& queries, Timeout timeout) const {
  Driver& driver = state_->observer->driver;
  return ReadIn(*state_, Resolve(driver, queries), DeadlineAfter(timeout));
}

Read Snapshot::read_averaged(const std::vector<Query>& queries, Timeout timeout) const {
  Driver& driver = state_->observer->driver;
  std::vector<TableKeys> tables = Resolve(driver, queries);
  driver.With([](const Session& session) { RequireAverage(session.catalog()); });
  for (TableKeys& table : tables) table.averaged = true;
  return ReadIn(*state_, tables, DeadlineAfter(timeout));
}

std::vector<uint64_t> Snapshot::keys(const Table& table, Timeout timeout) const {
  Driver& driver = state_->observer->driver;
  const Deadline deadline = DeadlineAfter(timeout);
  RequireWholeIn(*state_, SpecOf(driver, table));
  std::vector<uint64_t> keys;
  for (RowListing listing(driver, QueryForKeys(SpecOf(driver, table)), state_->version);
       !listing.done();) {
    for (const std::optional<ListedRows>& page : listing.Next(deadline)) {
      if (page) AppendKeys(*page, keys);
    }
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace paceline
