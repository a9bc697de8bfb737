// What the optimizers' files share. A formula is a struct of float factors. It must saturate all
// that it writes, and use only + - * / and sqrt, which every CPU rounds alike.
#pragma once

#include <cmath>
#include <cstring>
#include <type_traits>
#include <utility>

#include "core/model/optimizers/definition.h"
#include "core/model/portable_math.h"
#include "core/model/vectorize.h"

namespace paceline {

// Turns a round's sum into a gradient.
struct Gradient {
  static Gradient Of(const TableRound& round, double share) {
    const pb::Optimizer& options = round.spec.optimizer();
    const bool mean = round.spec.reduce_mean() && round.clock_examples > 0;
    return {.scale = ToFloat(round.clip / (mean ? round.clock_examples : 1)),
            .clip = options.clip() > 0 ? ToFloat(options.clip()) : kMaxFloat,
            .weight_decay = ToFloat(options.weight_decay() * share)};
  }

  float operator()(float sum, float weight) const {
    return Saturate(Clamp(sum * scale, clip) + weight_decay * weight);
  }

  float scale;
  float clip;
  float weight_decay;
};

// Its square is a float, so a mean of gradients and a mean of their squares stay in proportion.
constexpr float kMaxSquarable = 1e18F;

// The root of the least float is a safe divisor when a gradient's square underflows.
inline float Divisor(double eps) { return ToFloat(std::max(eps, 1e-19)); }

// A moving average that keeps `beta` of itself in each clock.
class Forgetting {
 public:
  explicit Forgetting(double beta) : rate_(beta > 0 ? -PortableLog(beta) : kMaxFloat) {}
  // 1 - beta^clocks.
  double After(double clocks) const { return PortableDecay(rate_ * clocks); }

 private:
  double rate_;
};

// The momentum that a round moves the weights by. One update moves by the new one. But a long
// round may hold several waves, each of which read a preview of those before it. It must end where
// the previews did, so it moves by the mean of the momenta after each wave. See
// journal/long-rounds.md.
struct MeanMomentum {
  static MeanMomentum Of(const Forgetting& forgetting, double share, double foresight) {
    // On average, a step has seen half of the other waves.
    const double wave = std::max(share - 2 * foresight, 1.0);
    if (wave >= share) return {};
    // How far a momentum of 1 goes on to move the weights, in updates of this length.
    const auto moves = [&](double clocks) { return clocks / forgetting.After(clocks) - clocks; };
    return {ToFloat(std::clamp((moves(wave) - moves(share)) / share, 0.0, 1.0))};
  }

  float operator()(float before, float after) const {
    return of_before == 0 ? after : Saturate(of_before * before + (1 - of_before) * after);
  }

  float of_before = 0;
};

// A buffer that holds whole clocks' worth: buffer = keep * buffer + gain * g. Whatever the share,
// a gradient adds up to the same distance, and is spread over as many clocks.
struct Momentum {
  // Returns the direction to move in.
  float Add(float g, float& buffer) const {
    const float before = buffer;
    buffer = Saturate(keep * buffer + gain * g);
    const float direction = mean(before, buffer);
    return lead == 0 ? direction : Saturate(trail * direction + lead * g);
  }

  float keep;
  float gain;
  MeanMomentum mean = {};
  float trail = 1;  // The weights of the buffer and of the gradient in the direction.
  float lead = 0;
};

// A momentum that spreads a gradient over 1 + lead times as many clocks. See age_damping.h.
inline Forgetting WithLead(double momentum, double lead) {
  return Forgetting(lead == 0 ? momentum : 1 - (1 - momentum) / (1 + lead));
}

inline auto MomentumForShare(double momentum, const TableRound& round) {
  const double lead = round.buffer_lead;
  // What the slower buffer lacks of a gradient's first move.
  const double at_once = lead == 0 ? 0 : lead / (lead + momentum);
  return [=, forgetting = WithLead(momentum, lead), foresight = round.foresight](double share) {
    const double forgotten = forgetting.After(share);
    return Momentum{.keep = ToFloat(1 - forgotten),
                    .gain = ToFloat(forgotten / ((1 - momentum) * share)),
                    .mean = MeanMomentum::Of(forgetting, share, foresight),
                    .trail = ToFloat(1 - at_once * (1 - momentum)),
                    .lead = ToFloat(at_once / share)};
  };
}

// Taking `formula` by value tells the compiler that no store can change it.
template <typename Formula, typename... Float>
void ForEachWeight(const Formula formula, std::span<const float> sum, Float*... planes) {
  const size_t count = sum.size();
  PACELINE_NO_OVERLAP
  for (size_t i = 0; i < count; ++i) formula(sum[i], planes[i]...);
}

template <typename Formula, size_t... kPlane>
PACELINE_VECTORIZED void RunFormula(const UpdateRule& rule, std::span<const float> sum,
                                    const Planes& planes) {
  Formula formula;
  std::memcpy(&formula, rule.formula.data(), sizeof(formula));
  if constexpr (std::is_invocable_v<Formula, std::span<const float>, const Planes&>) {
    formula(sum, planes);
  } else {
    ForEachWeight(formula, sum, planes[kPlane]...);
  }
}

// `formula(sum, weight, state...)` updates one weight and `kState` floats beside it. Or
// `formula(sums, planes)` updates a whole row.
template <size_t kState, typename Formula>
UpdateRule RuleOf(const Formula& formula) {
  static_assert(kState < kMaxPlanes && sizeof(Formula) <= sizeof(UpdateRule::formula));
  return [&]<size_t... kPlane>(std::index_sequence<kPlane...>) {
    UpdateRule rule = {.loop = &RunFormula<Formula, kPlane...>};
    std::memcpy(rule.formula.data(), &formula, sizeof(formula));
    return rule;
  }
  (std::make_index_sequence<kState + 1>());
}

}  // namespace paceline
