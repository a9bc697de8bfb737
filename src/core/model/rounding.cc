#include "core/model/rounding.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/hash.h"
#include "core/model/kernels.h"
#include "core/model/key_order.h"
#include "core/model/narrow_kernels.h"
#include "core/model/rotation_fit.h"
#include "core/model/vectorize.h"

namespace paceline {
namespace {

using RowList = std::vector<const float*>;

Encoding CoarsestFor(Cargo cargo, SectionKind kind) {
  const bool is_dense = kind == SectionKind::kDense;
  switch (cargo) {
    case Cargo::kPush:
      return is_dense ? Encoding::kFloat8 : Encoding::kRotated2;
    case Cargo::kUrgent:
      return is_dense ? Encoding::kFloat8 : Encoding::kInt8;
    case Cargo::kDelta:
      return is_dense ? Encoding::kBf16 : Encoding::kRotated4;
    case Cargo::kPreview:
      return is_dense ? Encoding::kBf16 : Encoding::kInt8;
  }
  return Encoding::kFloat32;
}

// What is narrow already is not rounded again, and counts never are.
Encoding NarrowedTo(Encoding wanted, const Section& section) {
  const bool is_exact = section.encoding == Encoding::kFloat32 && !section.values.empty();
  return is_exact ? EncodingFor(section.kind, wanted) : section.encoding;
}

// Sections that become new ones together. Only rows with keys are ever several.
class Rewrite {
 public:
  Rewrite(std::span<const Section> from, Encoding encoding) : from_(from), header_(from[0]) {
    header_.encoding = encoding;
    if (encoding == from[0].encoding || !IsByRow(encoding)) return;
    ListRows();
    if (header_.is_rotated() && !BearRotation(rows_, header_.width))
      header_.encoding = Encoding::kInt8;
  }

  static bool IsByRow(Encoding encoding) {
    return encoding >= Encoding::kInt8 && encoding <= Encoding::kRotated2;
  }

  void Outline(Drafts& drafts) {
    const size_t first = drafts.size();
    if (keys_.empty()) {
      drafts.push_back({header_});
      if (stays() && !from_[0].values.empty()) drafts.back().ready_values = from_[0].ShareValues();
    } else {
      // Cut as in float32, so that each still fits a part once it is widened.
      AppendDrafts(header_.Exact(), drafts);
      for (Draft& draft : std::span(drafts).subspan(first)) {
        draft.encoding = header_.encoding;
        draft.coarsest = header_.coarsest;
      }
    }
    drafts_ = drafts.size() - first;
  }

  // Takes its own off the front of `drafts`, which have been laid out.
  void Fill(std::span<const Draft>& drafts, uint64_t seed, bool at_random) const {
    const std::span<const uint64_t> keys = keys_.empty() ? from_[0].keys : keys_;
    size_t done = 0;
    for (const Draft& draft : std::exchange(drafts, drafts.subspan(drafts_)).first(drafts_)) {
      if (!keys.empty()) std::ranges::copy(keys.subspan(done, draft.rows), draft.keys.begin());
      // No two sections share their noise.
      const uint64_t start = keys.empty() ? uint64_t{draft.first} << 32 | draft.rows : keys[done];
      if (!stays()) Encode(done, Mix(Mix(Mix(seed) + draft.table) + start), at_random, draft);
      done += draft.rows;
    }
  }

 private:
  bool stays() const { return header_.encoding == from_[0].encoding; }

  void ListRows() {
    for (const Section& section : from_) {
      keys_.insert(keys_.end(), section.keys.begin(), section.keys.end());
      for (size_t row = 0; row < section.rows; ++row) rows_.push_back(section.Row(row).data());
    }
    header_.rows = rows_.size();
    if (keys_.empty()) return;
    const std::vector<uint32_t> order = OrderByKey(header_.table, keys_);
    keys_ = InOrder(keys_, order);
    rows_ = InOrder(rows_, order);
  }

  template <typename T>
  static std::vector<T> InOrder(const std::vector<T>& all, std::span<const uint32_t> order) {
    std::vector<T> ordered(all.size());
    std::ranges::transform(order, ordered.begin(), [&](uint32_t place) { return all[place]; });
    return ordered;
  }

  void Encode(size_t first_row, uint64_t seed, bool at_random, const Draft& to) const {
    to.values.back() = 0;  // The rows may end within it.
    std::byte* bytes = std::as_writable_bytes(to.values).data();
    const auto rows = [&] { return std::span(rows_).subspan(first_row, to.rows); };
    switch (to.encoding) {
      case Encoding::kFloat32:
        return WidenFrom(from_[0], 0, to.values);
      case Encoding::kBf16:
        return EncodeBf16(from_[0].values, bytes);
      case Encoding::kInt8:
        return EncodeInt8(rows(), to.width, at_random ? std::optional(seed) : std::nullopt, bytes);
      case Encoding::kRotated4:
      case Encoding::kRotated2:
        return EncodeRotated(to.rotated(), rows(), seed, bytes);
      case Encoding::kFloat8:
        return EncodeFloat8(from_[0].values, seed, bytes, bytes + to.OffsetOf(0));
    }
  }

