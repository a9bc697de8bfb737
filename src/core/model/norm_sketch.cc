#include "core/model/norm_sketch.h"

#include <array>
#include <cmath>

#include "core/base/hash.h"
#include "core/model/vectorize.h"

namespace paceline {
namespace {

constexpr uint32_t kSignBit = uint32_t{1} << 31;
constexpr auto kMultipliers = [] {
  std::array<uint32_t, kNormSketchFloats> odd{};
  for (size_t i = 0; i < odd.size(); ++i) odd[i] = static_cast<uint32_t>(Mix(i + 1)) | 1;
  return odd;
}();

// One hash serves a whole run, whose signs then take one multiplication each.
void AddRun(std::span<const float> run, float scale, uint64_t hash, size_t first, float* sketch) {
  const uint32_t odd = static_cast<uint32_t>(hash) | 1;
  PACELINE_NO_OVERLAP
  for (size_t i = 0; i < run.size(); ++i) {
    const uint32_t sign = (odd * kMultipliers[first + i]) & kSignBit;
    sketch[first + i] += std::bit_cast<float>(std::bit_cast<uint32_t>(run[i] * scale) ^ sign);
  }
}

// Two biases that met in one float would cancel there, or count twice, in every clock. So a small
// table is repeated until it fills the sketch.
PACELINE_VECTORIZED void AddDense(const Section& section, float* sketch) {
  const size_t copies = std::max<size_t>(kNormSketchFloats / section.shape, 1);
  const float scale = 1 / std::sqrt(static_cast<float>(copies));
  const size_t start = Mix(section.table) % kNormSketchFloats + section.first;
  for (size_t copy = 0; copy < copies; ++copy) {
    for (size_t done = 0; done < section.rows;) {
      const size_t place = start + copy * section.shape + done;
      const size_t first = place % kNormSketchFloats;
      const size_t count = std::min(kNormSketchFloats - first, section.rows - done);
      AddRun(section.values.subspan(done, count), scale, Mix(section.table + place - first), first,
             sketch);
      done += count;
    }
  }
}

PACELINE_VECTORIZED void AddRows(const Section& section, float* sketch) {
  for (size_t row = 0; row < section.rows; ++row) {
    uint64_t hash = section.table ^ section.keys[row];
    for (size_t done = 0; done < section.width; done += kNormSketchFloats) {
      hash = Mix(hash);
      const size_t count = std::min(kNormSketchFloats, section.width - done);
      const size_t first = ((hash >> 32) * (kNormSketchFloats - count + 1)) >> 32;
      AddRun(section.Row(row).subspan(done, count), 1, hash, first, sketch);
    }
  }
}

}  // namespace

void AddToNormSketch(const Section& section, std::span<float, kNormSketchFloats> sketch) {
  section.kind == SectionKind::kDense ? AddDense(section, sketch.data())
                                      : AddRows(section, sketch.data());
}

}  // namespace paceline
