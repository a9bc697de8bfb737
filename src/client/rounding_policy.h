// Decides how far each table of a worker's read or push may be rounded.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/driver.h"
#include "client/read.h"
#include "core/model/read_plan.h"
#include "core/model/slice.h"
#include "paceline/paceline.h"

namespace paceline {

// "2", "4", "8", "16", "32" or "auto". Throws InvalidArgument.
Bits ParseBits(std::string_view text);
std::string FormatBits(Bits bits);

class RoundingPolicy {
 public:
  explicit RoundingPolicy(Driver& driver) : driver_(driver) {}

  // Returns whether the table is now read more exactly, so that kept rows will not do.
  [[nodiscard]] bool Set(const std::string& table, Bits bits);

  // Returns the tables that may be rounded in this push, but not in reads.
  std::vector<TableId> MarkPush(std::span<TableRows> tables, const OpenStep& step);
  void MarkRead(std::span<TableKeys> tables);

 private:
  struct Choice {
    Version declared_at = 0;  // Of the table that it is for.
    Bits bits = Bits::k32;
  };

  Choice& ChoiceFor(const Session& session, const std::string& table);

  Driver& driver_;
  absl::flat_hash_map<std::string, Choice> choices_;  // By table. The driver's lock guards it.
};

// Rounding may take a weight out of its table's `clamp` or `max_norm`, on which a model may rely.
void KeepWithinConstraints(std::span<const TableKeys> tables, Read::State& read);

}  // namespace paceline
