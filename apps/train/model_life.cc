#include "apps/train/model_life.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <random>

#include "apps/train/model_reading.h"

namespace paceline {
namespace {

constexpr std::array<uint64_t, 1> kLifeKey{0x6c69'6665'6c69'6665};
constexpr float kMark = 1;  // In the row's first place. No initial weight is as large.

}  // namespace

Life DrawLife() {
  std::random_device random;
  std::uniform_real_distribution<float> draw;
  return {kMark, draw(random), draw(random), draw(random)};
}

Life ReadLife(const TrainOptions& options) {
  Observer observer = observe(options.job);
  const Table rows = observer.table(options.RowTable(), options.timeout);
  const Read read = observer.read({{rows, kLifeKey}}, options.timeout);
  Life life{};
  std::ranges::copy(read[rows], life.begin());
  return life[0] == kMark ? life : LoadLife(observer, options).value_or(life);
}

Table DeclareRows(Worker& worker, const TrainOptions& options, const Life& life) {
  TableOptions table = RowTableOptions(options.learning);
  table.initial_keys = kLifeKey;
  table.initial_values = life;
  return worker.sparse(options.RowTable(), kRowWidth, table);
}

std::string FingerprintOf(const std::string& digest, const Life& life,
                          const TrainOptions& options) {
  if (life[0] == kMark) return fmt::format("{} {} {} {}", digest, life[1], life[2], life[3]);
  const bool expires =
      std::ranges::any_of(observe(options.job).tables(options.timeout), [&](const TableInfo& info) {
        return info.table.name == options.RowTable() && info.options.expire_after > 0;
      });
  // Either it has expired with no copy, and any pass may be ours, or release 0.3.0 made the model.
  return expires ? "" : digest;
}

void RefuseDroppedModel(const TrainOptions& options) {
  throw InvalidArgument(fmt::format(
      "model '{}' was trained on these examples, but table '{}' has since been dropped, or its "
      "rows have expired. To train on them again, name a new model with --model",
      options.model, options.RowTable()));
}

}  // namespace paceline
