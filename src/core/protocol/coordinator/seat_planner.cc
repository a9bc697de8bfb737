#include "core/protocol/coordinator/seat_planner.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "core/base/host_name.h"
#include "core/protocol/coordinator/lost_machines.h"
#include "core/protocol/coordinator/release_watch.h"

namespace paceline {
namespace {

// A member that restarts, or a spare that has just been seated, may need several tries.
constexpr Duration kPatienceWithLiveHost = 60s;

}  // namespace

void SeatPlanner::Review(Duration patience) {
  if (keeper_.successions().size() != keeper_.record().successions_size()) return;
  const EtcdSeats seats = SeatsOf(members_, keeper_.successions());
  if (seats.empty()) return;
  ReviewSeats(seats, patience);
  for (size_t i = 0; i < seats.size(); ++i) {
    if (seats[i] == EtcdSeat::kSpare && IsGoneForGood(members_[i].node, patience))
      Retire(i, std::nullopt);
  }
  UpdateReleases();
}

// One seat changes at a time, and only while all the others vote. So any majority of the members
// before it has a member in common with any majority of those after it.
void SeatPlanner::ReviewSeats(const EtcdSeats& seats, Duration patience) {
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

// It goes with its machine's servers. If a reshard has left it none, it is judged as they would be.
bool SeatPlanner::IsGoneForGood(const pb::Node& spare, Duration patience) const {
  if (!exposure_.HasLostHostOf(spare)) return false;
  const Releases& releases = keeper_.releases();
  if (const auto servers = ServersBeside(spare, config_); !servers.empty())
    return std::ranges::all_of(servers, [&](auto& name) { return IsRetired(name, releases); });
  return config_.layout != 0 && exposure_.AbsenceOfHostOf(spare) >= patience &&
         std::ranges::count(releases, spare.name(), &pb::Release::name) == 0;
}

// No recovery waits for a silent machine that was drained or given up, so no founding should.
void SeatPlanner::ReviewRelease(const pb::Node& spare, Releases& releases) {
  const bool is_lost = exposure_.HasLostHostOf(spare);
  if (std::ranges::count(releases, spare.name(), &pb::Release::name) == 0) {
    if (!is_lost) return;
    const auto is_away = [&](const std::string& server) {
      const auto release = std::ranges::find(releases, server, &pb::Release::name);
      return release != releases.end() && release->away();
    };
    const std::vector<std::string> servers = ServersBeside(spare, config_);
    if (servers.empty() || !std::ranges::all_of(servers, is_away)) return;
  }
  pb::Release& release = EntryOf(spare.name(), releases);
  const bool away = is_lost || (release.away() && !exposure_.HearsHostOf(spare));
  if (away == release.away()) return;
  release.set_away(away);
  event_log_.Note("recovery", spare.name() + (away ? " has left, and etcd will not wait for it"
                                                   : " is back, and etcd will wait for it"));
}

void SeatPlanner::UpdateReleases() {
  Releases releases = keeper_.releases();
  const EtcdSeats seats = SeatsOf(members_, keeper_.successions());
  for (size_t i = 0; i < seats.size(); ++i) {
    const pb::Node& member = members_[i].node;
    // A record from old disks may not know that it has left, and the job has gone on from that.
    const bool is_void = seats[i] == EtcdSeat::kSeated ||
                         (seats[i] == EtcdSeat::kSpare && IsRetired(member.name(), releases));
    const auto entry = std::ranges::find(releases, member.name(), &pb::Release::name);
    if (is_void && entry != releases.end()) releases.erase(entry);
    if (seats[i] == EtcdSeat::kSpare) ReviewRelease(member, releases);
  }
  for (const pb::Succession& change : keeper_.successions()) {
    pb::Release& release = EntryOf(change.leaver(), releases);
    release.set_away(true);
    release.set_retired(true);
  }
  keeper_.Release(std::move(releases));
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
