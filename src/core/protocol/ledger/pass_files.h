// The parts of a growing pass that are files: which it could not train, and which a rollback has
// undone.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "core/protocol/ledger/pass_queue.h"

namespace paceline {

// Those by which the pass may know a listed part: its names, and its contents.
std::vector<uint64_t> KeysOf(const pb::Part& part);
// Keeps the two hashes by which a part is known once it is trained.
void RememberName(pb::PassRecord& pass, const pb::Part& part);
uint64_t HashOfContents(const pb::Part& part);

// Notes those of the items that are among the `used`. Returns the part, if this is its first fault.
const pb::Part* SetItemsAside(pb::PassRecord& pass, const pb::SetAside& aside,
                              std::span<const pb::Range> used, uint32_t rules);
bool HasTried(const pb::Part& part, uint64_t copy);
void NoteTried(pb::Part& part, uint64_t copy);
// Queues again what was set aside.
void Revive(pb::PassRecord& pass, pb::Part& part);
// Stands among the names of a pass's earlier parts for text that was given up untrained.
uint64_t RetiredKeyOf(uint64_t mark);
// Whether a file's part is left with no lines of its own, if it is the text that it seems to be.
bool RepeatsKin(const pb::Part& part);
// RetireFiles of named_files.h, before kRulesWithHashedFiles.
std::vector<std::string> RetireFilesAsBefore(pb::PassRecord& pass, std::string_view file,
                                             uint32_t rules);

// A part's name without the hash that ends it.
std::string FileNameOf(std::string_view part);
// What to tell the user of the undone files that are gone.
std::string DescribeGoneFiles(const std::string& pass, const std::vector<std::string>& gone);
// The first few, and how many more there are.
std::string ListFiles(const std::vector<std::string>& names);

pb::TakenFile TakenFileOf(const pb::PassRecord& pass, const pb::Part& part, uint32_t rules);
// The job keeps those that await their turn, the latest 4,096 others, and the folders of the rest.
void NoteTakenFiles(pb::LedgerState& state, const pb::PassRecord& pass, uint64_t new_parts);
// Those of the latest files of which something is trained.
std::vector<const pb::TakenFile*> TrainedAmongTaken(const pb::LedgerState& state);
// Their paths by pass, in its order.
std::map<std::string, std::vector<std::string>> TrainedFiles(const pb::LedgerState& state);
// Before a rollback to `saved`: notes the files that it has, and that were trained further since.
void UndoTrainingSince(const pb::LedgerState& saved, pb::LedgerState& state);
// `state` has just been given the passes of `saved`.
void UndoFilesSince(const pb::LedgerState& saved, pb::LedgerState& state);
// The pass's undone files that it has not taken again.
std::vector<pb::TakenFile> LackedFiles(const pb::LedgerState& state, const pb::PassRecord& pass);
// Forgets the pass's undone files, and returns those that it lacks.
std::vector<pb::TakenFile> SettleUndoneFiles(pb::LedgerState& state, const pb::PassRecord& pass);
// Before kRulesWithHashedFiles: returns the names of those that the listing lacks.
std::vector<std::string> SettleUndoneFilesAsBefore(pb::LedgerState& state, const std::string& pass,
                                                   const pb::Listing& listing);

}  // namespace paceline
