#include "client/c_api/handles.h"
#include "core/protocol/wire/ids.h"

namespace pl = paceline;
using pl::c_api::Guard;
using pl::c_api::Queries;
using pl::c_api::Seconds;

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

paceline_result paceline_worker_read_latest(paceline_worker* worker, const paceline_rows* queries,
                                            size_t count, double timeout, paceline_read** read) {
  return Guard([&] {
    *read =
        new paceline_read(worker->object.read_latest(Queries(queries, count), Seconds(timeout)));
  });
}

paceline_result paceline_observer_snapshot(paceline_observer* observer, bool may_be_older,
                                           double timeout, paceline_snapshot** snapshot) {
  return Guard([&] {
    *snapshot = new paceline_snapshot(observer->object.snapshot({may_be_older, Seconds(timeout)}));
  });
}

paceline_result paceline_observer_snapshot_of_worker(paceline_observer* observer, double timeout,
                                                     paceline_snapshot** snapshot) {
  return Guard([&] {
    *snapshot = new paceline_snapshot(
        observer->object.snapshot({.timeout = Seconds(timeout), .of_worker = true}));
  });
}

paceline_result paceline_snapshot_version(const paceline_snapshot* snapshot, uint64_t* version) {
  *version = snapshot->object.version();
  return PACELINE_OK;
}

paceline_result paceline_snapshot_read(const paceline_snapshot* snapshot,
                                       const paceline_rows* queries, size_t count, double timeout,
                                       paceline_read** read) {
  return Guard([&] {
    *read = new paceline_read(snapshot->object.read(Queries(queries, count), Seconds(timeout)));
  });
}

paceline_result paceline_snapshot_read_averaged(const paceline_snapshot* snapshot,
                                                const paceline_rows* queries, size_t count,
                                                double timeout, paceline_read** read) {
  return Guard([&] {
    *read = new paceline_read(
        snapshot->object.read_averaged(Queries(queries, count), Seconds(timeout)));
  });
}

paceline_result paceline_read_describe(const paceline_read* read, paceline_read_info* info) {
  const pl::Read& in = read->object;
  *info = {in.clock(), in.bound().value_or(pl::kAsync), in.min_clock(), in.version()};
  return PACELINE_OK;
}

paceline_result paceline_read_rounded(const paceline_read* read, bool* rounded) {
  return Guard([&] { *rounded = read->object.rounded(); });
}

paceline_result paceline_read_previewed(const paceline_read* read, bool* previewed) {
  *previewed = read->object.previewed();
  return PACELINE_OK;
}

paceline_result paceline_read_values(const paceline_read* read, const paceline_table* table,
                                     float** values, size_t* count) {
  return Guard([&] {
    const std::span<float> rows = read->object.writable(table->object);
    *values = rows.data();
    *count = rows.size();
  });
}

paceline_result paceline_snapshot_keys(const paceline_snapshot* snapshot,
                                       const paceline_table* table, double timeout,
                                       paceline_key_list** keys) {
  return Guard([&] {
    *keys = new paceline_key_list(snapshot->object.keys(table->object, Seconds(timeout)));
  });
}

paceline_result paceline_key_list_get(const paceline_key_list* list, const uint64_t** keys,
                                      size_t* count) {
  *keys = list->object.data();
  *count = list->object.size();
  return PACELINE_OK;
}

paceline_result paceline_read_only(const paceline_read* read, const paceline_table* table,
                                   paceline_read** part) {
  return Guard([&] { *part = new paceline_read(read->object.only(table->object)); });
}

paceline_result paceline_read_all_values(const paceline_read* read, const paceline_rows* queries,
                                         size_t count, float** values) {
  return Guard([&] {
    for (size_t i = 0; i < count; ++i) {
      values[i] = read->object.writable(queries[i].table->object).data();
    }
  });
}
