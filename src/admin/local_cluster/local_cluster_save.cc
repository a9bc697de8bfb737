// The part of LocalCluster that has servers without a log save what they hold.
#include <fmt/format.h>

#include <map>

#include "admin/local_cluster/local_cluster.h"
#include "admin/process/poll.h"
#include "runtime/config/save_report.h"

namespace paceline {

// Returns the shards that were saved.
std::set<uint32_t> LocalCluster::SaveServers(const std::vector<std::string>& names,
                                             Duration timeout) const {
  const auto report_of = [&](const std::string& name) {
    const std::optional<pid_t> pid = Pid(name);
    return pid ? ReadSaveReport(*pid) : std::nullopt;
  };
  std::map<std::string, uint64_t> begun_before;
  for (const std::string& name : names) {
    const std::optional<SaveReport> report = report_of(name);
    if (!report) continue;
    begun_before[name] = report->begun;
    Signal(name, kSaveSignal);
    Signal(name, SIGCONT);
  }

  const Time deadline = Time::clock::now() + timeout;
  std::set<uint32_t> shards;
  std::vector<std::string> failures;
  for (const auto& entry : begun_before) {
    std::optional<SaveReport> report;
    const auto has_ended = [&] {
      report = report_of(entry.first);
      return !report || report->ended > entry.second;
    };
    std::string failure = "it took too long";
    if (PollUntil(has_ended, deadline - Time::clock::now())) {
      failure = report ? report->failure : "its process ended";
    }
    if (report && failure.empty()) {
      shards.insert(report->shard);
    } else {
      failures.push_back(fmt::format("{} could not save what it holds: {}", entry.first, failure));
    }
  }
  if (failures.empty()) return shards;
  if (failures.size() == 1) throw Error(failures[0]);
  throw Error(fmt::format("{} (and {} more could not)", failures[0], failures.size() - 1));
}

// Returns what could not be saved because no replica holds it.
std::string LocalCluster::SaveEveryShard(Duration timeout) const {
  const std::set<uint32_t> saved = SaveServers(Running(NodeKind::kServer), timeout);
  if (!exists(UnsavedMark())) return "";
  for (uint32_t shard = 0; shard < job_.ShardCount(); ++shard) {
    if (!saved.contains(shard)) return fmt::format("no replica of shard {} was running", shard);
  }
  return "";
}

void LocalCluster::Save(std::string_view name, Duration timeout) const {
  SaveServers({std::string(name)}, timeout);
}

}  // namespace paceline
