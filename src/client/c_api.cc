#include "paceline/c_api.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "paceline/paceline.h"
#include "protocol/wire/ids.h"

namespace pl = paceline;

namespace {

// Every handle starts with this, so that one function frees them all.
struct Handle {
  virtual ~Handle() = default;
};

template <typename T>
struct HandleTo : Handle {
  explicit HandleTo(T held) : object(std::move(held)) {}
  T object;
};

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): these are the C header's names.
struct paceline_worker : HandleTo<pl::Worker> {
  using HandleTo::HandleTo;
  std::optional<std::string> cursor;
};
struct paceline_observer : HandleTo<pl::Observer> {
  using HandleTo::HandleTo;
};
struct paceline_table : HandleTo<pl::Table> {
  using HandleTo::HandleTo;
};
struct paceline_step : HandleTo<pl::Step> {
  using HandleTo::HandleTo;
  std::vector<paceline_range> ranges;
};
struct paceline_read : HandleTo<pl::Read> {
  using HandleTo::HandleTo;
};
struct paceline_ticket : HandleTo<pl::Ticket> {
  using HandleTo::HandleTo;
};
struct paceline_memory : HandleTo<std::shared_ptr<float>> {
  using HandleTo::HandleTo;
};
// Polled, since a callback into an interpreter could stall Paceline's threads, or outlive it.
struct paceline_loan : Handle {
  std::shared_ptr<std::atomic<size_t>> borrowers = std::make_shared<std::atomic<size_t>>();
};
// NOLINTEND(readability-identifier-naming)

namespace {

std::string& LastError() {
  thread_local std::string message;
  return message;
}

paceline_result Fail(paceline_result result, const std::exception& error) {
  LastError() = error.what();
  return result;
}

template <typename Call>
paceline_result Guard(Call call) {
  try {
    call();
    return PACELINE_OK;
  } catch (const pl::InvalidArgument& error) {
    return Fail(PACELINE_INVALID_ARGUMENT, error);
  } catch (const pl::Unavailable& error) {
    return Fail(PACELINE_UNAVAILABLE, error);
  } catch (const pl::StepDropped& error) {
    return Fail(PACELINE_STEP_DROPPED, error);
  } catch (const pl::PushRefused& error) {
    return Fail(PACELINE_PUSH_REFUSED, error);
  } catch (const pl::Replaced& error) {
    return Fail(PACELINE_REPLACED, error);
  } catch (const pl::Interrupted& error) {
    return Fail(PACELINE_INTERRUPTED, error);
  } catch (const std::exception& error) {
    return Fail(PACELINE_ERROR, error);
  }
}

pl::Timeout Seconds(double timeout) { return std::chrono::duration<double>(timeout); }

pl::Optimizer Convert(const paceline_optimizer& in) {
  switch (in.kind) {
    case PACELINE_ADD:
      return pl::Add{};
    case PACELINE_SGD:
      return pl::SGD{in.lr};
    case PACELINE_ADAGRAD:
      return pl::Adagrad{in.lr, in.eps, in.initial_accumulator_value};
    case PACELINE_ROW_WISE_ADAGRAD:
      return pl::RowWiseAdagrad{in.lr, in.eps, in.initial_accumulator_value};
    case PACELINE_ADAM:
      return pl::Adam{in.lr, in.beta1, in.beta2, in.eps};
    case PACELINE_FTRL:
      return pl::FTRL{in.lr, in.beta, in.l1, in.l2};
    default:
      throw pl::InvalidArgument("unknown kind of optimizer");
  }
}

pl::Initializer Convert(const paceline_initializer& in) {
  switch (in.kind) {
    case PACELINE_CONSTANT:
      return pl::Constant{in.value};
    case PACELINE_NORMAL:
      return pl::Normal{in.std, in.seed};
    case PACELINE_UNIFORM:
      return pl::Uniform{in.low, in.high, in.seed};
    default:
      throw pl::InvalidArgument("unknown kind of initializer");
  }
}

pl::TableOptions Convert(const paceline_table_options& in) {
  return {.optimizer = Convert(in.optimizer),
          .init = Convert(in.init),
          .reduce = in.reduce_mean ? pl::Reduce::kMean : pl::Reduce::kSum,
          .weight_decay = in.weight_decay,
          .clip = in.clip,
          .age_aware = in.age_aware,
          .expire_after = in.expire_after,
          .bf16 = in.bf16,
          .initial_keys = {in.initial.keys, in.initial.key_count},
          .initial_values = {in.initial.values, in.initial.value_count}};
}

pl::PushOptions Convert(const paceline_push_options& in) {
  pl::PushOptions options{.examples = in.examples, .lr_scale = in.lr_scale};
  if (in.cursor != nullptr) options.cursor.emplace(in.cursor, in.cursor_size);
  if (in.loss != nullptr) options.loss = *in.loss;
  return options;
}

std::vector<pl::Query> Queries(const paceline_rows* rows, size_t count) {
  std::vector<pl::Query> queries;
  for (const paceline_rows& in : std::span(rows, count)) {
    queries.push_back({in.table->object, {in.keys, in.key_count}});
  }
  return queries;
}

std::shared_ptr<const void> Borrow(const paceline_loan* loan) {
  if (loan == nullptr) return nullptr;
  ++*loan->borrowers;
  return {loan->borrowers.get(), [borrowers = loan->borrowers](const void*) { --*borrowers; }};
}

std::vector<pl::Update> Updates(const paceline_rows* rows, size_t count,
                                const std::shared_ptr<const void>& owner) {
  std::vector<pl::Update> updates;
  for (const paceline_rows& in : std::span(rows, count)) {
    updates.push_back(
        {in.table->object, {in.keys, in.key_count}, {in.values, in.value_count}, owner});
  }
  return updates;
}

void Lend(const std::vector<pl::Range>& items, paceline_step& step, const paceline_range** ranges,
          size_t* count) {
  step.ranges.clear();
  for (const pl::Range& range : items) step.ranges.push_back({range.begin, range.end});
  *ranges = step.ranges.data();
  *count = step.ranges.size();
}

}  // namespace

