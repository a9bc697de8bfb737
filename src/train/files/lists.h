// Cells that hold several values, such as a|b|c, [1, 2] or 20011,20950.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <string_view>
#include <vector>

namespace paceline {

// Leaves `values` empty if the cell is no list. Spaces separate digits only, or else `any_words`.
void SplitList(std::string_view cell, bool any_words, std::vector<std::string_view>& values);

// No cell says whether 12,345 is one number or two ids, but a column's cells together can.
class CommaEvidence {
 public:
  void Add(std::string_view cell);

  // A cell such as 1,2,3, which can be no number; empty if there is none.
  const std::string& list() const { return list_; }
  // A cell that is as likely two ids as a number; empty if the column reads well as numbers.
  std::string_view doubt() const;

 private:
  std::string list_;
  std::string pair_;
  bool shows_number_ = false;
  bool has_long_pair_ = false;
  absl::flat_hash_set<std::string> second_parts_;
};

}  // namespace paceline
