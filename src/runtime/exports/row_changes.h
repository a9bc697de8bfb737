// Finds the rows in which two versions differ, and lays such changes over older rows.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <vector>

#include "core/model/slice_format.h"

namespace paceline {

using VisitSection = std::function<void(const Section&)>;

// Rows are comparable only within a stream: one table's sections of one kind, width and plane.
// A dense run counts as one row. Streams are stored, so this must never change.
using Stream = uint64_t;
Stream StreamOf(const SectionHeader& section);
using KeysByStream = std::map<Stream, std::vector<uint64_t>>;

// Sums of these do not depend on how rows are ordered or cut into sections. They are stored too.
uint64_t ChecksumOf(const Section& section);

// Remembers an older version by a hash of each row.
class RowDigests {
 public:
  void AddOld(const Section& section);
  // Visits those of a newer version's rows that the older lacks, if there are any.
  void VisitChanged(const Section& section, const VisitSection& visit) const;
  // Notes that the newer version has these keys.
  void MarkPresent(const Section& section);
  // The older version's keys that were not marked.
  KeysByStream Removed() const;

 private:
  // The lowest bit of a hash is the mark.
  std::map<Stream, absl::flat_hash_map<uint64_t, uint64_t>> hashes_;
};

// Reads layers of changes from the newest down, so that a row hides its older selves.
class Overlay {
 public:
  // Visits the rows that no newer layer has hidden. The bottom layer's need not be remembered.
  void VisitUncovered(const Section& section, bool is_bottom, const VisitSection& visit);
  void Hide(Stream stream, std::span<const uint64_t> keys);

 private:
  std::map<Stream, absl::flat_hash_set<uint64_t>> hidden_;
};

}  // namespace paceline
