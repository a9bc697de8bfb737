#include "core/model/optimizers/formula.h"

namespace paceline {
namespace {

struct Adam {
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

  // Returns the direction to move in.
  float Average(float sum, float w, float& m, float& v) const {
    const float g = Clamp(gradient(sum, w), kMaxSquarable);
    m = Saturate(keep_m * m + gain_m * g);
    v = Saturate(keep_v * v + gain_v * g * g + gain_vm * m * m);
    return lead == 0 ? m : Saturate(m + lead * g);
  }

  void Move(float& w, float m, float v) const {
    w = Saturate(keep_w * w - lr * Saturate(m / (std::sqrt(v) + eps)));
  }

  Gradient gradient;
  float keep_m;
  float gain_m;
  float keep_v;
  float gain_v;
  float gain_vm;
  float keep_w;
  float lr;  // With the share and the bias corrections.
  float eps;
  float lead;
};

OptimizerState State(const pb::Optimizer& options) {
  return {.planes = options.amsgrad() ? 3U : 2U, .by_share = true};
}

// A share s of a clock has s of its gradient's mean and s of its variance. So g / s estimates the
// whole gradient, and g^2 / s + (1 - s) mean^2 its square.
RuleForShare Prepare(const TableRound& round) {
  const pb::Optimizer& options = round.spec.optimizer();
  const bool decoupled = options.kind() == pb::Optimizer::ADAMW;
  const double beta1 = round.momentum.value_or(options.beta1());
  const Forgetting of_m(round.lead == 0 ? beta1 : 1 - (1 - beta1) / (1 + round.lead));
  const Forgetting of_v(options.beta2());
  const double correction_m = of_m.After(std::max(round.clocks, round.share));
  const double root_correction_v = std::sqrt(of_v.After(std::max(round.clocks, round.share)));
  float eps = Divisor(options.eps());
  // PyTorch's Adam and AdamW add eps after the bias correction, and its SparseAdam before.
  if (round.spec.dim() == 0 || decoupled) eps *= static_cast<float>(root_correction_v);
  const double decay = decoupled ? round.lr * options.weight_decay() : 0;

  return [=, amsgrad = options.amsgrad()](double share) {
    const double decay_m = of_m.After(share);
    const double decay_v = of_v.After(share);
    const Adam adam = {
        .gradient = Gradient::Of(round, decoupled ? 0 : share),
        .keep_m = ToFloat(1 - decay_m),
        .gain_m = ToFloat(decay_m / share),
        .keep_v = ToFloat(1 - decay_v),
        .gain_v = ToFloat(decay_v / share),
        .gain_vm = ToFloat(decay_v * std::max(1 - share, 0.0) / (correction_m * correction_m)),
        .keep_w = ToFloat(1 - decay * share),
        .lr = ToFloat(round.lr * share * root_correction_v / correction_m),
        .eps = eps,
        .lead = ToFloat(round.lead * decay_m / (share * share))};
    return amsgrad ? RuleOf<3>(adam) : RuleOf<2>(adam);
  };
}

std::string_view SparseAdamFault(const pb::TableSpec& spec) {
  return spec.dim() == 0 ? "SparseAdam needs a sparse table" : "";
}

}  // namespace

OptimizerDefinition DefineAdam() {
  using enum OptimizerOption::Traits;
  return {.kind = pb::Optimizer::ADAM,
          .name = "Adam",
          .options = {{"lr", 0.001},
                      {"beta1", 0.9, kBelowOne | kMomentum},
                      {"beta2", 0.999, kBelowOne},
                      {"eps", 1e-8},
                      {"amsgrad", 0, kRare}},
          .squares_gradients = true,
          .state = State,
          .prepare = Prepare};
}

OptimizerDefinition DefineAdamW() {
  OptimizerDefinition definition = DefineAdam();
  definition.kind = pb::Optimizer::ADAMW;
  definition.name = "AdamW";
  definition.options.push_back({"weight_decay", 0.01});
  return definition;
}

OptimizerDefinition DefineSparseAdam() {
  OptimizerDefinition definition = DefineAdam();
  definition.kind = pb::Optimizer::SPARSE_ADAM;
  definition.name = "SparseAdam";
  std::erase_if(definition.options, [](const auto& option) { return option.name == "amsgrad"; });
  definition.fault = SparseAdamFault;
  return definition;
}

}  // namespace paceline
