// Files that the operator keeps out of a pass, by a path at or above theirs, and then by their
// bytes, in any partition. A Delta table's go by their place in the table.
//
// Such a file is taken like any other, so that its bytes are known, and its items are set aside.
// Those that a worker holds already are left to it: it sees the part's refusal.
#pragma once

#include <string>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

bool IsExcluded(const pb::Part& part);
bool IsExcluded(const pb::LedgerState& state, const pb::TakenFile& file);

// Throws InvalidArgument, changing nothing.
void ChangeExclusions(pb::LedgerState& state, const pb::Command::Exclude& change);
// A job keeps its own through a restore, and gains the checkpoint's.
void AddExclusionsOf(const pb::LedgerState& saved, pb::LedgerState& state);
// Sets aside what is excluded, and queues what no longer is. True if it has set items aside.
// Adds to `elsewhere` the files that are newly excluded, but not by their paths.
bool ApplyExclusions(pb::LedgerState& state, pb::PassRecord& pass,
                     std::vector<std::string>& elsewhere);

// The workers that still hold items of excluded files.
std::vector<std::string> HoldersOfExcluded(const pb::LedgerState& state,
                                           const pb::PassRecord& pass);
// The pass and the path of each exclusion of which the job has trained something.
google::protobuf::RepeatedPtrField<pb::TakenFile> TrainedExclusions(const pb::LedgerState& state);
// Throws InvalidArgument if a rollback's checkpoint has trained what the job excludes, unless it
// excludes that itself, and the job's model holds it too.
void RequireNothingExcluded(const pb::Command::Restore& restore, const pb::LedgerState& state);

}  // namespace paceline
