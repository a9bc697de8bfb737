#include "core/model/hint_maker.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "core/base/hash.h"

namespace paceline {
namespace {

// Rarer rows cost no loss when they are a clock old. See journal/fast-lane.md.
constexpr double kExamplesPerHotRow = 3000;
constexpr uint64_t kUsualExamples = 1024;  // For a step that does not say.
constexpr uint32_t kLongestWindow = 1000;
constexpr uint32_t kEveryRow = UINT16_MAX;
constexpr size_t kFewRowBytes = size_t{32} << 10;  // So few are not worth sorting out.
constexpr size_t kSlotsPerSighting = 8;
constexpr size_t kMostSlots = size_t{1} << 22;

// In how many steps a row that is just hot is pushed twice.
uint32_t WindowFor(uint64_t examples) {
  const auto count = static_cast<double>(examples > 0 ? examples : kUsualExamples);
  const double chance = -std::expm1(-count / kExamplesPerHotRow);
  return std::min<uint32_t>(std::lround(2 / chance), kLongestWindow);
}

}  // namespace

std::vector<Payload> HintMaker::HintsOf(std::span<const Payload> slices,
                                        const std::set<TableId>& learned, uint64_t examples) {
  std::vector<Sections> by_shard(slices.size());
  size_t keys = 0;
  size_t row_bytes = 0;
  for (size_t shard = 0; shard < slices.size(); ++shard) {
    for (const Section& section : DecodeSlice(slices[shard])) {
      if (!learned.contains(section.table)) continue;
      by_shard[shard].push_back(section);
      keys += section.keys.size();
      if (section.kind == SectionKind::kSparse) row_bytes += section.bytes();
    }
  }
  const uint32_t window = WindowFor(examples);
  const size_t slots = std::min(std::bit_ceil(keys * window * kSlotsPerSighting), kMostSlots);
  // With slack, since growing forgets all.
  if (sightings_.size() * 2 < slots) {
    sightings_.assign(slots, {});
    blind_steps_ = 2;
  }
  // Until it can tell, every row counts as hot: the hottest ones must never be old.
  const bool sorts =
      std::exchange(blind_steps_, std::max(blind_steps_ - 1, 0)) == 0 && row_bytes > kFewRowBytes;
  ++step_;
  std::vector<Payload> hints;
  hints.reserve(by_shard.size());
  for (const Sections& sections : by_shard)
    hints.push_back(HintOf(sections, sorts ? window : kEveryRow));
  return hints;
}

bool HintMaker::NoteAndJudge(TableId table, uint64_t key, uint32_t window) {
  Sightings& seen = sightings_[Mix(key ^ table) & (sightings_.size() - 1)];
  const bool is_hot = static_cast<uint16_t>(step_ - seen.earlier) <= window;
  if (seen.last != step_) seen = {step_, seen.last};
  return is_hot;
}

Payload HintMaker::HintOf(std::span<const Section> sections, uint32_t window) {
  Drafts drafts;
  std::vector<std::pair<const Section*, uint32_t>> hot;
  for (const Section& section : sections) {
    if (section.kind == SectionKind::kDense) {
      drafts.push_back({section.header(), section.ShareValues()});
      continue;
    }
    Draft draft{section.header()};
    draft.rows = 0;
    for (uint32_t row = 0; row < section.rows; ++row) {
      if (!NoteAndJudge(section.table, section.keys[row], window)) continue;
      hot.emplace_back(&section, row);
      ++draft.rows;
    }
    if (draft.rows > 0) drafts.push_back(draft);
  }
  Payload hint = LayOutSlice(drafts);
  auto next = hot.begin();
  for (const Draft& draft : drafts) {
    for (size_t i = 0; i < draft.keys.size(); ++i, ++next) {
      draft.keys[i] = next->first->keys[next->second];
      std::ranges::copy(next->first->Row(next->second), &draft.values[i * draft.width]);
    }
  }
  return hint;
}

}  // namespace paceline
