// Decides how far each table of a worker's read or push may be rounded.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <string_view>

#include "client/driver.h"
#include "core/model/read_plan.h"
#include "core/model/slice.h"
#include "paceline/paceline.h"

namespace paceline {

// "2", "4", "8", "16", "32" or "auto". Throws InvalidArgument.
Bits ParseBits(std::string_view text);
std::string FormatBits(Bits bits);

class RoundingPolicy {
 public:
  enum class Way : uint8_t { kPush, kRead };

  explicit RoundingPolicy(Driver& driver) : driver_(driver) {}

  void Set(const std::string& table, Bits bits);

  void MarkPush(std::span<TableRows> tables, const OpenStep& step);
  // Once the push has been taken, and its rows have their rates.
  void NotePush(std::span<const TableRows> tables, const OpenStep& step);
  // Returns whether a table is now read more exactly than before, so that kept rows will not do.
  [[nodiscard]] bool MarkRead(std::span<TableKeys> tables, const OpenStep& step);

 private:
  struct Choice {
    Version declared_at = 0;  // Of the table that it is for.
    Bits bits = Bits::k32;
    bool is_trained = false;  // This worker has pushed to it since, at a rate above 0.
    Encoding last_read = Encoding::kFloat32;
  };

  Choice& ChoiceFor(const Session& session, const std::string& table);
  Encoding Mark(const pb::TableSpec& spec, Bits bits, Way way, Session& session,
                const OpenStep& step) const;

  Driver& driver_;
  absl::flat_hash_map<std::string, Choice> choices_;  // By table. The driver's lock guards it.
};

}  // namespace paceline
