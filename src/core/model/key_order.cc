#include "core/model/key_order.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "core/base/bytes.h"
#include "core/model/vectorize.h"

namespace paceline {
namespace {

constexpr size_t kMostLeftUnsorted = 24;

struct Ranked {
  uint64_t rank;
  uint32_t place;
};

bool AreHashes(std::span<const uint64_t> keys) {
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof(uint64_t)>>(DifferingBits(keys));
  return std::ranges::count(bytes, 0) == 0;
}

// Deals them to a few times as many even buckets, and any crowded bucket's to buckets of its own.
// That takes one pass for hashes, and is five times as quick as comparing them.
void SortRoughly(std::span<const Ranked> from, std::span<Ranked> to) {
  const auto [least, most] = std::ranges::minmax(from, {}, &Ranked::rank);
  const uint64_t range = most.rank - least.rank;
  const int shift = std::max<int>(std::bit_width(range), std::bit_width(from.size()) + 1) -
                    static_cast<int>(std::bit_width(from.size()) + 1);
  const auto bucket_of = [&](const Ranked& it) { return (it.rank - least.rank) >> shift; };
  std::vector<uint32_t> next((range >> shift) + 1);
  uint32_t largest = 0;
  for (const Ranked& it : from) largest = std::max(largest, ++next[bucket_of(it)]);
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  for (const Ranked& it : from) to[next[bucket_of(it)]++] = it;
  if (largest <= kMostLeftUnsorted || shift == 0) return;
  for (size_t begin = 0; const uint32_t end : next) {
    const std::span<Ranked> bucket = to.subspan(begin, end - begin);
    if (bucket.size() > kMostLeftUnsorted)
      SortRoughly(std::vector(bucket.begin(), bucket.end()), bucket);
    begin = end;
  }
}

void SortByInsertion(std::span<Ranked> all) {
  for (size_t i = 1; i < all.size(); ++i) {
    const Ranked moving = all[i];
    size_t at = i;
    for (; at > 0 && all[at - 1].rank > moving.rank; --at) all[at] = all[at - 1];
    all[at] = moving;
  }
}

}  // namespace

PACELINE_VECTORIZED uint64_t DifferingBits(std::span<const uint64_t> keys) {
  uint64_t bits = 0;
  for (const uint64_t key : keys) bits |= key ^ keys[0];
  return bits;
}

std::vector<uint32_t> OrderByKey(TableId table, std::span<const uint64_t> keys) {
  if (keys.empty()) return {};
  const BufferScope unshared(nullptr);
  const Buffer room(2 * keys.size() * sizeof(Ranked));
  const std::span<Ranked> given = room.As<Ranked>().first(keys.size());
  const std::span<Ranked> sorted = room.As<Ranked>().last(keys.size());
  const bool are_hashes = AreHashes(keys);
  for (uint32_t i = 0; i < keys.size(); ++i)
    given[i] = {are_hashes ? RankOfHash(table, keys[i]) : keys[i], i};
  SortRoughly(given, sorted);
  SortByInsertion(sorted);
  std::vector<uint32_t> order(keys.size());
  std::ranges::transform(sorted, order.begin(), &Ranked::place);
  return order;
}

}  // namespace paceline
