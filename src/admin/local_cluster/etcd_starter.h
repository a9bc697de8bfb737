#pragma once

#include <string>
#include <vector>

#include "admin/local_cluster/local_cluster.h"

namespace paceline {

// Starts a member of a local cluster's etcd. One that has lost its data has also lost its votes, so
// it may never come back under its old identity.
class LocalCluster::EtcdStarter {
 public:
  explicit EtcdStarter(LocalCluster& cluster) : cluster_(cluster), job_(cluster.job_) {}

  void Start(const EtcdMemberSpec& member);

 private:
  std::vector<const EtcdMemberSpec*> Survivors() const;
  void StartOver(const std::vector<const EtcdMemberSpec*>& survivors);
  void Found(const EtcdMemberSpec& member);
  void Rejoin(const EtcdMemberSpec& member, const std::vector<const EtcdMemberSpec*>& survivors);
  void Run(const EtcdMemberSpec& member, const std::vector<std::string>& flags);

  LocalCluster& cluster_;
  const Job& job_;
};

}  // namespace paceline
