#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "core/model/hint_sum.h"
#include "core/model/shard.h"

namespace paceline {

struct HintedWave {
  std::vector<Payload> hints;    // Checked slices.
  std::shared_ptr<HintSum> sum;  // It may have followed some of them already.
  size_t steps = 0;
  RoundScale scale;
  // Finds the scale's `clip` from the hints' sum. The waves are asked in turn.
  std::function<double(const Payload& sum, const RoundScale& scale)> clip = {};
};

// Makes one shard's previews. In each call `committed` is at `version`.
class PreviewMaker {
 public:
  explicit PreviewMaker(uint32_t shards) : shards_(shards) {}

  // Does what it can while the last wave's hints are still coming: it sums those that are there,
  // and applies the earlier waves to the towers. Rows wait, since later hints name more.
  void Prepare(const Shard& committed, uint64_t version, std::span<const HintedWave> waves);
  // Applies each wave as one update, to a copy.
  Payload Make(const Shard& committed, uint64_t version, std::span<const HintedWave> waves);

 private:
  struct Prepared {
    Shard towers;
    uint64_t version = 0;
    std::vector<size_t> hints = {};  // How many, in each wave that it holds.
    std::set<TableId> tables = {};
  };

  bool IsPreparedFor(uint64_t version, std::span<const HintedWave> waves) const;
  std::optional<Shard> TakePrepared(uint64_t version, std::span<const HintedWave> waves);

  uint32_t shards_;
  std::optional<Prepared> prepared_;
};

}  // namespace paceline
