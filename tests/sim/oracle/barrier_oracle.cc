#include "sim/oracle/barrier_oracle.h"

namespace paceline::sim {

void BarrierOracle::OnReach(Peer worker, const std::string& barrier, uint64_t number,
                            std::shared_ptr<const StepFate> last_step) {
  Place& place = barriers_[barrier][worker];
  place.number = number;
  place.came_at = world_.now();
  place.last_steps[number] = std::move(last_step);
}

void BarrierOracle::OnPass(Peer worker, const std::string& barrier) {
  Place& own = barriers_.at(barrier).at(worker);
  own.named_at = std::min(own.named_at, world_.now());
  if (own.number == 0) return;
  world_.Count("barrier passed");
  highest_passed_ = std::max(highest_passed_, own.number);
  for (const auto& [other, place] : barriers_.at(barrier)) {
    const auto came = place.last_steps.lower_bound(own.number);
    const bool has_come = came != place.last_steps.end() &&
                          (!came->second || came->second->state != StepFate::State::kPending);
    if (has_come || place.named_at > own.came_at) continue;
    const auto excused = excused_until_.find(other);
    Require(excused != excused_until_.end() && excused->second >= own.came_at,
            "{:x} passed barrier {} of '{}' without {:x}, which is at {}", worker, own.number,
            barrier, other, place.number);
    world_.Count("barrier passed without a worker that is gone");
  }
}

void BarrierOracle::OnLeave(Peer worker) {
  for (auto& [barrier, places] : barriers_) places.erase(worker);
}

void BarrierOracle::OnCommit(const pb::Manifest& manifest, const Ledger& ledger) {
  for (const pb::Arrival& arrival : manifest.arrivals()) {
    if (arrival.attendance().presence() == pb::Attendance::GONE) {
      Require(HasGone(*ledger.FindWorker(arrival.worker())), "a barrier gave up {}, a member",
              arrival.worker());
      excused_until_[arrival.session()] = Duration::max();
    } else if (const auto excused = excused_until_.find(arrival.session());
               excused != excused_until_.end()) {
      excused->second = std::min(excused->second, world_.now());
    }
  }
  for (const pb::Join& join : manifest.joins()) {
    const pb::WorkerRecord* replaced = ledger.FindWorker(join.name());
    if (replaced != nullptr && replaced->session() != join.session())
      excused_until_[replaced->session()] = Duration::max();
  }
}

}  // namespace paceline::sim
