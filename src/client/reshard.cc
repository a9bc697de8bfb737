#include "client/reshard.h"

#include <fmt/ranges.h>

#include <map>
#include <ranges>
#include <thread>

#include "client/driver.h"
#include "core/base/host_name.h"

namespace paceline {
namespace {

constexpr Duration kBetweenLooks = 200ms;
constexpr Duration kSurveyPatience = 1s;

// Throws at the deadline.
void Pause(Deadline deadline, std::string_view what) {
  if (deadline && Time::clock::now() >= *deadline)
    throw Unavailable(fmt::format("timed out waiting for {}", what));
  if (IsInterrupted()) throw Interrupted(fmt::format("interrupted while waiting for {}", what));
  std::this_thread::sleep_for(kBetweenLooks);
}

void AwaitNextServers(Operator& connection, const Job& next, Timeout timeout) {
  std::vector<pb::Node> silent;
  for (const std::vector<pb::Node>& shard : next.ShardNodes())
    silent.insert(silent.end(), shard.begin(), shard.end());
  for (const Deadline deadline = DeadlineAfter(timeout);;) {
    const auto answers = connection.Survey(silent, kSurveyPatience);
    std::erase_if(silent, [&](const pb::Node& node) { return answers.contains(node.name()); });
    if (silent.empty()) return;
    Pause(deadline,
          fmt::format("the new servers, so nothing has moved: {} does not answer at {}{}. {}",
                      silent.front().name(), silent.front().address(),
                      silent.size() > 1 ? fmt::format(", nor do {} more", silent.size() - 1) : "",
                      next.IsLocal() ? "Its log is in the job's folder"
                                     : "Its host needs the new job file, which `paceline "
                                       "credentials FOLDER --host` writes"));
  }
}

}  // namespace

pb::Status AwaitCommittingJob(Operator& connection, Timeout timeout) {
  for (const Deadline deadline = DeadlineAfter(timeout);;) {
    pb::Status status = connection.FetchStatus(timeout);
    if (status.active() && status.can_commit() && status.version() > 0) return status;
    Pause(deadline, "the job to commit: " + status.waiting_for());
  }
}

uint32_t ShardsIn(const pb::Status& status) {
  return status.replicas().empty() ? 0 : status.replicas().rbegin()->shard() + 1;
}

void RequireItsServers(const Job& job, const pb::Status& status) {
  const std::string advice =
      fmt::format("{} is from before the job's last reshard: use the folder that was given to that",
                  job.file.string());
  if (job.layout < status.layout() || job.ShardCount() != ShardsIn(status))
    throw InvalidArgument(advice);
  for (const pb::Status::Replica& replica : status.replicas()) {
    const pb::Node& node = replica.node();
    const auto listed = std::ranges::find(job.servers, node.name(), &NodeSpec::name);
    if (listed != job.servers.end() && listed->address == node.address()) continue;
    throw InvalidArgument(fmt::format(
        "{} at {} holds shard {}, and {} lacks it. Use the job's latest folder, or add that entry",
        node.name(), node.address(), replica.shard(), job.file.string()));
  }
}

// Each layout's servers divide a host's memory among themselves, and let tables have half of it.
void RequireRoomForBothLayouts(const Job& job, const pb::Status& status) {
  if (job.resources.memory_bytes > 0) return;
  struct Use {
    uint64_t capacity = 0;
    uint64_t bytes = 0;
  };
  std::map<std::string_view, Use> hosts;
  std::map<uint32_t, uint64_t> shards;
  for (const pb::Status::Replica& replica : status.replicas()) {
    const uint64_t bytes = replica.totals().table_bytes();
    shards[replica.shard()] = std::max(shards[replica.shard()], bytes);
    Use& host = hosts[HostOf(replica.node().address())];
    host.bytes += bytes;
    const auto is_here = [&](const NodeSpec& server) {
      return OnOneHost(server.address, replica.node().address());
    };
    host.capacity =
        std::max<uint64_t>(host.capacity, replica.totals().capacity().memory() *
                                              std::ranges::count_if(job.servers, is_here));
  }
  uint64_t total = 0;
  for (const auto& [shard, bytes] : shards) total += bytes;
  const uint64_t share = total / job.Next().ShardCount();
  for (const ServerSpec& server : job.next_servers) {
    const auto host = hosts.find(HostOf(server.address));
    if (!server.shard || host == hosts.end() || host->second.capacity == 0) continue;
    host->second.bytes += share;
    if (host->second.bytes <= host->second.capacity) continue;
    throw InvalidArgument(fmt::format(
        "{} has room for {} MB of tables, which is too little for its old shards and its new ones "
        "together. {}",
        job.IsLocal() ? "this machine" : host->first, host->second.capacity >> 20,
        job.IsLocal() ? "Take a checkpoint, stop the job, and restore that into a new one"
                      : "Give the new shards other hosts"));
  }
}

void MoveToNextServers(Operator& connection, const Job& job, Timeout timeout,
                       const std::string& author,
                       const std::function<void(const std::string&)>& narrate) {
  const Job next = job.Next();
  AwaitNextServers(connection, next, timeout);
  pb::Command command;
  command.set_author(author);
  *command.mutable_reshard() = next.LayoutProto();
  Version begun = 0;
  try {
    begun = connection.Run(command, timeout).version();
  } catch (const InvalidArgument&) {
    const pb::Status status = AwaitCommittingJob(connection, timeout);
    if (status.layout() != next.layout) throw;
    return RequireItsServers(next, status);
  }
  std::string progress;
  for (Deadline deadline = DeadlineAfter(timeout);;) {
    const pb::Status status = connection.FetchStatus(timeout);
    if (status.can_commit() && status.version() >= begun) {
      if (status.layout() >= next.layout) return RequireItsServers(next, status);
      if (!status.has_resharding()) {
        throw Error(fmt::format("the job keeps its {} shards, and has given the reshard up: {}",
                                ShardsIn(status), status.reshard_failure()));
      }
      deadline = DeadlineAfter(timeout);
    }
    if (!status.reshard_progress().empty() && status.reshard_progress() != progress) {
      narrate(progress = status.reshard_progress());
      deadline = DeadlineAfter(timeout);
    }
    Pause(deadline, fmt::format("the reshard, which goes on by itself when the job does: {}",
                                status.waiting_for()));
  }
}

void reshard(const std::string& job, uint32_t shards, Timeout timeout) {
  const Job file = LoadJob(job);
  Operator connection(job);
  const pb::Status status = AwaitCommittingJob(connection, timeout);
  if (ShardsIn(status) == shards && !status.has_resharding()) return;
  if (file.next_layout <= status.layout() || file.Next().ShardCount() != shards) {
    throw InvalidArgument(
        fmt::format("the job file lists no new servers for {0} shards. Run `paceline reshard {0} "
                    "--prepare` first",
                    shards));
  }
  MoveToNextServers(connection, file, timeout, "", [](const std::string&) {});
}

}  // namespace paceline
