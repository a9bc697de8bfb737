#include "admin/status/switch_wait.h"

#include <algorithm>

namespace paceline {

SwitchWait EstimateSwitchWait(const pb::Status& status, Clock boundary) {
  const double fleet =
      static_cast<double>(std::max<Clock>(boundary - status.median(), 0)) * status.pace_seconds();
  SwitchWait wait;
  for (const auto& worker : status.workers()) {
    if (worker.state() != pb::WorkerRecord::LIVE || worker.next_clock() >= boundary) continue;
    const double step = worker.step_seconds() > 0 ? worker.step_seconds() : status.pace_seconds();
    const double alone = static_cast<double>(boundary - worker.next_clock()) * step;
    // A laggard skips to wherever the fleet has got to.
    wait.likely_seconds = std::max(wait.likely_seconds, std::min(alone, fleet + step));
    wait.longest_seconds = std::max(wait.longest_seconds, alone);
  }
  return wait;
}

}  // namespace paceline
