// A table's moving average is kept as its lag behind the weights. While a weight stands still its
// lag only fades, so a row catches up when it is next written or read.
#pragma once

#include <cstdint>
#include <span>

#include "core/model/slice_format.h"

namespace paceline {

// Marks a query for averages, and the sections of an image that belong to them.
constexpr uint16_t kAveragePlane = 255;
// In a row, the lags are followed by the time at which they were written, in this many floats.
constexpr uint32_t kLagStampFloats = 2;

// Its time is the job's training since the table was declared, in parts of a clock.
class MovingAverage {
 public:
  enum class Change : uint8_t {
    kRound,       // The average moves towards the new weights, by the round's share of a clock.
    kAssignment,  // It stays where it is, unless nothing has been trained yet.
  };

  explicit MovingAverage(const pb::TableSpec& spec);

  void BeginRound(uint64_t parts);
  // The sections that carry the time, for Load. They may be loaded in any order, and repeatedly.
  void AppendTime(Drafts& drafts) const;
  void Load(const Section& time);

  // These take a row's lags with their stamp.
  void StartRow(float* lags) const;
  void FollowRow(const float* before, const float* after, float* lags, Change change) const;
  void ReadRow(const float* weights, const float* lags, float* averages) const;

  // A dense table's lags share one stamp. Call Stamp once all of them have followed a change.
  void FollowRun(std::span<const float> before, const float* after, const float* lags,
                 float* new_lags, Change change) const;
  void ReadRun(std::span<const float> weights, const float* lags, float* averages) const;
  void Stamp() { stamp_ = now_; }
  bool is_stamped() const { return stamp_ == now_; }
  // Whether the runs' averages equal their weights.
  bool has_caught_up() const { return stamp_ == 0 || FadeSince(stamp_) == 1; }

 private:
  // The part of a lag that has gone since then.
  float FadeSince(uint64_t time) const;
  float FadeOf(Change change) const;

  TableId table_;
  uint32_t dim_;
  double rate_;
  uint64_t now_ = 0;
  uint64_t stamp_ = 0;
  float round_fade_ = 0;
};

// Throws InvalidArgument if there is a model, and none of its tables keeps an average.
void RequireAverage(const Catalog& catalog);

}  // namespace paceline
