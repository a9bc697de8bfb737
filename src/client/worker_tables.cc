// The part of a worker that declares, lists and overwrites tables.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <list>
#include <unordered_map>

#include "client/catalog.h"
#include "client/table_options.h"
#include "client/table_sizes.h"
#include "client/uploads.h"
#include "client/worker_state.h"
#include "core/model/block_layout.h"
#include "core/model/constraint.h"
#include "core/model/erasure.h"
#include "core/model/row_layout.h"
#include "core/protocol/ledger/table_changes.h"

namespace paceline {
namespace {

bool NamesScriptsOptimizer(Driver& driver, const pb::TableSpec& spec) {
  return driver.With([&](const Session& session) {
    const pb::TableRecord* table = session.RecordOf(TableIdOf(spec.name()));
    return table != nullptr && AreEqual(ScriptsOptimizer(*table), spec.optimizer());
  });
}

// Once, since a model may have hundreds of tables.
void NoteChangedRate(Worker::State& worker, const pb::TableSpec& declared) {
  const double lr = RateOf(worker.driver, TableOf(declared), kLastClock);
  if (lr == declared.optimizer().lr() || std::exchange(worker.told_rate, true)) return;
  worker.driver.Log(
      fmt::format("table '{}' trains at the rate {} that `paceline lr` set, not at {}",
                  declared.name(), lr, declared.optimizer().lr()));
}

// None if the job has no such table, or has heard this from a script already.
std::optional<pb::TableChange> ReplacementOf(Worker::State& worker, const pb::TableSpec& spec,
                                             ReplaceOptimizer how, Deadline deadline) {
  const pb::TableSpec* known = worker.driver.FindTable(TableIdOf(spec.name()));
  if (known == nullptr || NamesScriptsOptimizer(worker.driver, spec)) return std::nullopt;
  pb::TableChange change;
  change.set_name(spec.name());
  *change.mutable_declared() = spec;
  change.set_reset_state(how == ReplaceOptimizer::kResetState);
  pb::TableSpec changed = *known;
  *changed.mutable_optimizer() = spec.optimizer();
  if (changed.dim() > 0 && RowLayout(changed).width > RowLayout(*known).width) {
    Operator job(worker.job, Role::kWorker);
    const Duration left = deadline ? *deadline - Time::clock::now() : Duration(24h);
    for (const ListedTable& table : ListTablesWithSizes(job, left)) {
      if (table.spec.name() == spec.name())
        change.set_shard_bytes(GrowthOnFullestShard(table, changed));
    }
  }
  return change;
}

// The ledger decides, since other workers may come with the same one.
void Send(Driver& driver, const pb::TableChange& change, Deadline deadline) {
  pb::Command command;
  *command.mutable_alter() = change;
  driver.Run(change.name().empty()
                 ? "to check the new optimizers"
                 : fmt::format("to replace the optimizer of table '{}'", change.name()),
             std::move(command), deadline);
}

// Before a declaration.
void Replace(Worker::State& worker, const pb::TableSpec& spec, ReplaceOptimizer how,
             Deadline deadline) {
  if (how == ReplaceOptimizer::kNever) return;
  worker.driver.Barrier(deadline);
  if (const auto change = ReplacementOf(worker, spec, how, deadline))
    Send(worker.driver, *change, deadline);
}

// The ledger's refusals are in stored logs, so the advice is added here.
[[noreturn]] void RefuseWithAdvice(Driver& driver, const pb::TableSpec& spec,
                                   const InvalidArgument& refusal) {
  std::string text = refusal.what();
  const pb::TableSpec* known = driver.FindTable(TableIdOf(spec.name()));
  if (known == nullptr || text.find("cannot be declared as") == std::string::npos) throw refusal;
  if (Learns(known->optimizer()) && Learns(spec.optimizer()) &&
      Describe(known->optimizer()) != Describe(spec.optimizer())) {
    text += NamesScriptsOptimizer(driver, spec)
                ? ". `paceline table set` has changed its optimizer, which no "
                  "replace_optimizer undoes: declare the new one, or set the old one again"
                : ". To keep its weights under the new optimizer, give replace_optimizer";
  }
  if (DescribeConstraints(*known) != DescribeConstraints(spec))
    text += ". `paceline table set` changes a clamp or a max_norm";
  throw InvalidArgument(text);
}

Table Declare(Worker::State& worker, const Table& shape, const TableOptions& options,
              Timeout timeout) {
  worker.With([](Membership&) {});
  pb::TableSpec spec = MakeSpec(shape, options);
  const uint32_t shards = worker.driver.shards();
  worker.driver.With([&](const Session& session) { PlaceBlocks(spec, session.catalog(), shards); });
  const Deadline deadline = DeadlineAfter(timeout);
  Replace(worker, spec, options.replace_optimizer, deadline);
  try {
    DeclareTable(worker.driver, worker.loads, {&spec, options.initial_keys, options.initial_values},
                 deadline, worker.declaration);
  } catch (const InvalidArgument& refusal) {
    RefuseWithAdvice(worker.driver, spec, refusal);
  }
  NoteChangedRate(worker, spec);
  return TableOf(spec);
}

struct OwnRows {
  std::vector<uint64_t> keys;
  std::vector<float> values;
};

// If a key is repeated, `rows` then points into `copy`. A wrong length is left to be refused.
void KeepLastOfEachKey(TableRows& rows, OwnRows& copy) {
  const size_t dim = rows.spec->dim();
  if (rows.values.size() != rows.keys.size() * dim) return;
  std::unordered_map<uint64_t, size_t> last;
  for (size_t i = 0; i < rows.keys.size(); ++i) last[rows.keys[i]] = i;
  if (last.size() == rows.keys.size()) return;
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    if (last.at(rows.keys[i]) != i) continue;
    copy.keys.push_back(rows.keys[i]);
    std::ranges::copy(rows.values.subspan(i * dim, dim), std::back_inserter(copy.values));
  }
  rows.keys = copy.keys;
  rows.values = copy.values;
}

// Likewise, for values that are added to the weights.
void SumEachKey(TableRows& rows, OwnRows& copy) {
  const size_t dim = rows.spec->dim();
  const bool ascend =
      std::ranges::adjacent_find(rows.keys, std::greater_equal()) == rows.keys.end();
  if (ascend || rows.values.size() != rows.keys.size() * dim) return;
  std::unordered_map<uint64_t, size_t> places;
  for (const uint64_t key : rows.keys) places.try_emplace(key, places.size());
  if (places.size() == rows.keys.size()) return;
  copy.keys.resize(places.size());
  copy.values.resize(places.size() * dim);
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    const size_t place = places.at(rows.keys[i]);
    copy.keys[place] = rows.keys[i];
    for (size_t j = 0; j < dim; ++j) copy.values[place * dim + j] += rows.values[i * dim + j];
  }
  rows.keys = copy.keys;
  rows.values = copy.values;
}

