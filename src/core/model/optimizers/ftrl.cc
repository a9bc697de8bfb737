#include "core/model/optimizers/formula.h"

namespace paceline {
namespace {

float WeightFor(float z, float root, float l1, float beside_root) {
  return Saturate((Clamp(z, l1) - z) / (root + beside_root));
}

// The z from which Ftrl works out this weight. Any within l1 gives 0, so 0 starts afresh.
float StateFor(float w, float root, float l1, float beside_root) {
  return w == 0 ? 0 : Saturate(-w * (root + beside_root) - std::copysign(l1, w));
}

// FTRL-Proximal with z kept multiplied by the rate, so that a new rate does not move the weights.
struct Ftrl {
  void operator()(float sum, float& w, float& z, float& squares) const {
    const float g = gradient(sum, w);
    const float old_root = std::sqrt(squares);
    const bool starts = keeps_starts && squares == 0 && z == 0;
    z = starts ? StateFor(w, 0, l1, beside_root) : z;
    squares = Saturate(squares + g * g);
    const float root = std::sqrt(squares);
    z = Saturate(z + Saturate(lr * g) - Saturate((root - old_root) * w));
    w = WeightFor(z, root, l1, beside_root);
  }

  Gradient gradient;
  float lr;
  float l1;
  float beside_root;
  bool keeps_starts;
};

struct Adoption {
  void operator()(float /*sum*/, const float& w, float& z, const float& squares) const {
    const float root = std::sqrt(squares);
    // A weight that stays at 0 must keep what it has gathered towards l1.
    z = WeightFor(z, root, l1, beside_root) == w ? z : StateFor(w, root, l1, beside_root);
  }

  float l1;
  float beside_root;
};

// An option may be -0.
float L1Of(const pb::Optimizer& options) { return ToFloat(std::abs(options.l1() * options.lr())); }

float BesideRoot(const pb::Optimizer& options) {
  return Divisor(options.beta() + options.l2() * options.lr());
}

OptimizerState State(const pb::Optimizer& /*options*/) { return {.planes = 2}; }

RuleForShare Prepare(const TableRound& round) {
  const pb::Optimizer& options = round.spec.optimizer();
  return [=, l1 = L1Of(options), beside_root = BesideRoot(options)](double share) {
    return RuleOf<2>(
        Ftrl{Gradient::Of(round, share), ToFloat(round.lr), l1, beside_root, round.keeps_starts});
  };
}

UpdateRule Adopt(const pb::Optimizer& options) {
  return RuleOf<2>(Adoption{L1Of(options), BesideRoot(options)});
}

}  // namespace

OptimizerDefinition DefineFtrl() {
  return {.kind = pb::Optimizer::FTRL,
          .name = "FTRL",
          .options = {{"lr", 0.05}, {"beta", 1}, {"l1"}, {"l2"}},
          .squares_gradients = true,
          .state = State,
          .prepare = Prepare,
          .adopt = Adopt};
}

}  // namespace paceline
