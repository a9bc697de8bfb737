// How one member of the bundled etcd is started, in a local cluster or on a host.
#pragma once

#include <string>
#include <vector>

#include "admin/process/process.h"
#include "runtime/config/job.h"

namespace paceline {

bool HasEtcdData(const NodeSpec& member);
void RemoveEtcdData(const NodeSpec& member);

// A member with data needs no `flags`. One without takes them from a function below.
Launch EtcdLaunch(const Job& job, const EtcdMemberSpec& member,
                  const std::vector<std::string>& flags);
// Members that are given the same `token` form a new cluster.
std::vector<std::string> FoundingFlags(const Job& job, const std::string& token);
// Gives the member a new identity in a running cluster, and removes members that the job lacks.
// Throws Unavailable without a majority.
std::vector<std::string> AddAfresh(const Job& job, const EtcdMemberSpec& member, EtcdClient& etcd);

}  // namespace paceline
