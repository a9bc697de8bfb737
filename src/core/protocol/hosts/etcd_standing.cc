#include "core/protocol/hosts/etcd_standing.h"

#include <algorithm>

namespace paceline {

RecordFloor HighestFloorIn(EtcdSurvey survey) {
  std::vector<RecordFloor> floors;
  for (const std::optional<EtcdStanding>& standing : survey) {
    if (standing) floors.push_back(standing->floor);
  }
  return HighestFloor(floors);
}

EtcdSeats SeatsIn(EtcdSurvey survey, std::span<const EtcdCandidate> members) {
  const bool any_is_led =
      std::ranges::any_of(survey, [](const auto& standing) { return standing && standing->led; });
  std::vector<RecordFloor> floors;
  for (const std::optional<EtcdStanding>& standing : survey) {
    if (standing && standing->led == any_is_led) floors.push_back(standing->floor);
  }
  return SeatsOf(members, HighestFloor(floors));
}

}  // namespace paceline
