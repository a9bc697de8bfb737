#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>
#include <set>
#include <string>

#include "core/protocol/coordinator/coordinator_host.h"
#include "runtime/etcd/client.h"

namespace paceline {

// Reads and swaps a job's commit record in etcd, one request at a time, on a thread of its own.
//
// The record changes with every round, and its slot map only when a replica moves. So the slot map
// has a key of its own, written in the same transaction, and the record's key holds its hash.
class EtcdRecord {
 public:
  using Done = std::function<void(RecordAnswer)>;

  // The bundled etcd gets a new id whenever it may have forgotten anything, and counts as silent
  // until the record has been carried over into it.
  enum class Etcd : uint8_t { kOperators, kBundled };

  EtcdRecord(const EtcdOptions& etcd, const std::string& job_id, Etcd kind = Etcd::kOperators);

  // `done` is called on the record's thread.
  void Read(Done done);
  void Swap(std::string expected, std::string desired, Done done);
  // Later requests go to the member at this endpoint, until it fails one.
  void UseMember(size_t index);
  // As EtcdClient's.
  void PassOver(std::vector<bool> gone);
  // Returns once no `done` runs. Requests that have not begun are dropped.
  void Stop();

  // Whether the last request was answered.
  bool reachable() const { return reachable_; }
  size_t member_in_use() const { return member_in_use_; }
  // Two answers with the same life come from an etcd that has forgotten nothing between them. 0 if
  // that is not known.
  uint64_t life() const { return life_; }

 private:
  void Ask(std::function<std::string()> request, Done done);
  std::string Store(const std::string& expected, const std::string& desired);
  std::string WithSlotMap(std::string stored);

  EtcdClient etcd_;
  const Etcd kind_;
  const std::string key_;
  const std::string slot_map_key_;
  std::string slot_map_;  // As last read or written.
  std::atomic<bool> reachable_ = true;
  std::atomic<size_t> member_in_use_ = 0;
  std::atomic<uint64_t> life_ = 0;
  Time failed_;                            // When the first request without an answer began.
  std::set<std::string> logged_failures_;  // Since the last answer.
  asio::thread_pool thread_{1};
};

}  // namespace paceline
