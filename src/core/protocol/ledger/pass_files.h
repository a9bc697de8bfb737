// What a growing pass knows of parts that are files: which it has seen under another name or
// shorter, which it could not train, and which a rollback has undone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <vector>

#include "core/protocol/ledger/pass_queue.h"

namespace paceline {

// Follows the files that may grow, by their paths and by their inodes.
class Places {
 public:
  explicit Places(pb::PassRecord& pass);

  // Fills in what lay where this new file lies. `seen_by_0_2_0`: a file did, of unknown length.
  void Recall(pb::Origin& origin, bool seen_by_0_2_0) const;
  void Note(const pb::Part& part);

 private:
  google::protobuf::RepeatedField<uint64_t>& words_;
  absl::flat_hash_map<uint64_t, int> by_path_, by_inode_;
};

// Notes those of the items that are among the `used`. Returns the part, if this is its first fault.
const pb::Part* SetItemsAside(pb::PassRecord& pass, const pb::SetAside& aside,
                              std::span<const pb::Range> used);
// Queues again what was set aside.
void Revive(pb::PassRecord& pass, pb::Part& part);
// Gives up what is set aside of the files that are so named, or of all. Returns their names.
std::vector<std::string> RetireFiles(pb::PassRecord& pass, std::string_view file);

// A part's name without the hash that ends it.
std::string FileNameOf(std::string_view part);
// The first few, and how many more there are.
std::string ListFiles(const std::vector<std::string>& names);

void NoteTakenFiles(pb::LedgerState& state, const pb::PassRecord& pass, uint64_t new_parts);
// `state` has just been given the passes of `saved`.
void UndoFilesSince(const pb::LedgerState& saved, pb::LedgerState& state);
// Forgets the pass's undone files, and returns the names of those that the listing lacks.
std::vector<std::string> SettleUndoneFiles(pb::LedgerState& state, const std::string& pass,
                                           const pb::Listing& listing);

}  // namespace paceline
