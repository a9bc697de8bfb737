// A job that goes on from less uses versions, member numbers and keys again. So nobody may act on
// a message from a client of another history.
#pragma once

#include "core/protocol/ledger/lineage.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// `terms` must not be empty, and must end with that version's.
inline pb::Seen SeenAt(Version version, const Terms& terms) {
  pb::Seen seen;
  seen.set_version(version);
  seen.set_term(terms.rbegin()->id());
  return seen;
}

// Also true if it has seen a term that these have yet to reach. False if they cannot tell.
inline bool IsOffHistory(const pb::Seen& seen, const Terms& terms) {
  const pb::Term* term = TermAt(&terms, seen.version());
  return term != nullptr && term->id() != 0 && term->id() != seen.term();
}

}  // namespace paceline
