// For lookups in which ids repeat, so that only the distinct rows are read, held and pushed.
#include <algorithm>

#include "client/c_api/handles.h"
#include "core/model/key_numbering.h"
#include "core/model/routing.h"
#include "core/model/vectorize.h"

namespace pl = paceline;
using pl::c_api::Guard;

namespace {

// It does not saturate, since a loss scaler must see an overflow. Pieces of a fixed size spare a
// narrow row the tests of a vector loop, which cost more than its sum.
inline void AddRow(const float* __restrict row, size_t dim, float* __restrict sum) {
  constexpr size_t kPiece = 8;
  size_t done = 0;
  for (; done + kPiece <= dim; done += kPiece) {
    for (size_t i = 0; i < kPiece; ++i) sum[done + i] += row[done + i];
  }
  for (; done < dim; ++done) sum[done] += row[done];
}

PACELINE_VECTORIZED void AddBags(paceline_bags bags, const float* rows, size_t stride, size_t dim,
                                 float* sums) {
  constexpr size_t kAhead = 4 * pl::kPrefetchRows;  // Most of them are in the cache.
  for (size_t bag = 0, at = 0; bag < bags.count; ++bag) {
    const size_t end = bags.ends == nullptr ? bag + 1 : bags.ends[bag];
    for (; at < end; ++at) {
      __builtin_prefetch(sums + bags.places[std::min(at + kAhead, bags.place_count - 1)] * dim);
      AddRow(rows + bag * stride, dim, sums + bags.places[at] * dim);
    }
  }
}

bool IsWithin(const paceline_bags& bags, size_t sum_count) {
  uint32_t highest = 0;
  for (const uint32_t place : std::span(bags.places, bags.place_count))
    highest = std::max(highest, place);
  if (bags.place_count > 0 && highest >= sum_count) return false;
  if (bags.ends == nullptr) return bags.count == bags.place_count;
  const std::span ends(bags.ends, bags.count);
  return std::ranges::is_sorted(ends) && (ends.empty() || ends.back() <= bags.place_count);
}

}  // namespace

paceline_result paceline_number_keys(const char* table, uint32_t shards, const uint64_t* keys,
                                     size_t count, uint32_t* places, uint64_t* distinct,
                                     size_t* distinct_count) {
  return Guard([&] {
    if (count > pl::kFresh / 2) throw pl::InvalidArgument("a lookup takes at most 2^30 ids");
    if (shards == 0) throw pl::InvalidArgument("a job has at least one shard");
    pl::KeyNumbering numbering(count / 3 + 1);  // It grows, and a small one fits the cache.
    numbering.Number({keys, count}, places);
    const std::span<const uint64_t> found = numbering.keys();
    const std::vector<uint32_t> order = pl::OrderByShard(pl::TableIdOf(table), found, shards);
    std::vector<uint32_t> place_of_number(order.size());
    for (uint32_t place = 0; place < order.size(); ++place) {
      distinct[place] = found[order[place]];
      place_of_number[order[place]] = place;
    }
    for (uint32_t& place : std::span(places, count)) place = place_of_number[place & ~pl::kFresh];
    *distinct_count = found.size();
  });
}

paceline_result paceline_sum_bags(const paceline_bags* bags, const float* rows, size_t stride,
                                  size_t dim, float* sums, size_t sum_count) {
  return Guard([&] {
    if (!IsWithin(*bags, sum_count))
      throw pl::InvalidArgument("the bags' offsets must ascend, and stay within their ids");
    std::fill_n(sums, sum_count * dim, 0.0F);
    AddBags(*bags, rows, stride, dim, sums);
  });
}
