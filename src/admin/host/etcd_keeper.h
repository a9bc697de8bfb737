#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "admin/host/relay_process.h"
#include "admin/local_cluster/etcd_folder.h"
#include "admin/process/process.h"
#include "admin/process/restart_pace.h"
#include "admin/standing/standing_exchange.h"
#include "core/protocol/hosts/etcd_warden.h"

namespace paceline {

// Keeps one etcd member running as its EtcdWarden decides, from a thread of its own. It stops the
// member when it goes.
class EtcdKeeper {
 public:
  EtcdKeeper(const Job& job, EtcdMemberSpec member);

  // The others' entries count at once, and this member's when it next starts.
  void Update(const Job& job);
  // Whether any etcd that runs knows of the record on its disk, or that cannot be read. Until then
  // this host's servers may not answer, or the job could go on from them although they are behind.
  bool HasSpoken() const;

 private:
  void Keep(const std::stop_token& stop);
  void Tend(const Job& job);
  void WatchProcess(const Job& job);
  void FollowOwnEntry(const Job& job);
  void MoveRecord(const Job& job, const EtcdMemberSpec& to);
  void Join(const Job& job, const EtcdDecision& decision);
  void TakeVote(const Job& job, uint64_t learner);
  void StandAside(const Job& job);
  void Found(const Job& job, const EtcdDecision& decision);
  void Start(const Job& job, const EtcdDecision& decision, const std::vector<std::string>& flags);
  void Kill();
  std::string WhyItWaits(const Job& job, EtcdWarden::Survey survey) const;
  void Publish();
  std::optional<EtcdStanding> Published();
  void Say(const std::string& text);

  const Time began_ = Time::clock::now();
  std::mutex mutex_;
  Job job_;
  EtcdStanding published_;
  Time published_at_;
  std::atomic<bool> ordered_to_go_on_ = false;
  std::atomic<bool> has_spoken_ = false;
  std::atomic<bool> cannot_read_ = false;

  EtcdMemberSpec member_;  // The entry with which its process was started.
  EtcdFolder folder_;
  EtcdWarden warden_;
  std::optional<Process> process_;
  std::optional<RelayProcess> relay_;  // Of that process, as is the next.
  std::optional<EtcdClient> client_;
  bool carried_over_ = false;  // Into the cluster of that process.
  bool has_hurried_ = false;   // A join, since the member was last led.
  bool has_warned_ = false;
  bool stands_aside_ = false;
  std::vector<size_t> unheard_;
  RestartPace pace_;
  std::string last_said_;
  std::optional<StandingServer> server_;
  std::jthread thread_;
};

}  // namespace paceline
