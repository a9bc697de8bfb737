#include "core/protocol/client/seen_history.h"

#include <fmt/core.h>

#include <algorithm>

namespace paceline {

bool SeenHistory::Admit(const pb::View& view) {
  if (!refusal_.empty()) return false;
  const pb::LedgerView& ledger = view.ledger();
  if (DifferAt(std::min(version_, ledger.version()), ledger.terms(), terms_)) {
    // The coordinator of a history that was given up may linger, though it cannot commit.
    if (view.generation() < generation_ && !view.waiting_for().empty()) return false;
    refusal_ = fmt::format(
        "the job has lost steps: this process has seen version {}, and the job has gone on from an "
        "earlier one, as after its disks were put back or `paceline go-on`. Restart this process "
        "to "
        "work with the job as it is now",
        version_);
    return false;
  }
  if (ledger.version() > version_) {
    version_ = ledger.version();
    generation_ = view.generation();
    ExtendTerms(ledger.terms(), terms_);
  }
  return true;
}

}  // namespace paceline
