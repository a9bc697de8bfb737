#pragma once

#include <span>
#include <string>
#include <vector>

#include "admin/local_cluster/local_cluster.h"
#include "core/protocol/hosts/record_floor.h"

namespace paceline {

// Starts members of a local cluster's etcd, by the rule in core/protocol/hosts/etcd_warden.h. Here
// every member's folder is at hand, so there is nobody to wait for. The job's folder must be
// locked.
class LocalCluster::EtcdStarter {
 public:
  using Members = std::vector<const EtcdMemberSpec*>;

  explicit EtcdStarter(LocalCluster& cluster) : cluster_(cluster), job_(cluster.job_) {}

  // Starts those that are not running, and returns them.
  Members Start(std::span<const EtcdMemberSpec> wanted);
  // Waits for a new cluster's leader, and gives it the record, if a majority runs.
  void Finish();

 private:
  // False if the others have no majority.
  bool Join(const EtcdMemberSpec& member);
  void Found(Members founders);
  void Run(const EtcdMemberSpec& member, const std::vector<std::string>& flags);
  // But for those of an earlier founding.
  Members Running() const;
  bool IsMajority(const Members& members) const;
  EtcdOptions OptionsFor(const Members& members) const;
  RecordFloor FoundersFloor() const;

  LocalCluster& cluster_;
  const Job& job_;
};

}  // namespace paceline
