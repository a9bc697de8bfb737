#include "apps/train/prediction.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "apps/train/file_log.h"
#include "apps/train/model_reading.h"

namespace paceline {
namespace {

constexpr uint64_t kExamplesPerRead = 20'000;

Table RowsOf(Observer& observer, const TrainOptions& options) {
  try {
    return observer.table(options.RowTable(), options.timeout);
  } catch (const InvalidArgument&) {
    throw InvalidArgument(fmt::format(
        "this job has no model '{}': run `paceline train`, or name another with --model",
        options.model));
  }
}

// A feature that the model has never met has its initial row.
KnowsFeature KnowledgeOf(Observer& observer, const Table& rows, Timeout timeout) {
  return [&observer, &rows, timeout](std::span<const uint64_t> keys) {
    for (const TableInfo& info : observer.tables(timeout)) {
      if (info.table.id != rows.id) continue;
      const float rounding = info.options.bf16 ? 0x1p-7F : 0;
      const Read read = observer.read({{rows, keys}}, timeout);
      return !std::ranges::equal(read[rows],
                                 initial_rows(rows.name, rows.dim, info.options.init, keys),
                                 [&](float value, float initial) {
                                   return std::abs(value - initial) <= rounding * std::abs(initial);
                                 });
    }
    return true;
  };
}

}  // namespace

void Predict(std::span<const std::string> paths, ColumnOptions columns, const TrainOptions& options,
             const std::function<void(double)>& sink) {
  Observer observer = observe(options.job);
  const Table rows = RowsOf(observer, options);
  const Table tower = observer.table(options.TowerTable(), options.timeout);
  columns.scoring = true;
  Reading reading = LoadReading(observer, options);
  columns.trained = std::move(reading.data.layout);
  columns.earlier.has_indices = reading.data.has_indices;
  columns.earlier.name_kinds = reading.data.name_kinds;
  columns.earlier.decimal_marks = reading.data.decimal_marks;
  columns.known_labels = std::move(reading.labels);
  columns.knows = KnowledgeOf(observer, rows, options.timeout);
  const FileLog log(paths, std::move(columns));
  const Snapshot snapshot = observer.snapshot({.timeout = options.timeout});
  const auto [begin, end] = log.held_out();
  Batch batch;
  for (uint64_t first = begin; first < end; first += kExamplesPerRead) {
    batch.Clear();
    log.Load({first, std::min(end, first + kExamplesPerRead)}, batch);
    const Read read = snapshot.read({{rows, batch.keys()}, {tower}}, options.timeout);
    for (size_t i = 0; i < batch.size(); ++i) {
      sink(1 / (1 + std::exp(-double{LogitOf(batch, i, {read[rows], read[tower]})})));
    }
  }
}

}  // namespace paceline
