#include "core/model/initializer.h"

#include <bit>
#include <cmath>
#include <numbers>

#include "core/base/hash.h"
#include "core/model/vectorize.h"

namespace paceline {
namespace {

// MurmurHash3's finaliser. Unlike a 64-bit mix, it has vector instructions on every CPU.
uint32_t Mix32(uint32_t x) {
  x = (x ^ (x >> 16)) * 0x85ebca6b;
  x = (x ^ (x >> 13)) * 0xc2b2ae35;
  return x ^ (x >> 16);
}

uint32_t RandomBits(uint64_t stream, uint32_t position) {
  return Mix32(Mix32(static_cast<uint32_t>(stream) + position * 0x9e3779b9) ^
               static_cast<uint32_t>(stream >> 32));
}

// Strictly between 0 and 1.
float UnitOf(uint32_t bits) {
  return (static_cast<float>(static_cast<int32_t>(bits >> 9)) + 0.5F) * 0x1p-23F;
}

// The C library's log and sin differ between versions and CPUs, so these two are series.
float Log(float x) {
  constexpr int32_t kRootOfHalf = 0x3f3504f3;
  const int32_t exponent = (std::bit_cast<int32_t>(x) - kRootOfHalf) >> 23;
  const auto near_one = std::bit_cast<float>(std::bit_cast<int32_t>(x) - exponent * (1 << 23));
  const float t = (near_one - 1) / (near_one + 1);
  const float t2 = t * t;
  return static_cast<float>(exponent) * std::numbers::ln2_v<float> +
         t * (2 + t2 * (2.F / 3 + t2 * (2.F / 5 + t2 * (2.F / 7))));
}

// For angles within a quarter turn of zero.
float Sin(float x) {
  const float x2 = x * x;
  return x * (1 - x2 * (1.F / 6 - x2 * (1.F / 120 - x2 * (1.F / 5040 - x2 * (1.F / 362880)))));
}

// By the Box-Muller transform.
PACELINE_VECTORIZED void FillNormal(uint64_t stream, uint32_t first, float mean, float deviation,
                                    std::span<float> out) {
  uint32_t position = first;
  for (float& value : out) {
    const uint32_t bits = RandomBits(stream, position++);
    const float radius = std::sqrt(-2 * Log(UnitOf(bits)));
    const float angle = (UnitOf(Mix32(~bits)) - 0.5F) * std::numbers::pi_v<float>;
    value = Saturate(mean + deviation * (radius * Sin(angle)));
  }
}

PACELINE_VECTORIZED void FillUniform(uint64_t stream, uint32_t first, float low, float range,
                                     std::span<float> out) {
  uint32_t position = first;
  for (float& value : out) value = Saturate(low + range * UnitOf(RandomBits(stream, position++)));
}

}  // namespace

Initializer::Initializer(const pb::TableSpec& spec)
    : kind_(spec.init().kind()),
      offset_(ToFloat(spec.init().offset())),
      scale_(ToFloat(spec.init().scale())),
      seed_(HashOf(spec.name(), spec.init().seed())) {}

void Initializer::Fill(uint64_t key, uint32_t first, std::span<float> out) const {
  switch (kind_) {
    case pb::Initializer::NORMAL:
      return FillNormal(Mix(key ^ seed_), first, offset_, scale_, out);
    case pb::Initializer::UNIFORM:
      return FillUniform(Mix(key ^ seed_), first, offset_, scale_, out);
    default:
      std::ranges::fill(out, offset_);
  }
}

}  // namespace paceline
