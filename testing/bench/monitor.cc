#include "testing/bench/monitor.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <set>

#include "client/operator.h"
#include "core/base/time.h"
#include "testing/check/history.h"

namespace paceline::bench {
namespace {

constexpr Duration kPeriod = 250ms;
constexpr int kPeriodsPerStatus = 4;
constexpr Duration kFirstAndLastStatusTimeout = 10s;

// The number after `label` in a file of /proc.
uint64_t Figure(pid_t pid, std::string_view file, std::string_view label) {
  std::ifstream words(fmt::format("/proc/{}/{}", pid, file));
  uint64_t figure = 0;
  for (std::string word; words >> word;) {
    if (word == label && words >> figure) break;
  }
  return figure;
}

std::vector<pb::Event> FetchEvents(Operator& job, Duration timeout) {
  try {
    return job.FetchEvents(timeout);
  } catch (const Unavailable&) {
    return {};  // The ledger keeps them until a coordinator answers again.
  }
}

}  // namespace

Usage UsageOf(pid_t pid) {
  clockid_t clock = 0;
  timespec cpu = {};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &cpu) != 0) return {};
  return {.cpu_seconds = ToSeconds(std::chrono::seconds(cpu.tv_sec) + Duration(cpu.tv_nsec)),
          .disk_bytes = Figure(pid, "io", "write_bytes:"),
          .memory_bytes = Figure(pid, "status", "VmRSS:") * 1024,
          .peak_memory_bytes = Figure(pid, "status", "VmHWM:") * 1024};
}

Monitor::Monitor(const std::string& job, Census census, const Hosts* hosts)
    : census_(std::move(census)),
      hosts_(hosts),
      thread_([this, job](const std::stop_token& stop) { Watch(job, stop); }) {}

void Monitor::Watch(const std::string& job, const std::stop_token& stop) {
  Operator connection(job);
  std::set<std::string> seen;
  for (const pb::Event& event : FetchEvents(connection, kFirstAndLastStatusTimeout)) {
    seen.insert(event.SerializeAsString());
  }
  const auto collect_events = [&](Duration timeout) {
    for (const pb::Event& event : FetchEvents(connection, timeout)) {
      if (seen.insert(event.SerializeAsString()).second) events_.push_back(event);
    }
  };
  for (int period = 1; !stop.stop_requested(); ++period) {
    SampleProcesses();
    if (period % kPeriodsPerStatus == 0) collect_events(kPeriod);
    std::this_thread::sleep_for(kPeriod);
  }
  SampleProcesses();
  collect_events(kFirstAndLastStatusTimeout);
}

void Monitor::SampleProcesses() {
  for (const auto& [group, pid] : census_()) {
    const Usage usage = UsageOf(pid);
    if (usage.peak_memory_bytes > 0) last_seen_[{group, pid}] = usage;
  }
  Sample& sample = samples_.emplace_back(Sample{history::Now()});
  if (hosts_ != nullptr) sample.traffic = hosts_->Count();
  for (const auto& [process, usage] : last_seen_) {
    Usage& total = sample.groups[process.first];
    sample.cpu_seconds[process.second] = usage.cpu_seconds;
    total.cpu_seconds += usage.cpu_seconds;
    total.disk_bytes += usage.disk_bytes;
    total.peak_memory_bytes = std::max(total.peak_memory_bytes, usage.peak_memory_bytes);
  }
}

std::pair<const Monitor::Sample*, const Monitor::Sample*> Monitor::SamplesAround(double from,
                                                                                 double to) const {
  auto first = std::ranges::lower_bound(samples_, from, {}, &Sample::at);
  auto last = std::prev(std::ranges::upper_bound(samples_, to, {}, &Sample::at));
  if (first >= last) {
    first = samples_.begin();
    last = std::prev(samples_.end());
  }
  return {&*first, &*last};
}

std::map<std::string, Traffic> Monitor::RatesBetween(double from, double to) const {
  const auto [first, last] = SamplesAround(from, to);
  const auto rate = [seconds = last->at - first->at](uint64_t bytes) {
    return static_cast<uint64_t>(static_cast<double>(bytes) / seconds);
  };
  std::map<std::string, Traffic> rates;
  for (const auto& [host, after] : last->traffic) {
    const Traffic& before = first->traffic.at(host);
    rates[host] = {rate(after.sent - before.sent), rate(after.received - before.received)};
  }
  return rates;
}

std::map<std::string, Monitor::GroupUsage> Monitor::UsageBetween(double from, double to) const {
  const auto [first, last] = SamplesAround(from, to);
  const double seconds = last->at - first->at;
  std::map<std::string, GroupUsage> groups;
  for (const auto& [group, after] : last->groups) {
    const Usage before = first->groups.contains(group) ? first->groups.at(group) : Usage();
    groups[group] = {(after.cpu_seconds - before.cpu_seconds) / seconds, 0,
                     static_cast<double>(after.disk_bytes - before.disk_bytes) / seconds,
                     samples_.back().groups.at(group).peak_memory_bytes};
  }
  for (const auto& [process, usage] : last_seen_) {
    const auto& [group, pid] = process;
    if (!last->cpu_seconds.contains(pid)) continue;
    const double before = first->cpu_seconds.contains(pid) ? first->cpu_seconds.at(pid) : 0;
    double& busiest = groups[group].busiest_cores;
    busiest = std::max(busiest, (last->cpu_seconds.at(pid) - before) / seconds);
  }
  return groups;
}

}  // namespace paceline::bench
