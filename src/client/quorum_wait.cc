#include "client/quorum_wait.h"

#include <algorithm>

#include "model/optimizer.h"

namespace paceline {

bool IsTower(const pb::TableSpec& spec) { return spec.dim() == 0 && Learns(spec.optimizer()); }

void AwaitQuorum(Driver& driver, std::span<const TableKeys> tables, Deadline deadline) {
  if (std::ranges::none_of(tables, [](const TableKeys& table) { return IsTower(*table.spec); }))
    return;
  const Time start = std::chrono::steady_clock::now();
  // The wait is looked at only once a tick, and half of the time is left for the read itself.
  const Time latest = deadline ? start + (*deadline - start) / 2 - Session::kTick : Time::max();
  driver.Await("for a quorum's round", deadline, [&](Session& session) {
    return session.membership().TryReadTower(std::chrono::steady_clock::now() < latest);
  });
}

}  // namespace paceline
