#include "admin/local_cluster/saving.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/process/poll.h"
#include "runtime/etcd/client.h"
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
      if (record.slot_map_hash() == 0) return record;
      const std::string slot_map = etcd.Read(SlotMapKeyOf(job.credentials.job_id));
      if (AddSlotMap(slot_map, record)) return record;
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

std::filesystem::path UnsavedMark(const Job& job) {
  return job.file.parent_path() / "run" / "_unsaved";
}

Saves SaveServers(std::map<std::string, Process> servers, Duration timeout) {
  const auto report_of = [&](const std::string& name) {
    Process& server = servers.at(name);
    return server.Running() ? ReadSaveReport(server.pid()) : std::nullopt;
  };
  std::map<std::string, uint64_t> begun_before;
  for (const auto& [name, server] : servers) {
    const std::optional<SaveReport> report = report_of(name);
    if (!report) continue;
    begun_before[name] = report->begun;
    server.Signal(kSaveSignal);
    server.Signal(SIGCONT);
  }

  const Time deadline = Time::clock::now() + timeout;
  Saves saves;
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
      saves.done[entry.first] = *report;
    } else {
      saves.failures.push_back(
          fmt::format("{} could not save what it holds: {}", entry.first, failure));
    }
  }
  return saves;
}

void Saves::RequireNoFailure() const {
  if (failures.empty()) return;
  if (failures.size() == 1) throw Error(failures[0]);
  throw Error(fmt::format("{} (and {} more could not)", failures[0], failures.size() - 1));
}

std::string Saves::WhatIsMissing(const Job& job) const {
  if (!exists(UnsavedMark(job))) return "";
  std::map<uint32_t, std::vector<SavedState>> saved;
  const std::optional<pb::CommitRecord> record = ReadRecord(job);
  const bool has_moved = record && record->slot_map().layout().number() > job.layout;
  const Job& present = has_moved ? job.Next() : job;
  for (const auto& [name, report] : done) {
    if (report.layout == present.layout) saved[report.shard].push_back(report.state);
  }
  const auto shards = present.ShardNodes();
  for (uint32_t shard = 0; shard < shards.size(); ++shard) {
    if (!saved.contains(shard)) return fmt::format("no replica of shard {} was running", shard);
  }
  for (const auto& [shard, replicas] : saved) {
    if (HoldLastRound(replicas, std::ssize(shards.at(shard)), record)) continue;
    return record ? fmt::format("no running replica of shard {} held the last version, {}", shard,
                                record->version())
                  : fmt::format("neither etcd nor a majority of shard {} knew the last version",
                                shard);
  }
  return "";
}

}  // namespace paceline
