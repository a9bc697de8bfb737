// A log must replay to what its release made of it. So each manifest names the rules that it was
// sealed under, and a change in what a stored manifest does needs a new number here.
#pragma once

#include <cstdint>

namespace paceline {

// Release 0.1.0: the ledger forgets no worker or pass, and every clock ages rows.
constexpr uint32_t kFirstRules = 0;
// Release 0.3.0: the ledger lists its terms.
constexpr uint32_t kRulesWithTerms = 2;
constexpr uint32_t kRules = 2;

}  // namespace paceline
