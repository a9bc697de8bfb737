// How one member of the bundled etcd is started, in a local cluster or on a host.
#pragma once

#include <string>
#include <vector>

#include "admin/process/process.h"
#include "core/protocol/hosts/record_floor.h"
#include "runtime/config/job.h"

namespace paceline {

// Forgets what the folder holds, unread. Only for a copy that becomes another job.
void RemoveEtcdData(const NodeSpec& member);

// The member's folder must have been cleared. It takes its `flags` from a function below.
Launch EtcdLaunch(const Job& job, const EtcdMemberSpec& member,
                  const std::vector<std::string>& flags);
// Members that are given the same `founding` form a new cluster. None may be given one twice.
std::vector<std::string> FoundingFlags(const Job& job, uint64_t founding);
// Gives the member a new identity in a running cluster, and removes members that the job lacks.
// A spare that has no vote yet comes in as a learner. Throws Unavailable without a majority.
std::vector<std::string> AddAfresh(const Job& job, const EtcdMemberSpec& member, EtcdClient& etcd);

// Both return the commit record that etcd then holds, and throw Unavailable without a majority.
RecordFloor ReadRecord(const Job& job, EtcdClient& etcd);
// Gives a new cluster its record, or raises that record if the job has yet to go on from it.
RecordFloor CarryOver(const Job& job, const RecordFloor& floor, EtcdClient& etcd);

}  // namespace paceline
