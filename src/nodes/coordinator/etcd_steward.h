#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <string>
#include <vector>

#include "runtime/config/job.h"

namespace paceline {

// Every commit waits for etcd's leader, so this moves it off machines that are slow. It has a
// thread of its own, since it must talk to such a machine. An operator's etcd is left alone.
class EtcdSteward {
 public:
  explicit EtcdSteward(const Job& job);
  ~EtcdSteward() { thread_.stop(); }

  // Returns at once. Call it again for as long as they are slow.
  void Avoid(std::vector<std::string> machines);

 private:
  void MoveLeaderOff(const std::vector<std::string>& machines) const;

  const Job& job_;
  std::atomic<bool> busy_ = false;
  asio::thread_pool thread_{1};
};

}  // namespace paceline
