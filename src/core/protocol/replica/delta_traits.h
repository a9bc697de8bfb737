#pragma once

#include <map>
#include <set>

#include "core/base/bytes.h"
#include "core/model/table_spec.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// What the sum lane must know of the tables to make a round of a sum.
class DeltaTraits {
 public:
  explicit DeltaTraits(const Catalog& catalog);

  // The sum as it is sent and logged.
  Payload Narrow(const Payload& sum) const;
  pb::Squares SquaresOf(const Payload& sum) const;

 private:
  std::set<TableId> bf16_;
  std::map<TableId, bool> reduces_by_mean_;  // Of the tables with an optimizer.
};

}  // namespace paceline
