// The options of a table that an operator may change while it is in use.
#pragma once

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Returns whether the optimizer's state starts afresh. Throws InvalidArgument before it changes
// anything.
bool ChangeOptions(const pb::TableChange& change, pb::TableRecord& table);

// A worker's declaration may replace the optimizer, and change nothing else.
pb::TableChange OnlyOptimizerOf(const pb::TableChange& by_declaration);

// An operator changes only the optimizer in force, and leaves this one.
const pb::Optimizer& ScriptsOptimizer(const pb::TableRecord& table);
bool AreEqual(const pb::Optimizer& a, const pb::Optimizer& b);
// Since the table was made, or a script last replaced its optimizer.
bool HasScriptNamed(const pb::Optimizer& named, const pb::TableRecord& table);
// Call the first if a script's optimizer is in force already, and the second once it is taken.
void AddScriptsOptimizer(const pb::Optimizer& named, pb::TableRecord& table);
void ReplaceScriptsOptimizers(const pb::Optimizer& named, pb::TableRecord& table);
// For a table from before rules 12, ahead of an operator's change of its optimizer.
void InferScriptsOptimizers(pb::TableRecord& table);

// Gives `known` each of the declared options that the table once had, since a script that names
// them may yet be restarted.
void AllowFormerOptions(const pb::TableRecord& table, const pb::TableSpec& declared,
                        pb::TableSpec& known);

}  // namespace paceline
