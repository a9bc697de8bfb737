#include "core/protocol/ledger/pass_limit.h"

#include <algorithm>

#include "core/protocol/ledger/pass_queue.h"

namespace paceline {

uint64_t FreePermits(uint64_t until, uint64_t steps, uint64_t permits) {
  return until - std::min(until, steps + permits);
}

void CountStep(pb::PassRecord& pass, pb::WorkerRecord& worker, const pb::PassUse& use) {
  const bool has_only_set_aside = use.batch_examples() > 0 && use.examples() == 0;
  if (use.used() == 0 || has_only_set_aside) return;
  pass.set_steps(pass.steps() + 1);
  if (worker.permits() == 0) return;
  worker.set_permits(worker.permits() - 1);
  pass.set_permits(pass.permits() - 1);
}

void TopUp(pb::PassRecord& pass, pb::WorkerRecord& worker, const pb::PassUse& use, size_t workers) {
  Ranges& share = *worker.mutable_share();
  if (use.until() == 0) return TopUpShare(pass, share, use.want(), workers, use.batch());

  const uint64_t free = FreePermits(use.until(), pass.steps(), pass.permits());
  const uint64_t held = worker.permits();
  const uint64_t lacking = use.want_permits() - std::min(use.want_permits(), held);
  const uint64_t fair = std::max<uint64_t>(free / (2 * workers), held == 0 ? 1 : 0);
  const uint64_t granted = std::min({lacking, fair, free});
  worker.set_permits(held + granted);
  pass.set_permits(pass.permits() + granted);

  if (worker.permits() == 0) {
    ReturnShare(pass, share);
    MergeRanges(*pass.mutable_unclaimed());
    return;
  }
  TopUpShare(pass, share, use.want(), workers, use.batch());
  if (share.empty()) ReturnPermits(pass, worker);
}

void ReturnPermits(pb::PassRecord& pass, pb::WorkerRecord& worker) {
  pass.set_permits(pass.permits() - worker.permits());
  worker.clear_permits();
}

}  // namespace paceline
