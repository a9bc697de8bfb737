#include "core/model/erasure.h"

#include <fmt/core.h>

#include "core/model/routing.h"
#include "core/model/size_limits.h"
#include "paceline/errors.h"

namespace paceline {

std::vector<Payload> SplitErasure(const pb::TableSpec& spec, std::span<const uint64_t> keys,
                                  uint32_t shards) {
  const auto refuse = [&](std::string_view why) {
    throw InvalidArgument(fmt::format("cannot erase ids of table '{}': {}", spec.name(), why));
  };
  if (spec.dim() == 0) refuse("it is dense, and has none");
  if (spec.name().starts_with("paceline.")) refuse("it holds Paceline's own records");
  if (constexpr size_t kMostKeys = kMaxStepBytes / sizeof(uint64_t); keys.size() > kMostKeys)
    refuse(fmt::format("one call takes {} at most, not {}", kMostKeys, keys.size()));
  // As in a query, its sections have keys and no values.
  std::vector<Drafts> drafts(shards);
  const Route route(spec, keys, RouteFor::kRead, drafts, Encoding::kFloat32, shards);
  std::vector<Payload> slices(shards);
  for (uint32_t shard = 0; shard < shards; ++shard) slices[shard] = LayOutSlice(drafts[shard]);
  route.FillKeys(keys, drafts);
  return slices;
}

}  // namespace paceline
