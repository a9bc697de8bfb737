#include "core/model/optimizers/adam.h"

#include "core/model/size_limits.h"

namespace paceline {
namespace {

OptimizerState State(const pb::Optimizer& options) {
  return {.planes = options.amsgrad() ? 3U : 2U, .by_share = true};
}

// A share s of a clock has s of its gradient's mean and s of its variance. So g / s estimates the
// whole gradient, and g^2 / s + (1 - s) mean^2 its square.
auto FormulaForShare(const TableRound& round) {
  const pb::Optimizer& options = round.spec.optimizer();
  const bool decoupled = options.kind() == pb::Optimizer::ADAMW;
  const double beta1 = round.momentum.value_or(options.beta1());
  const Forgetting of_m = WithLead(beta1, round.lead);
  const Forgetting of_v(options.beta2());
  const double correction_m = of_m.After(std::max(round.clocks, round.share));
  const double root_correction_v = std::sqrt(of_v.After(std::max(round.clocks, round.share)));
  float eps = Divisor(options.eps());
  // PyTorch's Adam and AdamW add eps after the bias correction, and its SparseAdam before.
  if (round.spec.dim() == 0 || decoupled) eps *= static_cast<float>(root_correction_v);
  const double decay = decoupled ? round.lr * options.weight_decay() : 0;

  return [=, raw = options.raw()](double share) {
    const double decay_m = of_m.After(share);
    const double decay_v = of_v.After(share);
    return AdamFormula{
        .gradient = Gradient::Of(round, decoupled ? 0 : share),
        .keep_m = ToFloat(1 - decay_m),
        .gain_m = ToFloat(decay_m / share),
        .keep_v = ToFloat(1 - decay_v),
        .gain_v = ToFloat(decay_v / share),
        .gain_vm = ToFloat(decay_v * std::max(1 - share, 0.0) / (correction_m * correction_m)),
        .keep_w = ToFloat(1 - decay * share),
        .lr = ToFloat(round.lr * share * root_correction_v / correction_m),
        .eps = eps,
        .trail = ToFloat(1 - raw),
        .lead = ToFloat((1 - raw) * round.lead * decay_m / (share * share) +
                        raw * correction_m / share),
        .mean_m = MeanMomentum::Of(of_m, share, round.foresight)};
  };
}

RuleForShare Prepare(const TableRound& round) {
  return
      [formula = FormulaForShare(round), amsgrad = round.spec.optimizer().amsgrad()](double share) {
        return amsgrad ? RuleOf<3>(formula(share)) : RuleOf<2>(formula(share));
      };
}

std::string_view ShampooFault(const pb::TableSpec& spec) {
  static_assert(kMaxBlockSide == 512);
  const double block = spec.optimizer().block();
  if (block < 1 || block > kMaxBlockSide || block != std::floor(block)) {
    return "Shampoo's block must be a whole number from 1 to 512";
  }
  return spec.shape().empty() ? "Shampoo needs a dense table with a shape" : "";
}

std::string_view SparseAdamFault(const pb::TableSpec& spec) {
  return spec.dim() == 0 ? "SparseAdam needs a sparse table" : "";
}

}  // namespace

AdamFormula AdamFor(const TableRound& round) { return FormulaForShare(round)(round.share); }

OptimizerDefinition DefineAdam() {
  using enum OptimizerOption::Traits;
  return {.kind = pb::Optimizer::ADAM,
          .name = "Adam",
          .options = {{"lr", 0.001},
                      {"beta1", 0.9, kBelowOne | kMomentum},
                      {"beta2", 0.999, kBelowOne},
                      {"eps", 1e-8},
                      {"amsgrad", 0, kRare},
                      {"raw", 0, kBelowOne | kRare}},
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
  std::erase_if(definition.options, [](const auto& option) {
    return option.name == "amsgrad" || option.name == "raw";
  });
  definition.fault = SparseAdamFault;
  return definition;
}

// This much is Adam's. A table with blocks turns its steps: see core/model/shampoo.h.
OptimizerDefinition DefineShampoo() {
  using enum OptimizerOption::Traits;
  OptimizerDefinition definition = DefineAdam();
  definition.kind = pb::Optimizer::SHAMPOO;
  definition.name = "Shampoo";
  definition.options = {{"lr", 0.001},
                        {"beta1", 0.9, kBelowOne | kMomentum},
                        {"beta2", 0.99, kBelowOne},
                        {"block", 128},
                        {"eps", 1e-8},
                        {"raw", 0, kBelowOne | kRare}};
  definition.fault = ShampooFault;
  return definition;
}

OptimizerDefinition DefineKlShampoo() {
  OptimizerDefinition definition = DefineShampoo();
  definition.kind = pb::Optimizer::KL_SHAMPOO;
  definition.name = "KLShampoo";
  return definition;
}

}  // namespace paceline
