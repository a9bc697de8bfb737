#include "core/model/moving_average.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "core/model/portable_math.h"
#include "core/model/row_layout.h"
#include "core/model/stored_table.h"
#include "core/model/vectorize.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr uint16_t kStampPlane = kAveragePlane - 1;
constexpr int kStampBits = 30;
// A lag that faded into the subnormal floats would stay there, and they are slow.
constexpr float kLeastLag = 1e-30F;

// One stamp would wrap round, and bring a rare row's lag back to life.
void WriteTime(uint64_t time, float* stamp) {
  stamp[0] = StampOf(time);
  stamp[1] = StampOf(time >> kStampBits);
}

uint64_t TimeIn(const float* stamp) {
  return uint64_t{std::bit_cast<uint32_t>(stamp[1])} << kStampBits |
         std::bit_cast<uint32_t>(stamp[0]);
}

// Not x * (1 - fade), which would lose most of a short round's fade to rounding.
inline float Faded(float x, float fade) { return x - x * fade; }

// `new_lags` may be `lags`.
PACELINE_VECTORIZED void Follow(size_t count, const float* before, const float* after,
                                const float* lags, float* new_lags, float fade, float move_fade) {
  PACELINE_NO_OVERLAP
  for (size_t i = 0; i < count; ++i) {
    const float lag =
        Saturate(Faded(lags[i], fade) + Faded(Saturate(before[i] - after[i]), move_fade));
    new_lags[i] = std::abs(lag) < kLeastLag ? 0 : lag;
  }
}

PACELINE_VECTORIZED void AddLags(size_t count, const float* weights, const float* lags, float fade,
                                 float* averages) {
  PACELINE_NO_OVERLAP
  for (size_t i = 0; i < count; ++i) averages[i] = Saturate(weights[i] + Faded(lags[i], fade));
}

}  // namespace

MovingAverage::MovingAverage(const pb::TableSpec& spec)
    : table_(TableIdOf(spec.name())),
      dim_(spec.dim()),
      rate_(spec.average() > 0 ? -PortableLog(spec.average()) / kProgressPerClock : 0) {}

void MovingAverage::BeginRound(uint64_t parts) {
  now_ += parts;
  round_fade_ = FadeSince(now_ - parts);
}

void MovingAverage::AppendTime(Drafts& drafts) const {
  for (const auto& [plane, time] : {std::pair(kAveragePlane, now_), {kStampPlane, stamp_}}) {
    if (time == 0) continue;
    const Buffer key(sizeof(time));
    key.As<uint64_t>().front() = time;
    Draft draft{{.table = table_, .kind = SectionKind::kProgress, .rows = 1, .plane = plane}};
    draft.ready_keys = key.Share();
    drafts.push_back(draft);
  }
}

// A shard with no part of a dense table has an old stamp.
void MovingAverage::Load(const Section& time) {
  uint64_t& known = time.plane == kAveragePlane ? now_ : stamp_;
  known = std::max(known, time.keys.front());
}

float MovingAverage::FadeSince(uint64_t time) const {
  return static_cast<float>(
      PortableDecay(rate_ * static_cast<double>(now_ - std::min(time, now_))));
}

float MovingAverage::FadeOf(Change change) const {
  if (now_ == 0) return 1;
  return change == Change::kRound ? round_fade_ : 0;
}

void MovingAverage::StartRow(float* lags) const {
  std::fill_n(lags, dim_, 0);
  WriteTime(now_, lags + dim_);
}

void MovingAverage::FollowRow(const float* before, const float* after, float* lags,
                              Change change) const {
  Follow(dim_, before, after, lags, lags, FadeSince(TimeIn(lags + dim_)), FadeOf(change));
  WriteTime(now_, lags + dim_);
}

void MovingAverage::ReadRow(const float* weights, const float* lags, float* averages) const {
  AddLags(dim_, weights, lags, FadeSince(TimeIn(lags + dim_)), averages);
}

void MovingAverage::FollowRun(std::span<const float> before, const float* after, const float* lags,
                              float* new_lags, Change change) const {
  Follow(before.size(), before.data(), after, lags, new_lags, FadeSince(stamp_), FadeOf(change));
}

void MovingAverage::ReadRun(std::span<const float> weights, const float* lags,
                            float* averages) const {
  AddLags(weights.size(), weights.data(), lags, FadeSince(stamp_), averages);
}

void RequireAverage(const Catalog& catalog) {
  auto tables = catalog | std::views::values | std::views::filter([](const pb::TableSpec& spec) {
                  return !spec.name().starts_with("paceline.");
                });
  if (tables.empty() || std::ranges::any_of(tables, &pb::TableSpec::average)) return;
  throw InvalidArgument(
      "none of these tables keeps a moving average: declare them, or make the PyTorch optimizer, "
      "with one such as average=0.99");
}

}  // namespace paceline
