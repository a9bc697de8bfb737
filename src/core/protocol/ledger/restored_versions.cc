#include "core/protocol/ledger/restored_versions.h"

#include <algorithm>

namespace paceline {
namespace {

// More rollbacks than fit into the minute in which a write can be repeated.
constexpr int kRestoresKept = 32;

// 0 if the terms do not reach back to it.
uint64_t TermIdAt(const Terms& terms, Version version) {
  const Terms since = TermsSince(terms, version);
  return since.empty() || since[0].first_version() > version ? 0 : since[0].id();
}

}  // namespace

void NoteRestore(const pb::LedgerState& saved, pb::TableRecord& table) {
  if (table.restored_size() >= kRestoresKept) table.mutable_restored()->DeleteSubrange(0, 1);
  pb::RestoredVersions& held = *table.add_restored();
  held.set_first(table.declared_version());
  held.set_last(saved.version());
  held.set_term(TermIdAt(saved.terms(), saved.version()));
}

bool HoldsWrite(const pb::TableRecord& table, Version written, const Terms& terms) {
  const auto has_it = [&](const pb::RestoredVersions& held) {
    return held.first() <= written && written <= held.last() && held.term() != 0 &&
           held.term() == TermIdAt(terms, held.last());
  };
  return written >= table.declared_version() || std::ranges::any_of(table.restored(), has_it);
}

}  // namespace paceline
