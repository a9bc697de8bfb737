#pragma once

#include <algorithm>
#include <deque>

#include "core/base/time.h"
#include "core/protocol/wire/replication.pb.h"

namespace paceline {

// Tells which replicas would hold the job up if their votes were needed. One that has caught up
// with the moment of its return may be as far behind again, and only the coordinator knows how far.
class LagWatch {
 public:
  void Tick(uint64_t committed_round, Time now) {
    if (commits_.empty() || commits_.back().round != committed_round)
      commits_.push_back({committed_round, now});
    while (commits_.size() > 1 && now - commits_[1].seen >= kLongestLag) commits_.pop_front();
  }

  bool Lags(const pb::ReplicaBeat& beat) const {
    // It leaves the first out if the second is the same. Earlier releases may name neither.
    const uint64_t logged = std::max(beat.logged_round(), beat.prepared_round());
    return logged != 0 && !commits_.empty() && logged < commits_.front().round;
  }

 private:
  static constexpr Duration kLongestLag = 2s;

  struct Commit {
    uint64_t round = 0;
    Time seen;
  };

  std::deque<Commit> commits_;  // From the latest that every replica should have.
};

}  // namespace paceline
