// The options of a table that an operator may change while it is in use.
#pragma once

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Throws InvalidArgument before it changes anything.
void ChangeOptions(const pb::TableChange& change, pb::TableRecord& table);

// Gives `known` each of the declared options that the table once had, since a script that names
// them may yet be restarted.
void AllowFormerOptions(const pb::TableRecord& table, const pb::TableSpec& declared,
                        pb::TableSpec& known);

}  // namespace paceline
