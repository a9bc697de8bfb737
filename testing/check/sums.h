// Compares every value that a run pushed to with the saved steps of its checked history.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "paceline/paceline.h"
#include "testing/check/history.h"

namespace paceline {

// Each push to a row is the same pattern, so the row is always a multiple of that.
struct PatternTable {
  std::string name;
  bool additive = true;  // An optimizer's table can only be held to its pattern and sign.
  // A dense table is one row with key 0.
  std::function<float(uint64_t key, uint64_t column)> pattern;
  // By how much rounding may have moved a column from this multiple.
  std::function<float(uint64_t column, float multiple)> slack;
  std::function<std::vector<uint64_t>(uint32_t worker, uint32_t set)> keys;
  // If above 0, rows may have been rotated, and are held to this in place of `slack`.
  float spread = 0;
};

// A rotation spreads a row's error over its columns, so only the row as a whole has a bound. Takes
// the multiple of its pattern that each column holds. Gives their mean, unless their deviation is
// over `spread` times that.
std::optional<float> CommonMultiple(std::span<const float> multiples, float spread);

struct PatternRun {
  std::vector<PatternTable> tables;
  std::map<std::string, uint32_t> workers;  // Their numbers, by name.
  uint32_t key_sets = 0;  // A worker's steps take turns with so many. 0 for a new one each step.
  bool alone = true;      // Otherwise other machines push too, and sums are only lower bounds.
};

struct SumsAudit {
  uint64_t values = 0;  // How many were compared.
  uint64_t wrong = 0;
  std::string first_wrong;
};

SumsAudit AuditSums(Observer& observer, const PatternRun& run, const history::History& history,
                    Timeout timeout);

}  // namespace paceline
