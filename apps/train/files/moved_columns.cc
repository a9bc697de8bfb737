#include "apps/train/files/moved_columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr size_t kCellsAsked = 32;
constexpr double kFew = 0.25;
constexpr double kMany = 0.5;

bool AreNumbered(std::span<const Column> columns) {
  return !columns.empty() && columns.back().name == std::to_string(columns.size() - 1);
}

bool MayShowAMove(const Column& column) {
  return column.IsFeature() && !column.kept && column.first_cells.size() > 1;
}

// The share of the column's first values that the earlier column has had.
double ShareKnown(const ColumnOptions& options, const Column& column, const Column& earlier,
                  const KeyOfCell& key_of) {
  std::map<uint64_t, bool> is_known;
  for (const std::string& cell : column.first_cells) {
    if (is_known.size() == kCellsAsked) break;
    const std::optional<uint64_t> key = key_of(earlier, cell);
    if (!key || is_known[*key]) continue;
    is_known[*key] =
        earlier.first_cells.contains(cell) || (options.knows && options.knows(std::span(&*key, 1)));
  }
  const auto known = std::ranges::count(std::views::values(is_known), true);
  return known == 0 ? 0 : static_cast<double>(known) / static_cast<double>(is_known.size());
}

}  // namespace

void RequireColumnsInPlace(const ColumnOptions& options, std::span<const Column> columns,
                           const KeyOfCell& key_of) {
  const std::vector<Column>& before = options.earlier.layout.columns;
  if (!AreNumbered(columns) || !AreNumbered(before) || columns.size() == before.size()) return;
  const size_t shared = std::min(columns.size(), before.size());
  const auto share = [&](size_t now, size_t was) {
    const bool is_feature = now < columns.size() && was < before.size() && before[was].IsFeature();
    return is_feature ? ShareKnown(options, columns[now], before[was], key_of) : 0;
  };
  for (size_t was = 0; was < before.size(); ++was) {
    const bool is_blank = was < shared && columns[was].first_cells.empty();
    if (is_blank || share(was, was) > kFew) continue;
    const size_t last = std::min(was + columns.size() - shared, columns.size() - 1);
    for (size_t now = was - std::min(was, before.size() - shared); now <= last; ++now) {
      if (!MayShowAMove(columns[now]) || share(now, was) <= kMany || share(now, now) > kFew)
        continue;
      throw InvalidArgument(fmt::format(
          "the table has {0} columns where the model's earlier data had {1}, and column {2} holds "
          "the values of its column {3}. With no header, a column goes by its number: add or "
          "remove columns only at the end. If column {3} has not moved, pass --keep {2}",
          columns.size(), before.size(), now, was));
    }
  }
}

}  // namespace paceline
