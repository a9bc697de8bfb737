#include "core/model/rounding.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "core/base/hash.h"
#include "core/model/kernels.h"
#include "core/model/narrow_kernels.h"
#include "core/model/vectorize.h"

namespace paceline {
namespace {

const std::byte* RowBytes(const Section& section, size_t row) {
  return std::as_bytes(section.values).data() + row * section.row_bytes();
}

void Encode(const Section& from, std::optional<uint64_t> seed, const Draft& to) {
  to.values.back() = 0;  // The rows may end within it.
  std::byte* bytes = std::as_writable_bytes(to.values).data();
  if (to.encoding == Encoding::kBf16) return EncodeBf16(from.values, bytes);
  // No two sections share their noise.
  if (seed) seed = Mix(Mix(Mix(*seed) + from.table) + (from.keys.empty() ? 0 : from.keys[0]));
  EncodeInt8(from.values, from.width, seed, bytes);
}

// A section either stays as it is, or goes to or from float32.
template <typename Wanted>
Payload Recode(const Payload& slice, std::optional<uint64_t> seed, const Wanted& wanted) {
  const Sections sections = DecodeSlice(slice);
  const auto stays = [&](const Section& section) {
    return section.values.empty() || section.encoding == wanted(section);
  };
  if (std::ranges::all_of(sections, stays)) return slice;
  Drafts drafts;
  for (const Section& section : sections) {
    Draft& draft = drafts.emplace_back(Draft{section.header()});
    if (!stays(section)) {
      draft.encoding = wanted(section);
    } else if (!section.values.empty()) {
      draft.ready_values = section.ShareValues();
    }
  }
  Payload recoded = LayOutSlice(drafts);
  for (size_t i = 0; i < drafts.size(); ++i) {
    std::ranges::copy(sections[i].keys, drafts[i].keys.begin());
    if (stays(sections[i])) continue;
    if (drafts[i].encoding == Encoding::kFloat32) {
      WidenFrom(sections[i], 0, drafts[i].values);
    } else {
      Encode(sections[i], seed, drafts[i]);
    }
  }
  return recoded;
}

// What is narrow already is not rounded again, and counts never are.
Encoding NarrowedTo(Encoding wanted, const Section& section) {
  return section.encoding != Encoding::kFloat32 ? section.encoding
                                                : std::min(wanted, CoarsestFor(section.kind));
}

}  // namespace

Payload RoundSlice(const Payload& slice, uint64_t seed) {
  return Recode(slice, seed,
                [](const Section& section) { return NarrowedTo(section.coarsest, section); });
}

void RoundStep(std::span<Payload> slices, uint64_t member, int64_t clock) {
  for (Payload& slice : slices) slice = RoundSlice(slice, SeedOf(member, clock));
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
  return Recode(answer, std::nullopt, [&](const Section& section) {
    return NarrowedTo(allowed.at(section.table), section);
  });
}

Payload WidenSlice(const Payload& slice) {
  return Recode(slice, std::nullopt, [](const Section&) { return Encoding::kFloat32; });
}

size_t WideSizeOf(const Payload& slice) {
  size_t bytes = SizeOf(slice);
  for (const Section& section : DecodeSlice(slice)) bytes += section.wide_bytes() - section.bytes();
  return bytes;
}

void WidenFrom(const Section& section, size_t row, std::span<float> to) {
  switch (section.encoding) {
    case Encoding::kFloat32:
      std::ranges::copy(section.values.subspan(row * section.width, to.size()), to.begin());
      return;
    case Encoding::kBf16:
      return DecodeBf16(RowBytes(section, row), to);
    case Encoding::kInt8:
      return DecodeInt8(RowBytes(section, row), section.width, to);
  }
}

bool AllFinite(const Section& section) {
  switch (section.encoding) {
    case Encoding::kFloat32:
      return AllWithin(section.values, kMaxFloat);
    case Encoding::kBf16:
      return AllFiniteBf16(RowBytes(section, 0), size_t{section.rows} * section.width);
    case Encoding::kInt8:
      return AllFiniteInt8(RowBytes(section, 0), section.width, section.rows);
  }
  return false;
}

}  // namespace paceline