const char* paceline_version() { return PACELINE_VERSION; }
const char* paceline_last_error() { return LastError().c_str(); }
void paceline_set_interrupt_check(bool (*check)()) { pl::set_interrupt_check(check); }
void paceline_free(void* handle) { delete static_cast<Handle*>(handle); }

paceline_result paceline_connect(const char* job, const char* name, const char* host_group,
                                 double timeout, paceline_worker** worker) {
  return Guard([&] {
    *worker = new paceline_worker(pl::connect(job, name, Seconds(timeout), {host_group}));
  });
}

paceline_result paceline_worker_sparse(paceline_worker* worker, const char* name, uint32_t dim,
                                       const paceline_table_options* options, double timeout,
                                       paceline_table** table) {
  return Guard([&] {
    *table =
        new paceline_table(worker->object.sparse(name, dim, Convert(*options), Seconds(timeout)));
  });
}

paceline_result paceline_worker_dense(paceline_worker* worker, const char* name, uint64_t size,
                                      const paceline_table_options* options, double timeout,
                                      paceline_table** table) {
  return Guard([&] {
    *table =
        new paceline_table(worker->object.dense(name, size, Convert(*options), Seconds(timeout)));
  });
}

paceline_result paceline_worker_table(paceline_worker* worker, const char* name, double timeout,
                                      paceline_table** table) {
  return Guard([&] { *table = new paceline_table(worker->object.table(name, Seconds(timeout))); });
}

paceline_result paceline_worker_next(paceline_worker* worker, const paceline_pass* pass,
                                     bool catch_up, bool trim, double timeout,
                                     paceline_step** step) {
  return Guard([&] {
    const pl::StepOptions options{catch_up, trim, Seconds(timeout)};
    const std::optional<pl::Step> next =
        pass == nullptr
            ? worker->object.next(options)
            : worker->object.next({pass->name, pass->items, pass->batch, pass->chunk}, options);
    *step = next ? new paceline_step(*next) : nullptr;
  });
}

paceline_result paceline_worker_order(const paceline_worker* worker, const paceline_rows* query,
                                      uint32_t* places) {
  return Guard([&] {
    std::ranges::copy(worker->object.order(query->table->object, {query->keys, query->key_count}),
                      places);
  });
}

paceline_result paceline_worker_allocate(const paceline_worker* worker, size_t floats,
                                         float** values, paceline_memory** memory) {
  return Guard([&] {
    *memory = new paceline_memory(worker->object.allocate(floats));
    *values = (*memory)->object.get();
  });
}

