#pragma once

#include <cstdint>
#include <span>

#include "core/model/table_spec.h"

namespace paceline {

// The values of weights that nothing has written: a pure function of seed, table and key, with the
// same bits on any CPU. Tables rely on that instead of storing them, so it must never change.
class Initializer {
 public:
  explicit Initializer(const pb::TableSpec& spec);

  void FillRow(uint64_t key, std::span<float> row) const { Fill(key, 0, row); }
  // The floats of a dense table from `first` on.
  void FillRun(uint32_t first, std::span<float> run) const { Fill(0, first, run); }

 private:
  void Fill(uint64_t key, uint32_t first, std::span<float> out) const;

  pb::Initializer::Kind kind_;
  float offset_;
  float scale_;
  uint64_t seed_;
};

}  // namespace paceline
