#include "core/protocol/coordinator/seat_planner.h"

#include <fmt/core.h>

#include <algorithm>

namespace paceline {
namespace {

// A member that restarts, or a spare that has just been seated, may need several tries.
constexpr Duration kPatienceWithLiveHost = 60s;

}  // namespace

// One seat changes at a time, and only while all the others vote. So any majority of the members
// before it has a member in common with any majority of those after it.
void SeatPlanner::Review(Duration patience) {
  if (keeper_.successions().size() != keeper_.record().successions_size()) return;
  const EtcdSeats seats = SeatsOf(members_, keeper_.successions());
  std::vector<size_t> absent;
  for (size_t i = 0; i < seats.size(); ++i) {
    if (seats[i] == EtcdSeat::kSeated && !exposure_.HasJustWorked(members_[i].node))
      absent.push_back(i);
  }
  if (absent.size() != 1) return;
  const pb::Node& lost = members_[absent[0]].node;
  const Duration least = exposure_.HearsHostOf(lost) ? kPatienceWithLiveHost : timing::kLongestStall;
  if (exposure_.Absence(lost) < std::max(patience, least)) return;
  if (const auto spare = BestSpare(seats, absent[0])) Retire(absent[0], spare);
}

std::optional<size_t> SeatPlanner::BestSpare(const EtcdSeats& seats, size_t leaver) const {
  const auto cost = [&](size_t spare) {
    const std::string& zone = members_[spare].node.zone();
    size_t neighbours = 0;
    for (size_t i = 0; i < seats.size(); ++i) {
      if (i != leaver && seats[i] == EtcdSeat::kSeated && members_[i].node.zone() == zone)
        ++neighbours;
    }
    return neighbours;
  };
  std::optional<size_t> best;
  for (size_t i = 0; i < seats.size(); ++i) {
    if (seats[i] != EtcdSeat::kSpare || !exposure_.HearsHostOf(members_[i].node)) continue;
    if (!best || cost(i) < cost(*best)) best = i;
  }
  return best;
}

void SeatPlanner::OnVacate(const pb::MoveRequest& request) {
  const EtcdSeats seats = SeatsOf(members_, keeper_.successions());
  for (size_t i = 0; i < seats.size(); ++i) {
    const pb::Node& node = members_[i].node;
    if (seats[i] == EtcdSeat::kSpare && std::ranges::count(request.vacate(), node.name()) > 0 &&
        exposure_.HasLostHostOf(node))
      Retire(i, std::nullopt);
  }
}

void SeatPlanner::Retire(size_t leaver, std::optional<size_t> successor) {
  pb::Succession change;
  change.set_leaver(members_[leaver].node.name());
  if (successor) change.set_successor(members_[*successor].node.name());
  event_log_.Note("move", successor
                              ? fmt::format("etcd: {} is to replace {}, since that member stays away",
                                            change.successor(), change.leaver())
                              : fmt::format("etcd: the spare {} is retired", change.leaver()));
  keeper_.Add(std::move(change));
}

}  // namespace paceline
