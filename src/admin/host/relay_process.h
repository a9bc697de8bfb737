#pragma once

#include <set>
#include <string>
#include <vector>

#include "admin/local_cluster/etcd_member.h"
#include "runtime/net/socket.h"

namespace paceline {

// Runs the EtcdRelay of one member, and ends it when it goes. The relay has a process of its own,
// so that no commit waits for a supervisor that is paused.
class RelayProcess {
 public:
  // Returns once the relay listens, and throws Error if it cannot. See StartWatch.
  RelayProcess(const Job& job, EtcdMemberSpec member, Duration start_patience);
  ~RelayProcess() { process_.Kill(); }
  RelayProcess(const RelayProcess&) = delete;
  RelayProcess& operator=(const RelayProcess&) = delete;

  // Starts it again at the same addresses, if it has ended. The member runs on, and dials again.
  void Revive(const Job& job);
  // As EtcdLaunch, for the member that is to use this relay.
  Launch LaunchBehind(const Job& job, const std::vector<std::string>& flags) const;

 private:
  struct Ports {
    Endpoint proxy;
    Endpoint member;
  };

  static Ports FreePorts();
  Process Spawn(const Job& job, Duration start_patience = 0s);

  const EtcdMemberSpec member_;
  const std::string for_peers_;
  const Ports ports_ = FreePorts();
  std::set<std::string> peers_;
  Process process_;
};

}  // namespace paceline
