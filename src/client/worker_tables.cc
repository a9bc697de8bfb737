// The part of a worker that declares, lists and overwrites tables.
#include <fmt/format.h>

#include "client/catalog.h"
#include "client/table_options.h"
#include "client/uploads.h"
#include "client/worker_state.h"
#include "core/model/block_layout.h"

namespace paceline {
namespace {

// Once, since a model may have hundreds of tables.
void NoteChangedRate(Worker::State& worker, const pb::TableSpec& declared) {
  const double lr = RateOf(worker.driver, TableOf(declared), kLastClock);
  if (lr == declared.optimizer().lr() || std::exchange(worker.told_rate, true)) return;
  worker.driver.Log(
      fmt::format("table '{}' trains at the rate {} that `paceline lr` set, not at {}",
                  declared.name(), lr, declared.optimizer().lr()));
}

Table Declare(Worker::State& worker, const Table& shape, const TableOptions& options,
              Timeout timeout) {
  worker.With([](Membership&) {});
  pb::TableSpec spec = MakeSpec(shape, options);
  const uint32_t shards = worker.driver.config().shards;
  worker.driver.With([&](const Session& session) { PlaceBlocks(spec, session.catalog(), shards); });
  DeclareTable(worker.driver, {&spec, options.initial_keys, options.initial_values},
               DeadlineAfter(timeout));
  NoteChangedRate(worker, spec);
  return TableOf(spec);
}

}  // namespace

struct TableLoader::State {
  std::shared_ptr<Worker::State> worker;
  TableLoad load;
};

Table Worker::sparse(std::string_view name, uint32_t dim, const TableOptions& options,
                     Timeout timeout) {
  return Declare(*state_, {.name = std::string(name), .dim = dim}, options, timeout);
}

Table Worker::dense(std::string_view name, uint64_t size, const TableOptions& options,
                    Timeout timeout) {
  return Declare(*state_, {.name = std::string(name), .size = size}, options, timeout);
}

TableLoader Worker::load(std::string_view name, uint32_t dim, const TableOptions& options,
                         Timeout timeout) {
  state_->With([](Membership&) {});
  const pb::TableSpec spec = MakeSpec({.name = std::string(name), .dim = dim}, options);
  CheckUpload({&spec, options.initial_keys, options.initial_values});
  const Deadline deadline = DeadlineAfter(timeout);
  TableLoad load(state_->driver, spec, deadline);
  load.Add(options.initial_keys, options.initial_values, deadline);
  return TableLoader(
      std::make_shared<TableLoader::State>(TableLoader::State{state_, std::move(load)}));
}

bool TableLoader::wanted() const { return state_->load.wanted(); }

void TableLoader::add(std::span<const uint64_t> keys, std::span<const float> values,
                      Timeout timeout) {
  state_->load.Add(keys, values, DeadlineAfter(timeout));
}

Table TableLoader::finish(Timeout timeout) {
  state_->load.Finish(DeadlineAfter(timeout));
  NoteChangedRate(*state_->worker, state_->load.spec());
  return TableOf(state_->load.spec());
}

Table Worker::table(std::string_view name, Timeout timeout) {
  state_->With([](Membership&) {});
  return LookUpTable(state_->driver, name, DeadlineAfter(timeout));
}

std::vector<TableInfo> Worker::tables(Timeout timeout) {
  state_->With([](Membership&) {});
  return ListTables(state_->driver, DeadlineAfter(timeout));
}

double Worker::lr(const Table& table) const {
  const State& worker = *state_;
  const Clock clock = state_->driver.With([&](const Session& session) {
    if (worker.open) return worker.latest->clock;
    // A worker that is not live rejoins at the minimum or later.
    return std::max({session.view().worker().next_clock(), session.view().minimum(),
                     worker.latest ? worker.latest->clock + 1 : 0});
  });
  return RateOf(state_->driver, table, clock);
}

double Step::lr(const Table& table) const { return RateOf(state_->worker->driver, table, clock()); }

void Worker::assign(const std::vector<Update>& updates, Timeout timeout) {
  const Deadline deadline = DeadlineAfter(timeout);
  std::vector<TableRows> rows;
  rows.reserve(updates.size());
  for (const Update& update : updates) {
    rows.push_back({&SpecOf(state_->driver, update.table), update.keys, update.values});
  }
  if (state_->driver.stopped()) {
    // After a timeout the connection stays, so that what comes next cannot overtake this attempt.
    std::unique_ptr<Driver>& visitor = state_->visitor;
    if (!visitor) visitor = std::make_unique<Driver>(state_->job, Role::kWorker);
    if (visitor->With([](const Session& session) { return session.view().version() == 0; })) {
      visitor->Barrier(deadline);
    }
    AssignRows(*visitor, rows, deadline);
    visitor.reset();
    return;
  }
  state_->With([](Membership&) {});
  state_->AwaitPushes(deadline);
  state_->reader.Forget();
  try {
    AssignRows(state_->driver, rows, deadline);
  } catch (const InvalidArgument&) {
    state_->With([](Membership&) {});  // It may have been replaced meanwhile.
    throw;
  }
}

}  // namespace paceline
