#include "core/protocol/hosts/etcd_seats.h"

#include <algorithm>

namespace paceline {

EtcdSeats SeatsOf(std::span<const EtcdCandidate> members, const Successions& successions) {
  const auto has_left = [&](const std::string& name) {
    return std::ranges::count(successions, name, &pb::Succession::leaver) > 0;
  };
  EtcdSeats seats;
  for (const EtcdCandidate& member : members) {
    const EtcdSeat first = member.spare ? EtcdSeat::kSpare : EtcdSeat::kSeated;
    seats.push_back(has_left(member.node.name()) ? EtcdSeat::kRetired : first);
  }
  for (const pb::Succession& change : successions) {
    if (change.successor().empty() || has_left(change.successor())) continue;
    const auto successor = std::ranges::find(
        members, change.successor(), [](const EtcdCandidate& one) { return one.node.name(); });
    if (successor == members.end()) return {};
    seats[successor - members.begin()] = EtcdSeat::kSeated;
  }
  return seats;
}

EtcdSeats SeatsOf(std::span<const EtcdCandidate> members, const RecordFloor& floor) {
  return SeatsOf(members, RecordOf(floor).successions());
}

}  // namespace paceline
