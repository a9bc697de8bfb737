#pragma once

#include "core/model/optimizers/formula.h"

namespace paceline {

struct AdamFormula {
  void operator()(float sum, float& w, float& m, float& v) const {
    const float ahead = Average(sum, w, m, v);
    Move(w, ahead, v);
  }

  // AMSGrad.
  void operator()(float sum, float& w, float& m, float& v, float& highest_v) const {
    const float ahead = Average(sum, w, m, v);
    highest_v = std::max(highest_v, v);
    Move(w, ahead, highest_v);
  }

  float GradientOf(float sum, float w) const { return Clamp(gradient(sum, w), kMaxSquarable); }

  // Returns the direction to move in.
  float Average(float sum, float w, float& m, float& v) const {
    const float g = GradientOf(sum, w);
    const float before = m;
    m = Saturate(keep_m * m + gain_m * g);
    v = Saturate(keep_v * v + gain_v * g * g + gain_vm * m * m);
    const float mean = mean_m(before, m);
    return lead == 0 ? mean : Saturate(trail * mean + lead * g);
  }

  float Step(float m, float v) const { return Saturate(m / (std::sqrt(v) + eps)); }
  void Move(float& w, float m, float v) const { w = Saturate(keep_w * w - lr * Step(m, v)); }

  Gradient gradient;
  float keep_m;
  float gain_m;
  float keep_v;
  float gain_v;
  float gain_vm;
  float keep_w;
  float lr;  // With the share and the bias corrections.
  float eps;
  float trail;  // The weights of the momentum and of the gradient in the direction.
  float lead;
  MeanMomentum mean_m;
};

// For a gradient that stands for the round's own share.
AdamFormula AdamFor(const TableRound& round);

}  // namespace paceline
