#pragma once

#include "core/base/hash.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Tells a version from that of any other history of its job. It is never 0. Exports store it, and
// if it changed, their next increments would merely be slow.
inline uint64_t OriginOf(const pb::LedgerState& state) {
  const auto millis = static_cast<uint64_t>(state.pins().last_unix_millis());
  return Mix(Mix(state.digest() + state.round()) + millis) | 1;
}

}  // namespace paceline
