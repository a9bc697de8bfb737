#pragma once

#include <vector>

#include "client/early_rows.h"
#include "core/protocol/client/membership.h"
#include "core/protocol/client/row_cache.h"

namespace paceline {

// Whether this is the job's only live worker, and an optimizer trains one of the tables.
bool TrainsAlone(Driver& driver, std::span<const TableKeys> tables);

// Serves a worker's reads: from its prefetches and its row cache where asked to, else afresh.
class StepReader {
 public:
  StepReader(Driver& driver, const ReadEpoch& epoch)
      : driver_(driver), epoch_(epoch), early_(driver, epoch) {}

  Read::State Serve(std::span<const TableKeys> tables, const OpenStep& step, bool cached,
                    Deadline deadline);
  // Uses no earlier fetch, and gives up those under way.
  Read::State ServeAfresh(std::span<const TableKeys> tables, const OpenStep& step,
                          Deadline deadline);
  // `step` is the latest that the worker has begun.
  void Prefetch(std::span<const TableKeys> tables, const OpenStep& step);
  EarlyRows& early() { return early_; }
  const ReadEpoch& epoch() const { return epoch_; }
  void NotePush(const OpenStep& step, std::span<const TableRows> updates);

 private:
  Read::State ReadThroughCache(std::span<const TableKeys> tables, const OpenStep& step,
                               Deadline deadline);

  Driver& driver_;
  const ReadEpoch& epoch_;
  RowCache cache_;
  ReadEpoch::Mark cached_in_;
  EarlyRows early_;
};

}  // namespace paceline
