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
// In the copy, for a number that expired before it was copied. Any pass may then be the model's.
constexpr float kLostMark = 2;

bool RowsExpire(Observer& observer, const TrainOptions& options) {
  return std::ranges::any_of(observer.tables(options.timeout), [&](const TableInfo& info) {
    return info.table.name == options.RowTable() &&
           (info.options.expire_after > 0 || info.options.max_rows > 0);
  });
}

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
  if (life[0] != kMark) life = LoadLife(observer, options).value_or(life);
  if (life[0] != kMark && RowsExpire(observer, options)) life[0] = kLostMark;
  return life;
}

Table DeclareRows(Worker& worker, const TrainOptions& options, const Life& life) {
  TableOptions table = RowTableOptions(options.learning);
  table.initial_keys = kLifeKey;
  table.initial_values = life;
  return worker.sparse(options.RowTable(), kRowWidth, table);
}

std::string FingerprintOf(const std::string& digest, const Life& life) {
  if (life[0] == kMark) return fmt::format("{} {} {} {}", digest, life[1], life[2], life[3]);
  return life[0] == kLostMark ? "" : digest;  // Release 0.3.0 gave a model no number.
}

void RefuseDroppedModel(const TrainOptions& options) {
  throw InvalidArgument(fmt::format(
      "model '{}' was trained on these examples, but table '{}' has since been dropped, or its "
      "rows have expired. To train on them again, name a new model with --model",
      options.model, options.RowTable()));
}

}  // namespace paceline
