// What the rest of Paceline asks of an optimizer. Each one is defined in optimizers/.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "core/model/optimizers/definition.h"

namespace paceline {

// Options that are left out get their defaults. Throws InvalidArgument for an unknown name.
pb::Optimizer MakeOptimizer(std::string_view name, const std::map<std::string, double>& options);
// Why the table cannot have its optimizer; empty if it can. The rest need one that has no fault.
std::string OptimizerFault(const pb::TableSpec& spec);
std::string_view NameOf(const pb::Optimizer& optimizer);
std::map<std::string, double> OptionsByName(const pb::Optimizer& optimizer);
// Such as `Adagrad(lr=0.05, eps=1e-10, initial_accumulator_value=0)`.
std::string Describe(const pb::Optimizer& optimizer);

// Whether pushes are gradients, which a learning rate scales.
bool Learns(const pb::Optimizer& optimizer);
// SGD's and RMSprop's momentum, or Adam's beta1. None if a step cannot set it.
std::optional<double> MomentumOf(const pb::Optimizer& optimizer);
OptimizerState StateOf(const pb::Optimizer& optimizer);
// Whether the second's formula reads the state as the first has left it.
bool SharesState(const pb::Optimizer& first, const pb::Optimizer& second);
// The result refers to `round.spec`.
RuleForShare PrepareUpdate(const TableRound& round);
// What must run on weights that were assigned, if the next update would else undo that.
std::optional<UpdateRule> AdoptionBy(const pb::Optimizer& optimizer);

// Empty if a step may scale a rate so.
std::string ScaleError(double lr_scale);
// Throws InvalidArgument unless a step may give this table such a rate and momentum.
void CheckTuning(const pb::TableSpec& spec, double lr, std::optional<double> momentum);
// The largest magnitude that a push may hold. It leaves room for sums of millions of them.
float PushLimit(const pb::Optimizer& optimizer, double lr);

}  // namespace paceline
