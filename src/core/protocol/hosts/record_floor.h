#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Of two entries in the logs of one etcd's members, the later one's log holds all that the two have
// committed up to there.
struct LogPlace {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPlace&) const = default;
};

// The last commit record that is known from an etcd. The job has come at least this far.
struct RecordFloor {
  std::string record;    // As stored. Empty if none is known.
  std::string slot_map;  // Empty if the record has none, or it could not be read.
  // Only if it comes from a member's log, whose last entries may never have been committed.
  uint64_t cluster = 0;
  LogPlace place;

  bool operator==(const RecordFloor&) const = default;
};

// Empty if it is damaged.
pb::CommitRecord RecordOf(const RecordFloor& floor);
// Whether it says that the operator has released this spare member, and that its host is away.
bool IsAway(const std::string& member, const RecordFloor& floor);
// By their rounds, and then by when they were written.
bool IsAhead(const RecordFloor& floor, const RecordFloor& other);
RecordFloor HighestFloor(std::span<const RecordFloor> floors);
// What to write in place of `held`, the record in the etcd `cluster`. None if that is as high, or
// if the job has committed in that etcd, and so has settled what it goes on from.
std::optional<RecordFloor> RaiseTo(const RecordFloor& floor, const RecordFloor& held,
                                   uint64_t cluster);

}  // namespace paceline
