#include "core/protocol/coordinator/seat_planner.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "core/base/host_name.h"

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
  RetireReleasedSpares(seats);
  std::vector<size_t> absent;
  for (size_t i = 0; i < seats.size(); ++i) {
    if (seats[i] == EtcdSeat::kSeated && !exposure_.HasJustWorked(members_[i].node))
      absent.push_back(i);
  }
  if (absent.size() != 1) return;
  const pb::Node& lost = members_[absent[0]].node;
  const Duration least =
      exposure_.HearsHostOf(lost) ? kPatienceWithLiveHost : timing::kLongestStall;
  if (exposure_.Absence(lost) < std::max(patience, least)) return;
  if (const auto spare = BestSpare(seats, absent[0])) Retire(absent[0], spare);
}

size_t SeatPlanner::InZoneOf(size_t member, const EtcdSeats& seats, size_t except) const {
  size_t count = 0;
  for (size_t i = 0; i < seats.size(); ++i) {
    const bool is_there = members_[i].node.zone() == members_[member].node.zone();
    if (i != except && seats[i] == EtcdSeat::kSeated && is_there) ++count;
  }
  return count;
}

// Two members in one zone still beat a missing one. Two on one host do not.
std::optional<size_t> SeatPlanner::BestSpare(const EtcdSeats& seats, size_t leaver) const {
  std::set<std::string_view> taken;
  for (size_t i = 0; i < seats.size(); ++i) {
    if (seats[i] == EtcdSeat::kSeated) taken.insert(HostOf(members_[i].node.address()));
  }
  std::optional<size_t> best;
  for (size_t i = 0; i < seats.size(); ++i) {
    const pb::Node& node = members_[i].node;
    if (seats[i] != EtcdSeat::kSpare || taken.contains(HostOf(node.address())) ||
        !exposure_.HearsHostOf(node))
      continue;
    if (!best || InZoneOf(i, seats, leaver) < InZoneOf(*best, seats, leaver)) best = i;
  }
  return best;
}

// No recovery waits for a silent machine that was drained or given up, so no founding should.
void SeatPlanner::RetireReleasedSpares(const EtcdSeats& seats) {
  const auto is_away = [this](const pb::Node& server) {
    const auto release = std::ranges::find(keeper_.releases(), server.name(), &pb::Release::name);
    return release != keeper_.releases().end() && release->away();
  };
  for (size_t i = 0; i < seats.size(); ++i) {
    const pb::Node& member = members_[i].node;
    if (seats[i] != EtcdSeat::kSpare || !exposure_.HasLostHostOf(member)) continue;
    std::vector<pb::Node> servers = config_.spares;
    std::ranges::copy(std::views::join(config_.shards), std::back_inserter(servers));
    std::erase_if(servers, [&](auto& one) { return !OnOneHost(one.address(), member.address()); });
    if (!servers.empty() && std::ranges::all_of(servers, is_away)) Retire(i, std::nullopt);
  }
}

std::string SeatPlanner::Warning() const {
  const EtcdSeats seats = SeatsOf(members_, keeper_.record().successions());
  const size_t seated = std::ranges::count(seats, EtcdSeat::kSeated);
  for (size_t i = 0; i < seats.size(); ++i) {
    if (seats[i] != EtcdSeat::kSeated || !members_[i].spare) continue;
    const size_t there = InZoneOf(i, seats, seats.size());
    if (there == seated || 2 * there < seated) continue;
    return fmt::format(
        "losing zone {} would stop the job, since etcd has no majority without it; move {} to "
        "another zone",
        members_[i].node.zone(), members_[i].node.name());
  }
  return "";
}

void SeatPlanner::Retire(size_t leaver, std::optional<size_t> successor) {
  pb::Succession change;
  change.set_leaver(members_[leaver].node.name());
  if (successor) change.set_successor(members_[*successor].node.name());
  event_log_.Note("move",
                  successor ? fmt::format("etcd: {} is to replace {}, since that member stays away",
                                          change.successor(), change.leaver())
                            : fmt::format("etcd: the spare {} is retired", change.leaver()));
  keeper_.Add(std::move(change));
}

}  // namespace paceline
