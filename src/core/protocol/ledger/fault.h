#pragma once

#include <stdexcept>

namespace paceline {

// A broken invariant of the ledger. It throws, so that the coordinator can try a manifest before
// it seals it. Anywhere else nothing catches it, and it stops the process.
inline void Insist(bool holds, const char* invariant) {
  if (!holds) throw std::logic_error(invariant);
}

}  // namespace paceline
