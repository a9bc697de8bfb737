#include "apps/train/files/continuity.h"

#include <fmt/format.h>

#include <algorithm>

#include "apps/train/files/cells.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

using Kind = Column::Kind;
using Columns = std::vector<Column>;

size_t LabelIn(const Columns& columns) {
  return std::ranges::find(columns, Kind::kLabel, &Column::kind) - columns.begin();
}

const Column* Find(const Columns& columns, const std::string& name) {
  const auto found = std::ranges::find(columns, name, &Column::name);
  return found == columns.end() ? nullptr : &*found;
}

const Column* FindEarlier(const EarlierData& earlier, const std::string& name) {
  const Column* found = Find(earlier.layout.columns, name);
  return found != nullptr ? found : Find(earlier.absent, name);
}

bool AreNumbered(const Columns& columns) {
  return columns.back().name == std::to_string(columns.size() - 1);
}

[[noreturn]] void Refuse(std::string_view fault, std::string_view advice) {
  throw InvalidArgument(fmt::format("{}: {}, or name another --model", fault, advice));
}

}  // namespace

void Inherit(const ColumnOptions& options, TableLayout& layout) {
  const TableLayout& before = options.earlier.layout;
  Columns& columns = layout.columns;
  // As when only the first of a table's pieces has the header.
  if (!layout.has_header && columns.size() == before.columns.size() &&
      LabelIn(columns) == LabelIn(before.columns)) {
    for (size_t i = 0; i < columns.size(); ++i) columns[i].name = before.columns[i].name;
    layout.has_header = before.has_header;
  }
  for (Column& column : columns) {
    const Column* known = FindEarlier(options.earlier, column.name);
    if (known == nullptr || known->kind == Kind::kLabel || column.kind == Kind::kLabel) continue;
    if (std::ranges::count(columns, column.name, &Column::name) > 1) continue;
    const bool is_replaced = known->kind == Kind::kWeight && !options.weight.empty();
    column.kind = is_replaced ? Kind::kIgnored : known->kind;
  }
}

void RequireContinuity(const ColumnOptions& options, const TableLayout& layout) {
  const Columns& before = options.earlier.layout.columns;
  const Columns& columns = layout.columns;
  if (columns.empty() ? !before.empty() : options.earlier.has_indices) {
    Refuse("a table and index:value data share no feature",
           "give all the model's files one format");
  }
  if (columns.empty() || before.empty() || options.scoring) return;
  const auto is_shared = [&](const Column& each) {
    const Column* known = FindEarlier(options.earlier, each.name);
    return each.kind != Kind::kLabel && !each.name.empty() && known != nullptr &&
           known->kind != Kind::kLabel;
  };
  const bool is_shifted = AreNumbered(columns) && AreNumbered(before) &&
                          (LabelIn(columns) == 0) != (LabelIn(before) == 0);
  if (is_shifted || std::ranges::none_of(columns, is_shared)) {
    Refuse(fmt::format("the columns are not those of the model's earlier data, from {} to {}",
                       Excerpt(before.front().name), Excerpt(before.back().name)),
           "give all its files the same header, or none and the same order");
  }
  if (!options.label.empty() || AreNumbered(columns) || LabelIn(before) == before.size()) return;
  const Column* label = Find(columns, before[LabelIn(before)].name);
  if (label != nullptr && label->kind != Kind::kLabel) {
    Refuse(fmt::format("the model's label is column {}", Excerpt(label->name)),
           "name the label with --label");
  }
}

void NoteFile(const TableLayout& layout, EarlierData& earlier) {
  std::ranges::copy(earlier.layout.columns, std::back_inserter(earlier.absent));
  std::erase_if(earlier.absent, [&](const Column& each) {
    return each.kind == Kind::kLabel || Find(layout.columns, each.name) != nullptr;
  });
  earlier.layout = layout;
  earlier.has_indices = layout.columns.empty();
}

}  // namespace paceline
