// The rules for pushes that are not gradients.
#include "core/model/optimizers/formula.h"

namespace paceline {
namespace {

struct Add {
  void operator()(float sum, float& w) const { w = Saturate(w + sum); }
};

struct Blend {
  void operator()(float sum, float& w) const { w = Saturate(keep * w + gain * sum / examples); }

  float keep;
  float gain;
  float examples;
};

RuleForShare PrepareAdd(const TableRound& /*round*/) {
  return [](double) { return RuleOf<0>(Add{}); };
}

RuleForShare PrepareMean(const TableRound& round) {
  return [examples = ToFloat(std::max(round.examples, 1.0))](double share) {
    const float gain = ToFloat(std::min(share, 1.0));
    return RuleOf<0>(Blend{1 - gain, gain, examples});
  };
}

std::string_view MeanFault(const pb::TableSpec& spec) {
  return spec.dim() != 0 ? "Mean needs a dense table" : "";
}

}  // namespace

OptimizerDefinition DefineAdd() {
  return {.kind = pb::Optimizer::ADD, .name = "Add", .prepare = PrepareAdd};
}

OptimizerDefinition DefineMean() {
  return {.kind = pb::Optimizer::MEAN, .name = "Mean", .fault = MeanFault, .prepare = PrepareMean};
}

}  // namespace paceline
