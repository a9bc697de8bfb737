#include "core/protocol/client/seen_history.h"

#include <fmt/core.h>

#include <algorithm>

namespace paceline {
namespace {

// A coordinator of that very term only lingers: one that brings it back begins another.
bool ProvesReturn(const pb::View& view, Version version, const Terms& terms) {
  const pb::Term* term = TermAt(&view.ledger().terms(), version);
  return !view.unconfirmed() && view.ledger().version() >= version && term != nullptr &&
         term->id() == terms.rbegin()->id() && term != &*view.ledger().terms().rbegin();
}

std::string LossOf(Version seen) {
  return fmt::format(
      "the job has lost steps: this process has seen version {}, and the job has gone on from an "
      "earlier one, as after its disks were put back or `paceline go-on`. Restart this process "
      "to work with the job as it is now",
      seen);
}

}  // namespace

std::string SeenHistory::RefusalOf(const SeenHistory& earlier) const {
  const bool differ = DifferAt(std::min(version_, earlier.version_), terms_, earlier.terms_);
  return differ ? LossOf(earlier.version_) : "";
}

bool SeenHistory::Admit(const pb::View& view) {
  if (!refusal_.empty() && !may_return_) return false;
  const pb::LedgerView& ledger = view.ledger();
  if (DifferAt(std::min(version_, ledger.version()), ledger.terms(), terms_)) {
    // The coordinator of a history that was given up may linger, though it cannot commit.
    if (view.generation() < generation_ && !view.waiting_for().empty()) return false;
    refusal_ = LossOf(version_);
    ++refused_views_;
    return false;
  }
  if (!refusal_.empty() && !ProvesReturn(view, version_, terms_)) return false;
  refusal_.clear();
  if (ledger.version() > viewed_) {
    viewed_ = ledger.version();
    version_ = std::max(version_, viewed_);
    generation_ = view.generation();
    ExtendTerms(ledger.terms(), terms_);
  }
  return true;
}

}  // namespace paceline
