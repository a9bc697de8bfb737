#pragma once

#include <list>
#include <optional>
#include <span>
#include <vector>

#include "client/neighbours/group_read.h"
#include "client/read_epoch.h"
#include "core/protocol/client/own_keys.h"
#include "core/protocol/client/prefetch_timing.h"

namespace paceline {

// A worker's prefetches: rows that are fetched while one step computes, for the reads of the next.
// They keep P2 so: a fetch serves only if its minimum is within the bound of the step that reads,
// and a row does not serve if a step of the worker's own that pushed to it was acknowledged since.
class EarlyRows {
 public:
  EarlyRows(Driver& driver, const ReadEpoch& epoch) : driver_(driver), epoch_(epoch) {}

  // `step` is the latest that the worker has begun.
  void Prefetch(std::span<const TableKeys> tables, const OpenStep& step);
  // The worker must report every step that it pushes.
  void NotePush(const OpenStep& step, std::span<const TableRows> updates);
  void Forget();

  // Whether a prefetch that no read has used up has any of the tables.
  bool Has(std::span<const TableKeys> tables) const;
  // What no prefetch supplies is read afresh.
  Read::State Serve(std::span<const TableKeys> tables, const OpenStep& step, Deadline deadline);

  // It needs the driver's lock, and any thread may call it.
  void OnView(Session& session);

 private:
  // The driver's lock guards the list, and a fetch until it has started.
  struct Fetch {
    OpenStep step;          // In which it was asked for.
    ReadEpoch::Mark epoch;  // Likewise.
    OwnedKeys keys;
    pb::Cohort cohort;
    std::optional<GroupRead> read;

    // What the worker had seen when it started, and so what it is sure to hold.
    struct Seen {
      Clock minimum = 0;
      Clock saved_below = 0;
    };
    std::optional<Seen> seen;

    std::optional<PendingRead::Answer> answer;
    std::vector<bool> used_up;  // For each table, whether its values have gone to a read.

    std::optional<size_t> IndexOf(const TableKeys& table) const;
    // Can be called again after Unavailable or Interrupted. False if the shards refused it.
    bool Await(Driver& driver, Deadline deadline);
  };

  // Rows of one table that a read takes from one fetch.
  struct Supply {
    Fetch* fetch = nullptr;
    size_t table = 0;  // Among the fetch's.
    // For each of the read's rows, the fetch's or kNowhere. None if the read takes over the fetch's
    // values, since both have the same keys.
    std::optional<std::vector<uint32_t>> positions;
  };
  // Where one table of a read comes from.
  struct Plan {
    std::vector<Supply> supplies;
    std::vector<uint32_t> missing;  // The rows that must be read afresh, if there is any supply.
  };

  void Start(Fetch& fetch, Session& session);
  // Starts the fetches that are for this step, gives up those that cannot serve it, and returns the
  // clock below which the worker's steps are acknowledged.
  Clock Admit(const OpenStep& step);
  bool MayServe(const Fetch& fetch, const OpenStep& step, const pb::LedgerView& view) const;
  Plan PlanFor(const TableKeys& table, const OpenStep& step, Clock saved_below);
  void NoteWait(Duration waited);
  static Bytes Collect(const TableKeys& table, const Plan& plan, std::span<const float> missing);
  template <typename Predicate>
  void GiveUp(Predicate is_useless);

  Driver& driver_;
  const ReadEpoch& epoch_;
  std::list<Fetch> fetches_;
  PrefetchTiming timing_;
  bool in_use_ = false;
  MemberId member_ = 0;
  OwnKeys own_keys_;  // Of that member.
};

}  // namespace paceline