uint64_t TopicsOf(const std::vector<std::string>& names) {
  uint64_t topics = 0;
  for (const std::string& name : names) {
    if (!name.empty()) topics |= uint64_t{1} << (HashOf(name) % 64);
  }
  return topics;
}

pb::Condition Encode(const Condition& given, MemberId member) {
  pb::Condition condition;
  condition.set_since(given.since);
  if (given.live) condition.set_member(member);
  condition.set_untrained(given.untrained);
  condition.set_base(given.base);
  condition.set_watched(TopicsOf(given.watched));
  condition.set_watches_plain(std::ranges::any_of(given.watched, &std::string::empty));
  condition.set_no_step_since(given.no_step_since);
  condition.set_written(TopicsOf(given.written));
  for (const std::string& table : given.added) condition.add_added(TableIdOf(table));
  condition.set_drops_steps(given.drops_steps);
  return condition;
}

// They point into `updates`, `copies` and the driver's catalog.
std::vector<TableRows> RowsOf(Driver& driver, const std::vector<Update>& updates,
                              const pb::Condition& condition, std::list<OwnRows>& copies) {
  std::vector<TableRows> rows;
  rows.reserve(updates.size());
  for (const Update& update : updates) {
    rows.push_back({&SpecOf(driver, update.table), update.keys, update.values});
    if (std::ranges::count(condition.added(), TableIdOf(update.table.name)) > 0) {
      SumEachKey(rows.back(), copies.emplace_back());
    } else if (rows.back().spec->average() > 0) {
      // A new row's average would start at the first value of a repeated key.
      KeepLastOfEachKey(rows.back(), copies.emplace_back());
    }
  }
  return rows;
}

