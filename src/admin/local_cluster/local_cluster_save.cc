// The part of LocalCluster that has servers without a log save what they hold.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/local_cluster/local_cluster.h"
#include "admin/process/poll.h"
#include "runtime/etcd/record_keys.h"

namespace paceline {
namespace {

// None if etcd cannot tell, or has forgotten it.
std::optional<pb::CommitRecord> ReadRecord(const Job& job) {
  EtcdClient etcd({job.etcd.endpoints, job.etcd.tls, 2s});
  for (size_t member = 0; member < job.etcd.endpoints.size(); ++member) {
    try {
      pb::CommitRecord record;
      if (!record.ParseFromString(etcd.Read(RecordKeyOf(job.credentials.job_id))) ||
          record.version() == 0)
        break;
      return record;
    } catch (const Unavailable&) {
      // The next member may answer.
    }
  }
  return std::nullopt;
}

// A replica that was restarted, paused or cut off saves too, but may lack the last rounds.
bool HoldLastRound(const std::vector<SavedState>& replicas, int64_t voters,
                   const std::optional<pb::CommitRecord>& record) {
  if (!record) return 2 * std::ranges::count(replicas, true, &SavedState::caught_up) > voters;
  return std::ranges::any_of(replicas, [&](const SavedState& state) {
    return state.applied_version >= record->version() || state.logged_round >= record->round();
  });
}

}  // namespace

// Returns the reports of those that had something to save.
std::vector<SaveReport> LocalCluster::SaveServers(const std::vector<std::string>& names,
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
    if (const std::optional<Process> server = Find(name)) {
      server->Signal(kSaveSignal);
      server->Signal(SIGCONT);
    }
  }

  const Time deadline = Time::clock::now() + timeout;
  std::vector<SaveReport> reports;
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
      reports.push_back(*report);
    } else {
      failures.push_back(fmt::format("{} could not save what it holds: {}", entry.first, failure));
    }
  }
  if (failures.empty()) return reports;
  if (failures.size() == 1) throw Error(failures[0]);
  throw Error(fmt::format("{} (and {} more could not)", failures[0], failures.size() - 1));
}

// Returns what could not be saved because no replica holds it.
std::string LocalCluster::SaveEveryShard(Duration timeout) const {
  std::map<uint32_t, std::vector<SavedState>> saved;
  for (const SaveReport& report : SaveServers(Running(NodeKind::kServer), timeout)) {
    saved[report.shard].push_back(report.state);
  }
  if (!exists(UnsavedMark())) return "";
  const auto shards = job_.ShardNodes();
  for (uint32_t shard = 0; shard < shards.size(); ++shard) {
    if (!saved.contains(shard)) return fmt::format("no replica of shard {} was running", shard);
  }
  const std::optional<pb::CommitRecord> record = ReadRecord(job_);
  for (const auto& [shard, replicas] : saved) {
    if (HoldLastRound(replicas, std::ssize(shards.at(shard)), record)) continue;
    return record ? fmt::format("no running replica of shard {} held the last version, {}", shard,
                                record->version())
                  : fmt::format("neither etcd nor a majority of shard {} knew the last version",
                                shard);
  }
  return "";
}

void LocalCluster::Save(std::string_view name, Duration timeout) const {
  SaveServers({std::string(name)}, timeout);
}

}  // namespace paceline