  std::span<const Section> from_;
  SectionHeader header_;
  RowList rows_;                // For the encodings that go by row,
  std::vector<uint64_t> keys_;  // with their keys, if they have any.
  size_t drafts_ = 0;
};

// How many of the first sections hold rows that can be sorted as one.
size_t CountAlike(std::span<const Section> sections) {
  const auto differs = [&](SectionHeader header) {
    header.rows = sections[0].rows;
    return header != sections[0].header();
  };
  return std::ranges::find_if(sections, differs, &Section::header) - sections.begin();
}

// A section either stays as it is, or goes to or from float32.
template <typename Wanted>
Payload Recode(const Payload& slice, uint64_t seed, bool at_random, const Wanted& wanted) {
  const Sections sections = DecodeSlice(slice);
  const auto stays = [&](const Section& section) { return section.encoding == wanted(section); };
  if (std::ranges::all_of(sections, stays)) return slice;
  std::vector<Rewrite> rewrites;
  Drafts drafts;
  for (std::span<const Section> rest = sections; !rest.empty();) {
    const Encoding encoding = wanted(rest[0]);
    const bool is_sorted = !stays(rest[0]) && !rest[0].keys.empty() && Rewrite::IsByRow(encoding);
    const size_t count = is_sorted ? CountAlike(rest) : 1;
    rewrites.emplace_back(rest.first(count), encoding).Outline(drafts);
    rest = rest.subspan(count);
  }
  Payload recoded = LayOutSlice(drafts);
  std::span<const Draft> unfilled = drafts;
  for (const Rewrite& rewrite : rewrites) rewrite.Fill(unfilled, seed, at_random);
  return recoded;
}

void WidenRotated(const Section& section, size_t first, std::span<float> to) {
  std::array<RowSum, kBatchRows> batch;
  const size_t rows = to.size() / section.width;
  const size_t row_bytes = section.row_bytes();
  const std::byte* from = section.BytesFrom(first);
  for (size_t done = 0; done < rows; done += kBatchRows) {
    const size_t count = std::min(kBatchRows, rows - done);
    for (size_t i = 0; i < count; ++i)
      batch[i] = {from + (done + i) * row_bytes, &to[(done + i) * section.width], /*first=*/true};
    SumRowsOf(section, {batch.data(), count});
  }
}

}  // namespace

Payload RoundSlice(const Payload& slice, uint64_t seed, Cargo cargo) {
  return Recode(slice, seed, cargo != Cargo::kPreview, [&](const Section& section) {
    return NarrowedTo(std::min(section.coarsest, CoarsestFor(cargo, section.kind)), section);
  });
}

void RoundStep(std::span<Payload> slices, uint64_t member, int64_t clock, Cargo cargo) {
  for (Payload& slice : slices) slice = RoundSlice(slice, SeedOf(member, clock), cargo);
}

Payload RoundAnswer(const Payload& answer, const Payload& query) {
  const Sections asked = DecodeSlice(query);
  const auto is_exact = [](const Section& it) { return it.coarsest == Encoding::kFloat32; };
  if (std::ranges::all_of(asked, is_exact)) return answer;
  absl::flat_hash_map<TableId, Encoding> allowed;
  for (const Section& section : asked) {
    Encoding& coarsest = allowed.try_emplace(section.table, section.coarsest).first->second;
    coarsest = std::min(coarsest, section.coarsest);
  }
  return Recode(answer, /*seed=*/0, /*at_random=*/false, [&](const Section& section) {
    return NarrowedTo(std::min(allowed.at(section.table), Encoding::kRotated2), section);
  });
}

Payload WidenSlice(const Payload& slice) {
  return Recode(slice, /*seed=*/0, /*at_random=*/false,
                [](const Section&) { return Encoding::kFloat32; });
}

size_t WideSizeOf(const Payload& slice) {
  size_t bytes = SizeOf(slice);
  for (const Section& section : DecodeSlice(slice))
    bytes += std::max(section.wide_bytes(), section.bytes()) - section.bytes();
  return bytes;
}

void WidenFrom(const Section& section, size_t row, std::span<float> to) {
  switch (section.encoding) {
    case Encoding::kFloat32:
      std::ranges::copy(section.values.subspan(row * section.width, to.size()), to.begin());
      return;
    case Encoding::kBf16:
      return DecodeBf16(section.BytesFrom(row), to);
    case Encoding::kInt8:
      return DecodeInt8(section.BytesFrom(row), section.width, to);
    case Encoding::kRotated4:
    case Encoding::kRotated2:
      return WidenRotated(section, row, to);
    case Encoding::kFloat8:
      return DecodeFloat8(section.value_bytes(), section.BytesFrom(0), row, to);
  }
}

void SumRowsOf(const Section& section, std::span<const RowSum> rows) {
  if (section.is_rotated()) return SumRotatedRows(section.rotated(), section.value_bytes(), rows);
  const auto sum_rows = section.encoding == Encoding::kInt8   ? SumInt8Rows
                        : section.encoding == Encoding::kBf16 ? SumBf16Rows
                                                              : SumRows;
  sum_rows(rows, section.width);
}

bool AllFinite(const Section& section) {
  switch (section.encoding) {
    case Encoding::kFloat32:
      return AllWithin(section.values, kMaxFloat);
    case Encoding::kBf16:
      return AllFiniteBf16(section.BytesFrom(0), size_t{section.rows} * section.width);
    case Encoding::kInt8:
      return AllFiniteInt8(section.BytesFrom(0), section.width, section.rows);
    case Encoding::kRotated4:
    case Encoding::kRotated2:
      return AllFiniteRotated(section.rotated(), section.value_bytes(), section.rows);
    case Encoding::kFloat8:
      return AllFiniteFloat8({section.value_bytes(), section.OffsetOf(0)});
  }
  return false;
}

}  // namespace paceline
