#include "runtime/exports/row_changes.h"

#include <algorithm>
#include <array>
#include <bit>

#include "core/model/vectorize.h"

namespace paceline {
namespace {

template <typename T>
uint64_t HashOfBytes(std::span<const T> values, uint64_t seed) {
  return HashOf({reinterpret_cast<const char*>(values.data()), values.size_bytes()}, seed);
}

bool IsRun(const Section& section) {
  return section.kind == SectionKind::kDense || section.kind == SectionKind::kBlockState;
}
size_t RowsIn(const Section& section) { return IsRun(section) ? 1 : section.rows; }

uint64_t KeyAt(const Section& section, size_t row) {
  return IsRun(section) ? uint64_t{section.first} << 32 | section.rows : section.keys[row];
}

uint64_t HashAt(const Section& section, size_t row) {
  return HashOfBytes(IsRun(section) ? section.values : section.Row(row), 0);
}

// Both also fetch the part of the set that a later row will need.
uint64_t KeyAt(const Section& section, size_t row, const KeySet& set) {
  if (row + kPrefetchRows < RowsIn(section)) set.Prefetch(section.keys[row + kPrefetchRows]);
  return KeyAt(section, row);
}

// Filed by its key, a row can be mistaken only for the few that lie beside it.
std::pair<uint64_t, uint64_t> DigestAt(const Section& section, size_t row, Stream stream,
                                       const HashCells& set) {
  const auto place_of = [&](size_t at) { return Mix(KeyAt(section, at) + stream); };
  if (row + kPrefetchRows < RowsIn(section)) set.Prefetch(place_of(row + kPrefetchRows));
  return {place_of(row), (HashAt(section, row) + Mix(place_of(row))) | 1};
}

template <typename Wanted>
void VisitRows(const Section& section, const Wanted& wanted, const VisitSection& visit) {
  std::vector<size_t> rows;
  for (size_t row = 0; row < RowsIn(section); ++row) {
    if (wanted(row)) rows.push_back(row);
  }
  if (rows.size() == RowsIn(section)) return visit(section);
  if (rows.empty()) return;
  Draft draft{section.header()};
  draft.rows = rows.size();
  const Payload slice = LayOutSlice({&draft, 1});
  for (size_t i = 0; i < rows.size(); ++i) {
    draft.keys[i] = section.keys[rows[i]];
    std::ranges::copy(section.Row(rows[i]), draft.values.subspan(i * section.width).begin());
  }
  visit(DecodeSlice(slice).front());
}

}  // namespace

Stream StreamOf(const SectionHeader& section) {
  const std::array<uint32_t, 4> fields = {static_cast<uint32_t>(section.kind), section.shape,
                                          section.width, section.plane};
  return HashOfBytes<uint32_t>(fields, section.table);
}

uint64_t ChecksumOf(const Section& section) {
  uint64_t sum = 0;
  for (size_t row = 0; row < section.rows; ++row) {
    sum += IsRun(section) ? Mix(section.table ^ ((section.first + row) << 32 |
                                                 std::bit_cast<uint32_t>(section.values[row])))
                          : Mix(HashAt(section, row) + Mix(section.table ^ section.keys[row]));
  }
  return sum;
}

RowChanges::RowChanges(const VisitVersion& older, const VisitVersion& newer) {
  HashCells& old_rows = old_rows_.emplace(FindRemoved(older, newer));
  older([&](const Section& section) {
    const Stream stream = StreamOf(section);
    for (size_t row = 0; row < RowsIn(section); ++row) {
      const auto [place, hash] = DigestAt(section, row, stream, old_rows);
      old_rows.Insert(place, hash);
    }
  });
}

size_t RowChanges::FindRemoved(const VisitVersion& older, const VisitVersion& newer) {
  std::map<Stream, KeySet> present;
  newer([&](const Section& section) {
    KeySet& keys = present[StreamOf(section)];
    for (size_t row = 0; row < RowsIn(section); ++row) keys.Insert(KeyAt(section, row, keys));
  });
  size_t rows = 0;
  older([&](const Section& section) {
    const Stream stream = StreamOf(section);
    const KeySet& keys = present[stream];
    for (size_t row = 0; row < RowsIn(section); ++row, ++rows) {
      const uint64_t key = KeyAt(section, row, keys);
      if (!keys.Contains(key)) removed_[stream].push_back(key);
    }
  });
  for (auto& [stream, keys] : removed_) std::ranges::sort(keys);
  return rows;
}

void RowChanges::VisitChanged(const Section& section, const VisitSection& visit) const {
  if (!old_rows_) return visit(section);
  const Stream stream = StreamOf(section);
  const auto differs = [&](size_t row) {
    const auto [place, hash] = DigestAt(section, row, stream, *old_rows_);
    return !old_rows_->Contains(place, hash);
  };
  VisitRows(section, differs, visit);
}

void Overlay::VisitUncovered(const Section& section, bool is_bottom, const VisitSection& visit) {
  KeySet& hidden = hidden_[StreamOf(section)];
  if (is_bottom && hidden.empty()) return visit(section);
  const auto uncovered = [&](size_t row) {
    const uint64_t key = KeyAt(section, row, hidden);
    return is_bottom ? !hidden.Contains(key) : hidden.Insert(key);
  };
  VisitRows(section, uncovered, visit);
}

void Overlay::Hide(Stream stream, std::span<const uint64_t> keys) {
  KeySet& hidden = hidden_[stream];
  for (const uint64_t key : keys) hidden.Insert(key);
}

}  // namespace paceline
