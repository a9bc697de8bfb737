#include "core/protocol/coordinator/hearing.h"

#include <algorithm>

#include "core/protocol/timing/replication.h"
#include "core/protocol/wire/fleet_size.h"

namespace paceline {

Duration Hearing::Span::Counted(size_t live_workers) const {
  return std::max(listened, attended - ForFleet(2 * timing::kLongestStall, live_workers));
}

// The replicas on this machine are heard whatever becomes of the network, so it takes a majority of
// every shard to show that it works. No round can commit without them, so nobody loses by the wait.
void Hearing::Tick() {
  const Time majority_due = replicas_.MajorityHeard() + timing::kReplicaBeatOverdue;
  const Time until = std::max(heard_until_, std::min(replicas_.last_heard(), majority_due));
  now_.listened += std::max<Duration>(until - std::max(heard_until_, excused_until_), 0s);
  if (!workers_cut_off_)
    now_.attended += std::max<Duration>(until - std::max(heard_until_, deaf_until_), 0s);
  heard_until_ = until;
  if (host_.Now() - until > timing::kReplicaSilence - timing::kReplicaBeatOverdue) {
    ExcuseSince(until);
  }
}

// A connection tries again ever more rarely, until it is given up and made anew.
void Hearing::ExcuseSince(Time since) {
  deaf_until_ = host_.Now();
  ExcuseFor(std::min(host_.Now() - since, timing::kLongestStall));
}

void Hearing::ExcuseFor(Duration time) {
  excused_until_ = std::max(excused_until_, host_.Now() + time);
}

}  // namespace paceline
