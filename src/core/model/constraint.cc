#include "core/model/constraint.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "core/model/vectorize.h"

namespace paceline {
namespace {

constexpr uint32_t kBf16Step = 1 << 16;
// The most that rounding to 16 bits multiplies a weight by.
constexpr double kBf16Growth = 1 + 0x1p-7;
// The initializer draws from 23 bits, so no draw lies further from the mean.
constexpr double kMostDeviations = 5.8;

float TowardsZeroIn16Bits(float x) {
  return std::bit_cast<float>(std::bit_cast<uint32_t>(x) & ~(kBf16Step - 1));
}

float DownIn16Bits(float x) {
  const float cut = TowardsZeroIn16Bits(x);
  return cut <= x ? cut : std::bit_cast<float>(std::bit_cast<uint32_t>(cut) + kBf16Step);
}

// The ends as the table can store them.
std::pair<float, float> EndsOf(const pb::TableSpec& spec) {
  const float low = ToFloat(spec.clamp().low());
  const float high = ToFloat(spec.clamp().high());
  if (!spec.store_bf16()) return {low, high};
  return {-DownIn16Bits(-low), DownIn16Bits(high)};
}

std::pair<double, double> RangeOf(const pb::Initializer& init) {
  switch (init.kind()) {
    case pb::Initializer::NORMAL:
      return {init.offset() - kMostDeviations * init.scale(),
              init.offset() + kMostDeviations * init.scale()};
    case pb::Initializer::UNIFORM:
      return {init.offset(), init.offset() + init.scale()};
    default:
      return {init.offset(), init.offset()};
  }
}

// Servers, followers and exported programs all draw the rows that nobody has written, and do so
// from `init` alone.
std::string InitFault(const pb::TableSpec& spec) {
  const double most = spec.max_norm() > 0 ? spec.max_norm() / std::sqrt(spec.dim()) : HUGE_VAL;
  const double low = std::max(spec.has_clamp() ? spec.clamp().low() : -HUGE_VAL, -most);
  const double high = std::min(spec.has_clamp() ? spec.clamp().high() : HUGE_VAL, most);
  const auto [from, to] = RangeOf(spec.init());
  if (ToFloat(from) >= ToFloat(low) && ToFloat(to) <= ToFloat(high)) return "";
  const double first = std::isfinite(low) ? low : high - (to - from);
  const double last = std::isfinite(high) ? high : low + (to - from);
  return fmt::format(
      "its init gives weights from {:g} to {:g}, so a new row could break {}. Give it an init that "
      "stays inside, such as {}",
      from, to, DescribeConstraints(spec).substr(2),
      from == to ? fmt::format("Constant({})", std::clamp(from, low, high))
                 : fmt::format("Uniform({}, {})", first, last));
}

PACELINE_VECTORIZED bool ClampRun(std::span<float> run, float low, float high) {
  uint32_t changed = 0;
  for (float& x : run) {
    const float inside = std::clamp(x, low, high);
    changed |= std::bit_cast<uint32_t>(inside) ^ std::bit_cast<uint32_t>(x);
    x = inside;
  }
  return changed != 0;
}

// No float's square overflows a double. Addition is not associative, so the lanes are fixed here.
PACELINE_VECTORIZED double SquaredNorm(std::span<const float> row) {
  constexpr size_t kLanes = 8;
  std::array<double, kLanes> lanes = {};
  size_t done = 0;
  const auto add_lanes = [&](size_t count) {
    for (size_t lane = 0; lane < count; ++lane) {
      const double x = row[done + lane];
      lanes[lane] += x * x;
    }
  };
  for (; done + kLanes <= row.size(); done += kLanes) add_lanes(kLanes);
  add_lanes(row.size() - done);
  for (size_t half = kLanes / 2; half > 0; half /= 2) {
    for (size_t lane = 0; lane < half; ++lane) lanes[lane] += lanes[lane + half];
  }
  return lanes[0];
}

PACELINE_VECTORIZED void ScaleRun(std::span<float> run, double factor) {
  for (float& x : run) x = static_cast<float>(x * factor);
}

}  // namespace

void SetClamp(pb::TableSpec& spec, double low, double high) {
  if (low == -HUGE_VAL && high == HUGE_VAL) return spec.clear_clamp();
  // Specs are compared as bytes, so -0 becomes 0.
  spec.mutable_clamp()->set_low(low + 0.0);
  spec.mutable_clamp()->set_high(high + 0.0);
}

std::string ConstraintFault(const pb::TableSpec& spec) {
  if (!IsConstrained(spec)) return "";
  if (spec.has_clamp()) {
    const double low = spec.clamp().low();
    const double high = spec.clamp().high();
    if (!(low <= high && low <= kMaxFloat && high >= -kMaxFloat))
      return fmt::format("clamp=({}, {}) holds no float: give the low end first", low, high);
    if (const auto [first, last] = EndsOf(spec); first > last)
      return fmt::format("clamp=({}, {}) holds no number of 16 bits, for store_bf16", low, high);
    if (spec.max_norm() != 0 && (low > 0 || high < 0))
      return "max_norm moves weights towards 0, so a clamp beside it must hold 0";
  }
  constexpr double kLeastNorm = 1e-30;  // Below this, floats lose precision.
  if (const double norm = spec.max_norm(); norm != 0 && !(norm >= kLeastNorm && norm <= kMaxFloat))
    return fmt::format("max_norm must be finite and {} or more, not {}", kLeastNorm, norm);
  if (spec.dim() != 0) return InitFault(spec);
  if (spec.max_norm() == 0) return "";
  if (spec.shape_size() < 2) {
    return fmt::format(
        "max_norm limits each row, so a dense table needs a shape of two or more lengths, whose "
        "first counts the rows. For one row, that is (1, {})",
        spec.size());
  }
  if (spec.has_blocks() && !spec.blocks().whole_rows() &&
      spec.blocks().columns() > spec.blocks().side()) {
    return fmt::format(
        "max_norm needs each row on one shard, but block={} cuts its rows of {} floats. Give it a "
        "block that is as wide, or block=1 for Adam's steps",
        spec.blocks().side(), spec.blocks().columns());
  }
  return "";
}

std::string DescribeConstraints(const pb::TableSpec& spec) {
  std::string text;
  if (spec.has_clamp())
    text += fmt::format(", clamp=({}, {})", spec.clamp().low(), spec.clamp().high());
  if (spec.max_norm() != 0) text += fmt::format(", max_norm={}", spec.max_norm());
  return text;
}

Constraint::Constraint(const pb::TableSpec& spec)
    : clamps_(spec.has_clamp()),
      packed_(spec.store_bf16()),
      low_(EndsOf(spec).first),
      high_(EndsOf(spec).second),
      max_norm_(spec.max_norm()) {}

bool Constraint::Apply(std::span<float> weights) const {
  const bool clamped = clamps_ && ClampRun(weights, low_, high_);
  return (max_norm_ > 0 && LimitNorm(weights)) || clamped;
}

void Constraint::ApplyBeforePacking(std::span<float> row) const {
  // An update of nothing leaves nothing to round, and so needs no room.
  if (std::ranges::all_of(row, [](float x) { return TowardsZeroIn16Bits(x) == x; })) {
    Apply(row);
    return;
  }
  Constraint inner = *this;
  inner.packed_ = false;
  inner.max_norm_ /= kBf16Growth;
  inner.Apply(row);
}

bool Constraint::LimitNorm(std::span<float> row) const {
  const double most = max_norm_ * max_norm_;
  const double squares = SquaredNorm(row);
  bool changed = squares > most;
  // Rounding to floats adds less than this margin takes, so a second call finds the row inside.
  if (changed) ScaleRun(row, max_norm_ / std::sqrt(squares) * (1 - 0x1p-23));
  if (!packed_ || squares * kBf16Growth * kBf16Growth <= most) return changed;
  for (float& x : row) {
    const float cut = TowardsZeroIn16Bits(x);
    changed |= cut != x;
    x = cut;
  }
  return changed;
}

}  // namespace paceline
