#pragma once

#include <list>
#include <vector>

#include "client/neighbours/group_read.h"
#include "core/protocol/client/membership.h"
#include "core/protocol/client/row_cache.h"

namespace paceline {

// Whether this is the job's only live worker, and an optimizer trains one of the tables.
bool TrainsAlone(Driver& driver, std::span<const TableKeys> tables);

// Whether it reads weights that an optimizer trains. Old values of other tables damp no rate.
bool AgesGradients(const TableKeys& table);

// Serves a worker's reads: from its prefetches and its row cache where asked to, else afresh.
class StepReader {
 public:
  explicit StepReader(Driver& driver) : driver_(driver) {}

  Read::State Serve(std::span<const TableKeys> tables, const OpenStep& step, bool cached,
                    Deadline deadline);
  // Uses no earlier fetch, and gives up those under way.
  Read::State ServeAfresh(std::span<const TableKeys> tables, const OpenStep& step,
                          Deadline deadline);
  // `step` is the latest that the worker has begun.
  void Prefetch(std::span<const TableKeys> tables, const OpenStep& step);
  // Whether a prefetch has been started for any of the tables since the last read.
  bool Prefetches(std::span<const TableKeys> tables) const;
  // Gives up all that was fetched.
  void Forget();
  void NotePush(const OpenStep& step, std::span<const TableRows> updates);

 private:
  // A read that owns its keys, and whose answer goes into the cache.
  struct Fetch {
    RowCache::Request request;
    std::vector<std::vector<uint64_t>> keys;
    std::vector<TableKeys> tables;
    std::optional<GroupRead> read;

    void Add(const pb::TableSpec* spec, std::vector<uint64_t> table_keys);
  };

  void FollowTables();
  PendingRead::Answer Finish(Fetch& fetch, bool keep, Deadline deadline);
  Read::State ReadThroughCache(std::span<const TableKeys> tables, const OpenStep& step, bool cached,
                               Deadline deadline);

  Driver& driver_;
  RowCache cache_;
  Version reshaped_at_ = 0;
  std::list<Fetch> prefetches_;
};

}  // namespace paceline