pb::Outcome Assign(Worker::State& worker, const std::vector<Update>& updates,
                   const std::optional<pb::Condition>& condition, Timeout timeout) {
  const Deadline deadline = DeadlineAfter(timeout);
  std::list<OwnRows> copies;
  pb::Command command;
  command.set_author(worker.driver.config().worker_name);
  if (condition) *command.mutable_condition() = *condition;
  if (worker.driver.stopped()) {
    // After a timeout the connection stays, so that what comes next cannot overtake this attempt.
    std::unique_ptr<Driver>& visitor = worker.visitor;
    if (!visitor) visitor = std::make_unique<Driver>(worker.job, Role::kWorker);
    if (!worker.last_member_at_visit) {
      visitor->Barrier(deadline);
      // The values may come from what the worker read before it closed.
      const SeenHistory seen = worker.driver.With([](const Session& own) { return own.seen(); });
      const std::string refusal =
          visitor->With([&](const Session& session) { return session.seen().RefusalOf(seen); });
      if (!refusal.empty()) throw Error(refusal);
      worker.last_member_at_visit =
          visitor->With([](const Session& session) { return session.view().last_member(); });
    }
    command.set_last_member(*worker.last_member_at_visit);
    try {
      const std::vector<TableRows> rows = RowsOf(*visitor, updates, command.condition(), copies);
      pb::Outcome outcome = AssignRows(*visitor, rows, deadline, command);
      worker.EndVisit({});
      return outcome;
    } catch (const InvalidArgument&) {
      worker.EndVisit(deadline);
      throw;
    }
  }
  const std::vector<TableRows> rows = RowsOf(worker.driver, updates, command.condition(), copies);
  worker.With([](Membership&) {});
  worker.AwaitPushes(deadline);
  const absl::Cleanup outdate = [&] { worker.epoch.Raise(); };
  try {
    return AssignRows(worker.driver, rows, deadline, command);
  } catch (const InvalidArgument&) {
    worker.With([](Membership&) {});  // It may have been replaced meanwhile.
    throw;
  }
}

}  // namespace

void Worker::State::EndVisit(Deadline deadline) {
  if (!visitor) return;
  visitor->Await("to withdraw an assignment", deadline, [](Session& session) {
    session.Supersede();
    return !session.Withdrawing();
  });
  visitor.reset();
  last_member_at_visit.reset();
}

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
  Replace(*state_, spec, options.replace_optimizer, deadline);
  TableLoad load(state_->driver, state_->loads, spec, deadline, state_->declaration);
  load.Add(options.initial_keys, options.initial_values, deadline);
  return TableLoader(
      std::make_shared<TableLoader::State>(TableLoader::State{state_, std::move(load)}));
}

void Worker::replace_optimizers(const std::vector<std::pair<Table, TableOptions>>& tables,
                                Timeout timeout) {
  State& worker = *state_;
  worker.With([](Membership&) {});
  const Deadline deadline = DeadlineAfter(timeout);
  worker.driver.Barrier(deadline);
  pb::TableChange all;
  all.mutable_declared();
  for (const auto& [table, options] : tables) {
    if (options.replace_optimizer == ReplaceOptimizer::kNever) continue;
    pb::TableSpec spec = SpecOf(worker.driver, table);
    *spec.mutable_optimizer() = MakeSpec(table, options).optimizer();
    if (auto change = ReplacementOf(worker, spec, options.replace_optimizer, deadline))
      *all.add_trials() = *std::move(change);
  }
  if (all.trials_size() > 1) Send(worker.driver, all, deadline);
  for (const pb::TableChange& change : all.trials()) Send(worker.driver, change, deadline);
}

void Worker::declare_since(std::optional<uint64_t> version) {
  state_->declaration.clear_condition();
  if (version) state_->declaration.mutable_condition()->set_since(*version);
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

std::optional<KnownTable> Worker::table_if_known(std::string_view name) const {
  return FindKnownTable(state_->driver, name);
}

uint64_t Worker::table_epoch() const { return TableEpoch(state_->driver); }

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
  Assign(*state_, updates, std::nullopt, timeout);
}

void Worker::erase(const Table& table, std::span<const uint64_t> keys, Timeout timeout) {
  State& worker = *state_;
  const Deadline deadline = DeadlineAfter(timeout);
  worker.With([](Membership&) {});
  std::vector<Payload> slices =
      SplitErasure(SpecOf(worker.driver, table), keys, worker.driver.shards());
  if (keys.empty()) return;
  worker.AwaitPushes(deadline);
  const absl::Cleanup outdate = [&] { worker.epoch.Raise(); };
  pb::Command command;
  command.set_author(worker.driver.config().worker_name);
  command.mutable_assign();
  // No call counts as the repeat of one that timed out, since the rows may have come back since.
  worker.driver.Run("to erase ids", std::move(command), deadline, std::move(slices),
                    /*fingerprint=*/RandomId() | 1);
}

Assigned Worker::assign_if(const std::vector<Update>& updates, const Condition& condition,
                           Timeout timeout) {
  const MemberId member =
      state_->driver.With([](Session& session) { return session.membership().member(); });
  const pb::Outcome outcome = Assign(*state_, updates, Encode(condition, member), timeout);
  return {static_cast<Conflict>(outcome.conflict()), outcome.version(), outcome.stepped_at()};
}

}  // namespace paceline
