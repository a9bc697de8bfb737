#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "admin/process/process.h"
#include "admin/process/restart_pace.h"
#include "admin/standing/standing_exchange.h"
#include "core/protocol/hosts/etcd_warden.h"
#include "core/protocol/hosts/link_watch.h"

namespace paceline {

// Keeps one etcd member running as its EtcdWarden decides, from a thread of its own. It stops the
// member when it goes.
class EtcdKeeper {
 public:
  EtcdKeeper(const Job& job, EtcdMemberSpec member);

  // For the other members' addresses.
  void Update(const Job& job);

 private:
  void Keep(const std::stop_token& stop);
  void Tend(const Job& job);
  void WatchProcess(const Job& job, EtcdWarden& warden);
  void Act(const Job& job, EtcdWarden& warden, EtcdWarden::Survey survey);
  std::vector<std::string> Join(const Job& job);
  void Start(const Job& job, const std::vector<std::string>& flags);
  void Kill();
  void Record(const EtcdStanding& standing) const;
  EtcdStanding StandingOnDisk() const;
  void Publish(const EtcdStanding& standing);
  void Say(const std::string& text);

  const EtcdMemberSpec member_;
  std::mutex mutex_;
  Job job_;
  EtcdStanding published_;
  std::atomic<uint64_t> ordered_founding_ = 0;

  std::optional<EtcdWarden> warden_;
  std::optional<Process> process_;
  uint64_t run_ = 0;
  bool leads_ = false;
  LinkWatch links_;
  RestartPace pace_;
  std::string last_said_;
  std::optional<StandingServer> server_;
  std::jthread thread_;
};

}  // namespace paceline
