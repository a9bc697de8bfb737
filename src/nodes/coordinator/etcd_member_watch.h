#pragma once

#include <mutex>
#include <optional>
#include <thread>

#include "core/protocol/coordinator/coordinator_host.h"
#include "runtime/config/job.h"
#include "runtime/net/address.h"
#include "runtime/net/resolver.h"

namespace paceline {

// Times one member of the bundled etcd, on a thread of its own, for as long as it is asked about.
class EtcdMemberWatch {
 public:
  EtcdMemberWatch(const Job& job, const EtcdMemberSpec& member);

  const std::string& name() const { return node_.name(); }
  // None while the member does not answer.
  std::optional<EtcdMemberReport> Report();
  // If this member leads, it is asked to give way to the other.
  void GiveWayTo(EtcdMemberWatch& other);

 private:
  void Run(const std::stop_token& stop);
  void TimeAnswer();
  void TimeRelay(Duration round_trip);
  void FindRelay();
  void ReadSyncs();

  const pb::Node node_;
  EtcdClient etcd_;
  const Address relay_;
  Time relay_due_;
  Time relay_was_slow_;
  Time syncs_read_;
  Duration gap_between_sync_reads_{};

  std::mutex mutex_;
  std::optional<Time> asked_about_;
  EtcdHealth health_;
  Duration answering_{};
  std::optional<EtcdSyncs> syncs_;
  bool log_grows_ = false;
  uint64_t successor_ = 0;
  std::optional<asio::ip::address> relay_ip_;

  Resolver resolver_;
  std::jthread thread_;
};

}  // namespace paceline
