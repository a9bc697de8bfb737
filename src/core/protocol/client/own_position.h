#pragma once

#include "core/base/hash.h"
#include "core/protocol/client/job_view.h"

namespace paceline {

// A name's position, in a form that a loop may compare with the clocks of its own steps. After a
// rollback the record's number may count those of another process, or even of another job.
class OwnPosition {
 public:
  explicit OwnPosition(const JobView& job) : job_(job) {}

  void OnFirstJoin() {
    found_below_ = job_.ledger.worker().trained_below();
    found_by_ = job_.ledger.worker().trained_by();
  }

  // It is negative for a stranger's position, and differs from one such to the next.
  Clock TrainedBelow() const {
    const Clock below = job_.ledger.worker().trained_below();
    const Peer by = job_.ledger.worker().trained_by();
    const bool is_as_found = below == found_below_ && by == found_by_;
    if (by == job_.session || is_as_found || below < found_below_) return below;
    return -1 - static_cast<Clock>(Mix(Mix(by) + below) >> 1);
  }

 private:
  const JobView& job_;
  Clock found_below_ = 0;
  Peer found_by_ = 0;
};

}  // namespace paceline
