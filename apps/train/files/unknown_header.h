#pragma once

#include <span>
#include <vector>

#include "apps/train/batch.h"
#include "apps/train/files/cells.h"
#include "apps/train/files/columns.h"

namespace paceline {

// Whether it may name a column: it has a letter, and is no number, label or missing value.
bool IsWord(std::string_view cell);

// Refuses a table to score whose first line may be a header, though the model knows no column
// names: a line of words that the model has never met, among rows that are not like that.
class UnknownHeader {
 public:
  explicit UnknownHeader(KnowsFeature knows) : knows_(std::move(knows)) {}

  // Takes each row, in order. Blank ones may stand above a header.
  void Add(const Cells& cells, std::span<const Feature> features);
  void Finish() const;

 private:
  using Keys = std::vector<uint64_t>;

  KnowsFeature knows_;
  size_t rows_ = 0;
  std::string first_cell_;
  Keys first_;  // Empty unless all its cells are words.
  // Many ids have digits. So a name has none, or only counts the columns, or stands above rows that
  // all have a number.
  bool has_name_ = false;
  bool is_above_numbers_ = true;
  std::vector<Keys> others_;  // Of the rows that have a name, and only words, too.
};

}  // namespace paceline
