// Planned changes to a running job. None of them costs a majority.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "admin/status/report.h"

namespace paceline {

using Narrate = std::function<void(const std::string&)>;

// Null if it holds no slot.
const pb::Status::Replica* FindAssigned(const pb::Status& status, const std::string& name);

// The nodes that have one of these names, hosts or zones. Throws InvalidArgument if one has none.
std::set<std::string> SelectNodes(const Report& report, const std::vector<std::string>& places);
// Likewise, but a zone stops whole hosts, whichever zone their other entries name. Only the zones
// of a job on one host are mere labels.
std::set<std::string> NodesThatStopWith(const Report& report, std::vector<std::string> places);

// What the job would be left without if these nodes stopped now; empty if it would go on.
std::string CostOfStopping(const Report& report, const std::set<std::string>& nodes);

// Returns once spares hold all of the slots that the request names.
void Vacate(Operator& connection, const pb::MoveRequest& request, Duration timeout,
            const Narrate& narrate);

}  // namespace paceline
