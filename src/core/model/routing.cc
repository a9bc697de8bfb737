#include "core/model/routing.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "core/model/key_numbering.h"
#include "core/model/sharding.h"
#include "core/model/size_limits.h"

#include "paceline/errors.h"

namespace paceline {

namespace {

// Looking for repeats costs time for each key, so the first few decide whether it will pay.
constexpr size_t kSampleKeys = 128;
constexpr size_t kMinSampleRepeats = 4;

bool RepeatsOften(std::span<const uint64_t> keys) {
  if (keys.size() < 2 * kSampleKeys) return false;
  KeyNumbering numbering(kSampleKeys);
  std::array<uint32_t, kSampleKeys> numbers;
  numbering.Number(keys.first(kSampleKeys), numbers.data());
  return numbering.keys().size() + kMinSampleRepeats <= kSampleKeys;
}

}  // namespace

Route::Route(const pb::TableSpec& spec, std::span<const uint64_t> keys, RouteFor purpose,
             std::span<Drafts> drafts, Encoding coarsest, uint32_t count,
             std::span<const uint8_t> urgency)
    : table_(TableIdOf(spec.name())),
      dim_(spec.dim()),
      floats_(spec.size() + keys.size() * dim_),
      blocks_(BlockLayout::Of(spec)),
      shares_(drafts.size()) {
  if (purpose != RouteFor::kUpload && RepeatsOften(keys)) {
    KeyNumbering numbering(keys.size());
    numbers_ = Buffer(keys.size() * sizeof(uint32_t));
    numbering.Number(keys, numbers_.As<uint32_t>().data());
    distinct_keys_ = numbering.ShareKeys();
    keys = distinct_keys_.As<uint64_t>();
  }
  if (!keys.empty()) shards_ = Buffer(keys.size() * sizeof(uint32_t));
  const std::span<uint32_t> shards = shards_.As<uint32_t>();
  const TableId table = table_;
  for (size_t i = 0; i < keys.size(); ++i) shards[i] = ShardOfKey(table, keys[i], count);
  for (size_t i = 0; dim_ > 0 && i < urgency.size(); ++i) {
    const uint32_t number = numbers().empty() ? i | kFresh : numbers()[i];
    shards[number & ~kFresh] += number / kFresh * urgency[i] * count;
  }
  for (const uint32_t shard : shards) ++shares_[shard].rows;
  in_order_ = !blocks_ && numbers().empty() && std::ranges::is_sorted(shards);
  const bool with_values = purpose != RouteFor::kRead;
  for (uint32_t shard = 0; shard < drafts.size(); ++shard) {
    ShardShare& share = shares_[shard];
    SectionHeader whole = {.table = table, .shape = dim_, .width = with_values ? dim_ : 0};
    if (dim_ == 0 && shard / count == (urgency.empty() ? 0 : urgency[0])) {
      const Stripe stripe = StripeOf(spec, {shard % count, count});
      share.rows = stripe.size();
      whole.kind = SectionKind::kDense;
      whole.shape = spec.size();
      whole.width = with_values ? 1 : 0;
      whole.first = stripe.begin;
      whole.layout = LayoutMarkOf(spec);
    }
    whole.rows = share.rows;
    whole.coarsest = EncodingFor(whole.kind, coarsest);
    share.first_draft = drafts[shard].size();
    AppendDrafts(whole, drafts[shard]);
    share.drafts = drafts[shard].size() - share.first_draft;
  }
}

void Route::FillKeys(std::span<const uint64_t> keys, std::span<Drafts> drafts) const {
  absl::InlinedVector<RowCursor<Draft, uint64_t>, 16> cursors;
  for (size_t shard = 0; shard < drafts.size(); ++shard) {
    cursors.emplace_back(SectionsIn(drafts, shard).data(), &Draft::keys);
  }
  if (!distinct_keys_.empty()) keys = distinct_keys_.As<uint64_t>();
  const std::span<const uint32_t> shard_of = shards_.As<uint32_t>();
  for (size_t i = 0; i < keys.size(); ++i) *cursors[shard_of[i]].Next(1) = keys[i];
}

std::vector<uint32_t> OrderByShard(TableId table, std::span<const uint64_t> keys, uint32_t shards) {
  std::vector<uint32_t> starts(shards);
  for (const uint64_t key : keys) ++starts[ShardOfKey(table, key, shards)];
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
  std::vector<uint32_t> order(keys.size());
  for (uint32_t i = 0; i < keys.size(); ++i)
    order[starts[ShardOfKey(table, keys[i], shards)]++] = i;
  return order;
}

void CountStepBytes(const pb::TableSpec& spec, size_t keys, std::string_view action,
                    size_t& total) {
  if (spec.dim() == 0 && keys != 0) {
    throw InvalidArgument(fmt::format("table '{}' is dense, and takes no keys", spec.name()));
  }
  total += keys * (sizeof(uint64_t) + spec.dim() * sizeof(float)) + spec.size() * sizeof(float);
  if (total > kMaxStepBytes) {
    throw InvalidArgument(
        fmt::format("table '{}' brings this {} to {} bytes, over the limit of {} GiB", spec.name(),
                    action, total, kMaxStepBytes >> 30));
  }
}

}  // namespace paceline
