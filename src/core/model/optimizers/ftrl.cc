#include "core/model/optimizers/formula.h"

namespace paceline {
namespace {

// FTRL-Proximal with z kept multiplied by the rate, so that a new rate does not move the weights.
struct Ftrl {
  void operator()(float sum, float& w, float& z, float& squares) const {
    const float g = gradient(sum, w);
    const float old_root = std::sqrt(squares);
    squares = Saturate(squares + g * g);
    const float root = std::sqrt(squares);
    z = Saturate(z + Saturate(lr * g) - Saturate((root - old_root) * w));
    w = Saturate((Clamp(z, l1) - z) / (root + beside_root));
  }

  Gradient gradient;
  float lr;
  float l1;
  float beside_root;
};

OptimizerState State(const pb::Optimizer& /*options*/) { return {.planes = 2}; }

RuleForShare Prepare(const TableRound& round) {
  const pb::Optimizer& options = round.spec.optimizer();
  const float l1 = ToFloat(std::abs(options.l1() * options.lr()));  // An option may be -0.
  const float beside_root = Divisor(options.beta() + options.l2() * options.lr());
  return [=](double share) {
    return RuleOf<2>(Ftrl{Gradient::Of(round, share), ToFloat(round.lr), l1, beside_root});
  };
}

}  // namespace

OptimizerDefinition DefineFtrl() {
  return {.kind = pb::Optimizer::FTRL,
          .name = "FTRL",
          .options = {{"lr", 0.05}, {"beta", 1}, {"l1"}, {"l2"}},
          .squares_gradients = true,
          .state = State,
          .prepare = Prepare};
}

}  // namespace paceline
