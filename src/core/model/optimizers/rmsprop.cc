#include "core/model/optimizers/formula.h"

namespace paceline {
namespace {

// `recent` estimates a whole clock's gradient from rounds that are a share s of one. It forgets
// 2s / (1 + s) of itself each time, which gives it that gradient's variance as well as its mean.
struct RmsProp {
  float Square(float g, float& recent, float& v) const {
    recent = Clamp(keep_recent * recent + gain_recent * g, kMaxSquarable);
    return v = Saturate(keep * v + gain * recent * recent);
  }

  float Variance(float g, float& recent, float& v, float& mean) const {
    Square(g, recent, v);
    mean = Saturate(keep * mean + gain * recent);
    return std::max(v - mean * mean, 0.0F);
  }

  float Normalize(float g, float spread) const { return Saturate(g / (std::sqrt(spread) + eps)); }

  Gradient gradient;
  float keep_recent;
  float gain_recent;
  float keep;
  float gain;
  float eps;
  float lr;
};

// Each takes a plane for the mean last, if it is centered.
struct WithoutMomentum : RmsProp {
  template <typename... Mean>
  float Direction(float sum, float w, float& recent, float& v, Mean&... mean) const {
    const float g = Clamp(gradient(sum, w), kMaxSquarable);
    if constexpr (sizeof...(mean) == 0) {
      return Normalize(g, Square(g, recent, v));
    } else {
      return Normalize(g, Variance(g, recent, v, mean...));
    }
  }

  template <typename... State>
  void operator()(float sum, float& w, State&... state) const {
    w = Saturate(w - lr * Direction(sum, w, state...));
  }
};

struct WithMomentum {
  template <typename... State>
  void operator()(float sum, float& w, float& buffer, State&... state) const {
    const float direction = plain.Direction(sum, w, state...);
    const float buffered = momentum.Add(direction, buffer);
    w = Saturate(w - plain.lr * Saturate(of_direction * direction + of_buffer * buffered));
  }

  WithoutMomentum plain;
  Momentum momentum;
  float of_direction;
  float of_buffer;
};

OptimizerState State(const pb::Optimizer& options) {
  return {.planes = 2U + (options.centered() ? 1 : 0) + (options.momentum() > 0 ? 1 : 0),
          .by_share = true};
}

RuleForShare Prepare(const TableRound& round) {
  const pb::Optimizer& options = round.spec.optimizer();
  const double momentum = round.momentum.value_or(options.momentum());
  const Forgetting of_v(options.alpha());
  // With no bias correction, the first rounds of a clock would divide by less than its whole does.
  const double clocks = std::max(round.clocks, round.share);
  const double early = std::sqrt(of_v.After(clocks) / of_v.After(std::ceil(clocks)));
  return [=, &options, momentum_for = MomentumForShare(momentum, round)](double share) {
    const double renewed = std::min(2 * share / (1 + share), 1.0);
    const double forgotten = of_v.After(share);
    const WithoutMomentum plain = {{.gradient = Gradient::Of(round, share),
                                    .keep_recent = ToFloat(1 - renewed),
                                    .gain_recent = ToFloat(renewed / share),
                                    .keep = ToFloat(1 - forgotten),
                                    .gain = ToFloat(forgotten),
                                    .eps = Divisor(options.eps()),
                                    .lr = ToFloat(share < 1 ? round.lr * early : round.lr)}};
    if (options.momentum() == 0) return options.centered() ? RuleOf<3>(plain) : RuleOf<2>(plain);
    // While a schedule holds the momentum at 0, PyTorch leaves the buffer alone.
    const WithMomentum rule = momentum == 0
                                  ? WithMomentum{plain, {1, 0}, 1, 0}
                                  : WithMomentum{plain, momentum_for(share), 0, ToFloat(share)};
    return options.centered() ? RuleOf<4>(rule) : RuleOf<3>(rule);
  };
}

}  // namespace

OptimizerDefinition DefineRmsProp() {
  using enum OptimizerOption::Traits;
  return {.kind = pb::Optimizer::RMSPROP,
          .name = "RMSprop",
          .options = {{"lr", 0.01},
                      {"alpha", 0.99, kBelowOne},
                      {"eps", 1e-8},
                      {"momentum", 0, kRare | kBelowOne | kMomentum},
                      {"centered", 0, kRare}},
          .squares_gradients = true,
          .state = State,
          .prepare = Prepare};
}

}  // namespace paceline
