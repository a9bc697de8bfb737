// The copies of a job lie on several histories once it has gone on from less than some disk holds.
#pragma once

#include <string>
#include <vector>

#include "core/protocol/ledger/lineage.h"

namespace paceline {

// What a server or the commit record has shown of the job.
struct Copy {
  Tip tip;
  const pb::SlotMap* slot_map = nullptr;
  std::string holder;  // Empty for the record.
};

// A copy that no other leads on from, and all that lead to it, the longest first.
struct History {
  std::vector<const Copy*> copies;
  bool runs = false;  // The job is known to have been on it until now.

  const Tip& tip() const { return copies.front()->tip; }
  // For the operator to choose it by.
  uint64_t id() const;
  bool Has(const Copy& copy) const;
  const pb::SlotMap& LatestSlotMap() const;
  // The servers whose copies do not lead to the other as well.
  std::vector<std::string> HoldersApartFrom(const History& other) const;
};

std::vector<History> SortIntoHistories(const std::vector<Copy>& copies);
// The one with that id, or else the one that prevails over each other. Null if none does.
const History* ChooseHistory(const std::vector<History>& histories, uint64_t id);
std::string Describe(const History& history, const History& rival, bool has_resharded);

}  // namespace paceline
