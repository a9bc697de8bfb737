#pragma once

#include <cstddef>
#include <map>

#include "core/protocol/timing/views.h"
#include "core/protocol/wire/fleet_size.h"
#include "core/protocol/wire/ids.h"

namespace paceline {

// Workers that keep calling a standby, which they do only while they hear no active coordinator.
// Nothing else reveals an active one that is cut off from its workers but not from etcd.
class StrayWorkers {
 public:
  void OnBeat(Peer worker, Time now) {
    calls_.try_emplace(worker, Calls{now}).first->second.last = now;
  }

  // Leaves out those that called once or twice, as after a pause of their own.
  size_t Count(Time now, size_t live_workers) {
    const Duration span = ForFleet(kStrayWorkerSpan, live_workers);
    std::erase_if(calls_, [&](const auto& entry) { return now - entry.second.last > span; });
    size_t count = 0;
    for (const auto& [worker, calls] : calls_) count += calls.last - calls.first >= span ? 1 : 0;
    return count;
  }

 private:
  struct Calls {
    Time first;
    Time last;
  };
  std::map<Peer, Calls> calls_;
};

}  // namespace paceline
