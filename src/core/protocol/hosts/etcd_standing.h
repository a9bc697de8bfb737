#pragma once

#include <compare>
#include <cstdint>

namespace paceline {

// The last entry of an etcd member's log. Of two logs, the one that ends later holds all that the
// two have committed.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogEnd&) const = default;
};

// What a host tells the others about its etcd member. The first two fields are also on its disk.
struct EtcdStanding {
  uint64_t founding = 0;     // Which cluster its data is of, counted from 1. 0 without data.
  bool established = false;  // That cluster has had a leader.
  bool voting = false;       // It has proved itself since its host started.
  bool led = false;          // It votes, and has a leader.
  LogEnd log;                // While it does not vote.
  uint64_t run = 0;          // Random, and new for each of its processes. 0 without one.

  bool operator==(const EtcdStanding&) const = default;
};

}  // namespace paceline
