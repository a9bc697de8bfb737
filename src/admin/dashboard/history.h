#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/operator.h"

namespace paceline {

// The job's last quarter of an hour, a sample a second. It asks whichever coordinator is active, so
// a standby has the same record, and still has it after a failover.
class StatusHistory {
 public:
  explicit StatusHistory(const std::string& job);

  // {"samples": [...], "events": [...]}, both oldest first.
  nlohmann::json Json() const;

 private:
  void Follow(const std::stop_token& stop);

  Operator connection_;
  mutable std::mutex mutex_;
  std::deque<nlohmann::json> samples_;
  google::protobuf::RepeatedPtrField<pb::Event> events_;
  std::jthread thread_;
};

}  // namespace paceline
