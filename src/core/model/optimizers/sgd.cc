#include "core/model/optimizers/formula.h"

namespace paceline {
namespace {

struct Sgd {
  void operator()(float sum, float& w) const { w = Saturate(w - lr * gradient(sum, w)); }

  Gradient gradient;
  float lr;
};

struct MomentumSgd {
  void operator()(float sum, float& w, float& buffer) const {
    const float g = gradient(sum, w);
    const float direction = momentum.Add(undamped * g, buffer);
    w = Saturate(w - lr * Saturate(of_gradient * g + of_buffer * direction));
  }

  Gradient gradient;
  Momentum momentum;
  float undamped;
  float of_gradient;
  float of_buffer;
  float lr;
};

OptimizerState State(const pb::Optimizer& options) {
  if (options.momentum() == 0) return {};
  return {.planes = 1, .by_share = true};
}

std::string_view Fault(const pb::TableSpec& spec) {
  const pb::Optimizer& options = spec.optimizer();
  if (options.dampening() > 1) return "dampening must be 1 at most";
  const bool sound = !options.nesterov() || (options.momentum() > 0 && options.dampening() == 0);
  return sound ? "" : "nesterov needs a momentum, and no dampening";
}

RuleForShare Prepare(const TableRound& round) {
  const pb::Optimizer& options = round.spec.optimizer();
  const float lr = ToFloat(round.lr);
  const double momentum = round.momentum.value_or(options.momentum());
  if (momentum == 0 || options.momentum() == 0) {
    return [=](double share) { return RuleOf<0>(Sgd{Gradient::Of(round, share), lr}); };
  }
  // PyTorch starts the buffer as the first gradient itself.
  const float undamped =
      round.clocks <= 1 || round.awaits_momentum ? 1 : ToFloat(1 - options.dampening());
  return [=, nesterov = options.nesterov(),
          momentum_for = MomentumForShare(momentum, round)](double share) {
    return RuleOf<1>(MomentumSgd{.gradient = Gradient::Of(round, share),
                                 .momentum = momentum_for(share),
                                 .undamped = undamped,
                                 .of_gradient = nesterov ? 1.0F : 0.0F,
                                 .of_buffer = ToFloat(nesterov ? share * momentum : share),
                                 .lr = lr});
  };
}

}  // namespace

OptimizerDefinition DefineSgd() {
  using enum OptimizerOption::Traits;
  return {.kind = pb::Optimizer::SGD,
          .name = "SGD",
          .options = {{"lr", 0.01},
                      {"momentum", 0, kRare | kBelowOne | kMomentum},
                      {"dampening", 0, kRare},
                      {"nesterov", 0, kRare}},
          .state = State,
          .fault = Fault,
          .prepare = Prepare};
}

}  // namespace paceline
