#pragma once

#include <set>
#include <string>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Up to release 0.3.0 a slot map listed no releases. For such a ledger, these are the servers that
// its events show the operator to have moved off, and that have not been given a slot since.
std::set<std::string> EarlyReleases(const pb::LedgerState& ledger);

}  // namespace paceline
