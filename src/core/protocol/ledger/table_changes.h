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
// Call once a script's optimizer has been taken, or found to be in force.
void NoteScriptsOptimizer(const pb::Optimizer& named, pb::TableRecord& table);

// Gives `known` each of the declared options that the table once had, since a script that names
// them may yet be restarted.
void AllowFormerOptions(const pb::TableRecord& table, const pb::TableSpec& declared,
                        pb::TableSpec& known);

}  // namespace paceline
