#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "admin/host/standing_exchange.h"
#include "admin/process/process.h"
#include "admin/process/restart_pace.h"

namespace paceline {

// Keeps one etcd member running, from a thread of its own, and gives it a new identity if its data
// is lost or unusable. It stops the member when it goes.
class EtcdKeeper {
 public:
  EtcdKeeper(const Job& job, const EtcdMemberSpec& member);

  // For the other members' addresses.
  void Update(const Job& job);

 private:
  void Keep(const std::stop_token& stop);
  void Tend(const Job& job);
  void Act(const Job& job);
  void Join(const Job& job, uint64_t founding);
  void Start(const Job& job, const std::vector<std::string>& flags);
  void Discard();
  void Record(const EtcdStanding& standing);
  EtcdStanding StandingOnDisk() const;
  EtcdStanding standing();
  void Say(const std::string& text);

  const EtcdMemberSpec member_;
  std::mutex mutex_;
  Job job_;
  EtcdStanding standing_;

  std::optional<Process> process_;
  RestartPace pace_;
  int failed_starts_ = 0;  // From its data, since it last had a leader.
  std::string last_said_;
  std::optional<StandingServer> server_;
  std::jthread thread_;
};

}  // namespace paceline
