// Finds the rows in which two versions differ, and lays such changes over older rows.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/model/slice_format.h"
#include "runtime/exports/hash_cells.h"

namespace paceline {

using VisitSection = std::function<void(const Section&)>;

// Rows are comparable only within a stream: one table's sections of one kind, width and plane.
// A dense run counts as one row. Streams are stored, so this must never change.
using Stream = uint64_t;
Stream StreamOf(const SectionHeader& section);
using KeysByStream = std::map<Stream, std::vector<uint64_t>>;

// Sums of these do not depend on how rows are ordered or cut into sections. They are stored too.
uint64_t ChecksumOf(const Section& section);

// Visits every row of one version once.
using VisitVersion = std::function<void(const VisitSection&)>;

// Compares two versions. It holds the newer's keys, and then a hash of each of the older's rows,
// but never both.
class RowChanges {
 public:
  RowChanges() = default;  // From a version with no rows.
  // Goes through `older` twice.
  RowChanges(const VisitVersion& older, const VisitVersion& newer);

  // Visits those of the newer version's rows that the older lacks, if there are any.
  void VisitChanged(const Section& section, const VisitSection& visit) const;
  // The keys that only the older has, sorted.
  const KeysByStream& removed() const { return removed_; }

 private:
  // Returns how many rows the older has.
  size_t FindRemoved(const VisitVersion& older, const VisitVersion& newer);

  KeysByStream removed_;
  std::optional<HashCells> old_rows_;
};

// Reads layers of changes from the newest down, so that a row hides its older selves.
class Overlay {
 public:
  // Visits the rows that no newer layer has hidden. The bottom layer's need not be remembered.
  void VisitUncovered(const Section& section, bool is_bottom, const VisitSection& visit);
  void Hide(Stream stream, std::span<const uint64_t> keys);

 private:
  std::map<Stream, KeySet> hidden_;
};

}  // namespace paceline
