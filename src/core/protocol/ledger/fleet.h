// Who trains, and so how many examples make a clock outside lockstep.
//
// A worker's steps with weight take turns 0, 1, 2 and so on, at any clocks. A clock is one usual
// batch of each worker that trains now. But if any worker took a step's turn in a larger fleet, the
// step is weighed by that fleet's clock. So a rank that trains its own data late, when the others
// have left, weighs each example as they did. A new name begins at the first turn that nobody has
// taken, so a rank that joins late declares its fleet's size. A clock in lockstep is the steps that
// it has, as for one process, unless the job has run outside lockstep and declared ranks are
// missing: those may have taken this turn already. See
// journal/one-weight-for-each-example.md and journal/declared-fleets.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/protocol/ledger/ledger.h"

namespace paceline {

// The fleet as it will be after some steps that the ledger has not counted in it yet.
class FleetDraft {
 public:
  explicit FleetDraft(const Ledger& ledger) : ledger_(ledger), fleet_(ledger.state().fleet()) {}

  // Counts the round's steps. Returns the examples of their clocks: the mean, by their weights.
  double Add(const pb::Manifest& round);
  // `state` is the ledger's.
  void MoveInto(pb::LedgerState& state) &&;

 private:
  uint64_t TakeTurn(const pb::Step& step, pb::FleetPart& part, uint64_t& front);
  pb::FleetRecord::Span Present() const;

  const Ledger& ledger_;
  pb::FleetRecord fleet_;
  absl::flat_hash_map<MemberId, pb::FleetPart> changed_;
};

// The first turn that nobody has taken.
uint64_t FrontOf(const pb::FleetRecord& fleet);

// Of a worker that is live or parked.
bool Trains(const pb::WorkerRecord& worker, const pb::FleetPart& part,
            const pb::LedgerState& state);
bool IsPastStartTimeout(int64_t millis, const pb::LedgerState& state);
// Whether a live worker whose last step was at that progress and time has stopped training.
bool HasIdledSince(double progress, int64_t millis, const pb::LedgerState& state);

// `worker` is as it was before the join. `state` is the ledger's.
void JoinFleet(const Ledger& ledger, pb::LedgerState& state, pb::WorkerRecord& worker,
               const pb::Join& join, int64_t unix_millis);
void NoteParking(const pb::LedgerState& state, pb::WorkerRecord& worker);

// Takes the fleet back to a checkpoint's, and every worker to its first turn,
void RestoreFleet(pb::LedgerState& state, const pb::LedgerState& saved);
// and then one that the checkpoint knows to its turn there.
void RestoreTurn(const pb::LedgerState& state, pb::WorkerRecord& worker,
                 const pb::WorkerRecord& saved);

}  // namespace paceline