paceline_result paceline_worker_prefetch(paceline_worker* worker, const paceline_rows* queries,
                                         size_t count) {
  return Guard([&] { worker->object.prefetch(Queries(queries, count)); });
}

paceline_result paceline_worker_cursor(paceline_worker* worker, const char** cursor, size_t* size) {
  return Guard([&] {
    worker->cursor = worker->object.cursor();
    *cursor = worker->cursor ? worker->cursor->data() : nullptr;
    *size = worker->cursor ? worker->cursor->size() : 0;
  });
}

paceline_result paceline_worker_close(paceline_worker* worker, double timeout) {
  return Guard([&] { worker->object.close(Seconds(timeout)); });
}

paceline_result paceline_worker_leave(paceline_worker* worker, double timeout) {
  return Guard([&] { worker->object.leave(Seconds(timeout)); });
}

paceline_result paceline_observe(const char* job, paceline_observer** observer) {
  return Guard([&] { *observer = new paceline_observer(pl::observe(job)); });
}

paceline_result paceline_observer_table(paceline_observer* observer, const char* name,
                                        double timeout, paceline_table** table) {
  return Guard(
      [&] { *table = new paceline_table(observer->object.table(name, Seconds(timeout))); });
}

paceline_result paceline_observer_read(paceline_observer* observer, const paceline_rows* queries,
                                       size_t count, double timeout, paceline_read** read) {
  return Guard([&] {
    *read = new paceline_read(observer->object.read(Queries(queries, count), Seconds(timeout)));
  });
}

paceline_result paceline_table_shape(const paceline_table* table, uint32_t* dim, uint64_t* size) {
  *dim = table->object.dim;
  *size = table->object.size;
  return PACELINE_OK;
}

paceline_result paceline_step_info(const paceline_step* step, int64_t* clock, int64_t* bound) {
  *clock = step->object.clock();
  *bound = step->object.bound().value_or(pl::kAsync);
  return PACELINE_OK;
}

paceline_result paceline_step_read(paceline_step* step, const paceline_rows* queries, size_t count,
                                   bool cached, double timeout, paceline_read** read) {
  return Guard([&] {
    *read =
        new paceline_read(step->object.read(Queries(queries, count), {cached, Seconds(timeout)}));
  });
}

paceline_result paceline_step_out_of_time(paceline_step* step, bool* out_of_time) {
  return Guard([&] { *out_of_time = step->object.out_of_time(); });
}

paceline_result paceline_step_items(paceline_step* step, const paceline_range** ranges,
                                    size_t* count) {
  return Guard([&] { Lend(step->object.items(), *step, ranges, count); });
}

paceline_result paceline_step_take(paceline_step* step, uint64_t items,
                                   const paceline_range** ranges, size_t* count) {
  return Guard([&] { Lend(step->object.take(items), *step, ranges, count); });
}

paceline_result paceline_step_push(paceline_step* step, const paceline_rows* updates, size_t count,
                                   const paceline_push_options* options, paceline_ticket** ticket) {
  return Guard([&] {
    *ticket = new paceline_ticket(
        step->object.push(Updates(updates, count, Borrow(options->loan)), Convert(*options)));
  });
}

paceline_result paceline_loan_create(paceline_loan** loan) {
  return Guard([&] { *loan = new paceline_loan; });
}

paceline_result paceline_loan_in_use(const paceline_loan* loan, bool* in_use) {
  *in_use = *loan->borrowers != 0;
  return PACELINE_OK;
}

paceline_result paceline_read_describe(const paceline_read* read, paceline_read_info* info) {
  const pl::Read& in = read->object;
  *info = {in.clock(), in.bound().value_or(pl::kAsync), in.min_clock(), in.version()};
  return PACELINE_OK;
}

paceline_result paceline_read_values(const paceline_read* read, const paceline_table* table,
                                     float** values, size_t* count) {
  return Guard([&] {
    const std::span<const float> rows = read->object[table->object];
    *values = const_cast<float*>(rows.data());
    *count = rows.size();
  });
}

paceline_result paceline_ticket_state(const paceline_ticket* ticket, bool peek, int* status) {
  return Guard(
      [&] { *status = static_cast<int>(peek ? ticket->object.peek() : ticket->object.state()); });
}

paceline_result paceline_ticket_wait(const paceline_ticket* ticket, double timeout) {
  return Guard([&] { ticket->object.wait(Seconds(timeout)); });
}
