#include "core/protocol/ledger/early_releases.h"

#include <absl/strings/str_split.h>

#include <vector>

#include "core/protocol/ledger/rules.h"

namespace paceline {

// The events read "shard 0: NEWCOMER is catching up to replace LEAVER, since WHO asked for it", and
// then "shard 0: NEWCOMER has replaced LEAVER".
std::set<std::string> EarlyReleases(const pb::LedgerState& ledger) {
  std::set<std::string> released;
  if (ledger.rules() >= kRulesWithReleases) return released;
  std::set<std::string> asked_to_leave;
  for (const pb::Event& event : ledger.events()) {
    const std::vector<std::string> words =
        absl::StrSplit(event.text(), absl::ByAnyChar(" ,"), absl::SkipEmpty());
    if (words.size() < 6 || words[0] != "shard") continue;
    if (words[4] == "replaced" && asked_to_leave.erase(words[5]) > 0) released.insert(words[5]);
    if (words[4] != "catching" || words.size() < 9) continue;
    released.erase(words[2]);
    asked_to_leave.erase(words[8]);
    if (event.text().ends_with(" asked for it")) asked_to_leave.insert(words[8]);
  }
  return released;
}

}  // namespace paceline
