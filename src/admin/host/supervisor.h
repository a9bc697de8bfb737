#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "admin/host/etcd_keeper.h"
#include "core/base/file_watch.h"
#include "runtime/config/certificate_expiry.h"

namespace paceline {

// The hosts of the job file that `name` means, or if it is empty those that are this machine.
// Throws InvalidArgument if there is none.
std::set<std::string> OwnHosts(const Job& job, const std::string& name);

// Runs the nodes that the job file puts on some hosts, and follows changes to that file. The nodes
// write to this process's output, and end with it.
class Supervisor {
 public:
  Supervisor(const std::string& job, const std::string& host_name);

  // Starts what is not running. Call it a few times a second.
  void Tend();
  // False if a node ended badly, as a server does that cannot save.
  bool Stop();

 private:
  struct Child {
    NodeKind kind = NodeKind::kServer;
    std::optional<Process> process;
    RestartPace pace;
  };

  void FollowJobFile();
  void StopCoordinators();
  void Revive(const std::string& name, Child& child);

  Job job_;
  const std::set<std::string> hosts_;
  FileWatch job_file_;
  std::string job_file_error_;  // While it cannot be followed.
  CertificateWatch certificates_;
  Time next_certificate_warning_;
  std::shared_ptr<void> claim_;
  std::map<std::string, Child> children_;
  std::map<std::string, EtcdKeeper> etcd_;
};

}  // namespace paceline
