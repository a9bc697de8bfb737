#include "runtime/exports/row_changes.h"

#include <algorithm>
#include <array>
#include <bit>

namespace paceline {
namespace {

template <typename T>
uint64_t HashOfBytes(std::span<const T> values, uint64_t seed) {
  return HashOf({reinterpret_cast<const char*>(values.data()), values.size_bytes()}, seed);
}

bool IsRun(const Section& section) { return section.kind == SectionKind::kDense; }
size_t RowsIn(const Section& section) { return IsRun(section) ? 1 : section.rows; }

uint64_t KeyAt(const Section& section, size_t row) {
  return IsRun(section) ? uint64_t{section.first} << 32 | section.rows : section.keys[row];
}

uint64_t HashAt(const Section& section, size_t row) {
  return HashOfBytes(IsRun(section) ? section.values : section.Row(row), 0);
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

void RowDigests::AddOld(const Section& section) {
  auto& hashes = hashes_[StreamOf(section)];
  for (size_t row = 0; row < RowsIn(section); ++row) {
    hashes[KeyAt(section, row)] = HashAt(section, row) & ~uint64_t{1};
  }
}

void RowDigests::VisitChanged(const Section& section, const VisitSection& visit) const {
  const auto stream = hashes_.find(StreamOf(section));
  if (stream == hashes_.end()) return visit(section);
  const auto differs = [&](size_t row) {
    const auto old = stream->second.find(KeyAt(section, row));
    return old == stream->second.end() || (old->second ^ HashAt(section, row)) > 1;
  };
  VisitRows(section, differs, visit);
}

void RowDigests::MarkPresent(const Section& section) {
  const auto stream = hashes_.find(StreamOf(section));
  if (stream == hashes_.end()) return;
  for (size_t row = 0; row < RowsIn(section); ++row) {
    const auto old = stream->second.find(KeyAt(section, row));
    if (old != stream->second.end()) old->second |= 1;
  }
}

KeysByStream RowDigests::Removed() const {
  KeysByStream removed;
  for (const auto& [stream, hashes] : hashes_) {
    for (const auto& [key, hash] : hashes) {
      if ((hash & 1) == 0) removed[stream].push_back(key);
    }
  }
  for (auto& [stream, keys] : removed) std::ranges::sort(keys);
  return removed;
}

void Overlay::VisitUncovered(const Section& section, bool is_bottom, const VisitSection& visit) {
  auto& hidden = hidden_[StreamOf(section)];
  if (is_bottom && hidden.empty()) return visit(section);
  const auto uncovered = [&](size_t row) {
    const uint64_t key = KeyAt(section, row);
    return is_bottom ? !hidden.contains(key) : hidden.insert(key).second;
  };
  VisitRows(section, uncovered, visit);
}

void Overlay::Hide(Stream stream, std::span<const uint64_t> keys) {
  hidden_[stream].insert(keys.begin(), keys.end());
}

}  // namespace paceline
