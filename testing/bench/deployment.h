#pragma once

#include <filesystem>
#include <list>
#include <map>
#include <string>

#include "testing/bench/hosts.h"

namespace paceline::bench {

// A job as an operator sets it up on machines: with spare machines and TLS, and with a `paceline
// host` on each. Nobody tends it afterwards. Its processes end with this object.
class Deployment {
 public:
  // Returns once the job is founded. Each machine's log goes to `logs`.
  Deployment(const Hosts& hosts, const ClusterShape& shape, const std::filesystem::path& folder,
             const std::filesystem::path& logs);
  ~Deployment();
  Deployment(const Deployment&) = delete;
  Deployment& operator=(const Deployment&) = delete;

  const std::string& job() const { return job_; }
  // Unplugs one of the first machines, and ends its processes. It takes the one with the active
  // coordinator or else etcd's leader, if one of them has either.
  void LoseMachine();
  // A loss has no repair, so each lasts until the next or until `end`.
  std::list<Injected> Losses(double end) const;

 private:
  std::string ChooseVictim() const;

  const Hosts& hosts_;
  const std::string job_;
  std::vector<std::string> first_machines_;  // That are left.
  std::map<std::string, Process> supervisors_;
  std::list<Injected> losses_;
};

}  // namespace paceline::bench
