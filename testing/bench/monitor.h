#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"
#include "testing/bench/hosts.h"

namespace paceline::bench {

// What one process has used so far. All zero if it has ended.
struct Usage {
  double cpu_seconds = 0;
  uint64_t disk_bytes = 0;
  uint64_t memory_bytes = 0;
  uint64_t peak_memory_bytes = 0;
};

Usage UsageOf(pid_t pid);

// Samples, in the background, what the processes use and what the job reports.
class Monitor {
 public:
  // Lists processes by group, such as "replicas". It is called on the monitor's thread.
  using Census = std::function<std::multimap<std::string, pid_t>()>;

  struct GroupUsage {
    double cores = 0;
    double busiest_cores = 0;  // Of one process.
    double disk_bytes_per_second = 0;
    uint64_t peak_memory_bytes = 0;  // Of its largest process, at any time.
  };

  Monitor(const std::string& job, Census census, const Hosts* hosts);

  // Takes a last sample. The accessors may be called only after it.
  void Stop() { thread_ = {}; }
  std::map<std::string, GroupUsage> UsageBetween(double from, double to) const;
  // Each host's bytes a second. Empty without hosts.
  std::map<std::string, Traffic> RatesBetween(double from, double to) const;
  // Those since the monitor started, in order.
  const std::vector<pb::Event>& events() const { return events_; }

 private:
  struct Sample {
    double at;
    std::map<std::string, Usage> groups;  // Sums, but for the peak, with ended processes too.
    absl::flat_hash_map<pid_t, double> cpu_seconds;
    std::map<std::string, Traffic> traffic;
  };

  void Watch(const std::string& job, const std::stop_token& stop);
  void SampleProcesses();
  std::pair<const Sample*, const Sample*> SamplesAround(double from, double to) const;

  Census census_;
  const Hosts* hosts_;
  std::map<std::pair<std::string, pid_t>, Usage> last_seen_;
  std::vector<Sample> samples_;
  std::vector<pb::Event> events_;
  std::jthread thread_;
};

}  // namespace paceline::bench
