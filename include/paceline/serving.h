// Weights in this process, for predictions. Any number of threads may use these at once.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "paceline/paceline.h"

namespace paceline {

// One whole version of a job's weights. It never changes, and reading it needs no network.
class PACELINE_API Model {
 public:
  uint64_t version() const;
  // Tells it from every other model in this process. A rebuilt job uses its versions again.
  uint64_t serial() const;
  Table table(std::string_view name) const;
  std::vector<TableInfo> tables() const;
  // A key without a row gives its initial row, as it did in the job.
  Read read(const std::vector<Query>& queries) const;
  // The keys that have a row, sorted.
  std::vector<uint64_t> keys(const Table& table) const;

  struct State;
  explicit Model(std::shared_ptr<const State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<const State> state_;
};

// A full export, and then its increments in order. Throws InvalidArgument if one is missing, out of
// order or damaged.
PACELINE_API Model load_export(const std::vector<std::string>& paths);

// Keeps a copy of a running job's weights fresh, on a thread of its own. Nobody waits for it.
class PACELINE_API Follower {
 public:
  // The newest version that has arrived, also while the job is away. Keep it for one request:
  // as long as it lives, each row that changes is copied first.
  Model latest() const;
  // A version that holds all that was acknowledged before the call.
  Model wait(Timeout timeout = {}) const;
  // latest() holds all that was acknowledged this long ago.
  std::chrono::duration<double> staleness() const;

  class State;
  explicit Follower(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

struct FollowOptions {
  std::vector<std::string> tables = {};  // Empty for all. Each appears once it has been declared.
  std::chrono::duration<double> interval{0.25};  // From one look at the job to the next.
  Timeout timeout = {};                          // For the first version.
  bool averaged = false;  // Moving averages in place of the weights, for the tables that keep one.
  // Serves only what `promote` has named, and is refused if that is nothing. `wait` then gives the
  // promoted version, or throws why it cannot. `staleness` is how long ago latest() was known to be
  // that version.
  bool promoted = false;
};

// Returns once it has a first version, and has caught up with what was trained meanwhile.
PACELINE_API Follower follow(const std::string& job, const FollowOptions& options = {});

struct PromoteOptions {
  std::optional<uint64_t> version = {};  // That was validated. A file of another one is refused.
  Timeout timeout = {};
};

// Has the job's gated followers serve this export or increment, and returns its version. They read
// it at the same path, so keep it and what it builds on. It needs the operator's credentials.
PACELINE_API uint64_t promote(const std::string& job, const std::string& path,
                              const PromoteOptions& options = {});

}  // namespace paceline
