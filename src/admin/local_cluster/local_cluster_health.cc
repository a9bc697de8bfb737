// The part of LocalCluster that asks the running job how it is.
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "admin/local_cluster/local_cluster.h"
#include "admin/process/poll.h"
#include "admin/status/status_wait.h"
#include "client/operator.h"
#include "core/protocol/coordinator/founding_notice.h"
#include "runtime/config/founding.h"

namespace paceline {
namespace {

constexpr Duration kAnswerTimeout = 30s;
constexpr Duration kSurveyPatience = 1s;

void AskToFound(Operator& connection, const Job& job) {
  pb::StatusRequest request;
  request.set_brief(true);
  request.mutable_go_on()->set_found(true);
  connection.Survey(job.CoordinatorNodes(), kSurveyPatience, request);
}

// The folder of an `up` that was cut short cannot be told from a copy of it that was put back.
void RequireFounder(const Job& job, const pb::Status& status) {
  if (status.waiting_for() != kAwaitsFounding) return;
  // In this order, since the founder marks the folder before it lets go of the file.
  if (File(job.file, O_RDONLY).IsMarkedByAnother() || IsMarkedAsFounded(job)) return;
  throw InvalidArgument(fmt::format(
      "the job in {0} is not founded, and every replica is empty. If its first `up` was cut short, "
      "run `paceline found --job {0}` while its nodes run, as `paceline up` leaves them. If it has "
      "trained before, its data is gone: `paceline restore` a checkpoint into a new job",
      job.file.parent_path().string()));
}

bool IsAnyLoading(Operator& connection, const Job& job) {
  const auto answers = connection.Survey(job.CoordinatorNodes(), kSurveyPatience);
  return std::ranges::any_of(answers, [](const auto& answer) {
    return std::ranges::any_of(answer.second.replicas(), &pb::Status::Replica::has_loaded_percent);
  });
}

bool CaughtUp(const pb::Status& status, const std::function<bool(const std::string&)>& matters) {
  return std::ranges::all_of(status.replicas(), [&](const pb::Status::Replica& replica) {
    return (replica.reachable() && replica.caught_up()) || !matters(replica.node().name());
  });
}

}  // namespace

void LocalCluster::WaitUntilUp(const std::vector<const LocalNode*>& started,
                               Duration timeout) const {
  const auto require_running = [&] {
    for (const LocalNode* node : started) {
      if (Find(node->name)) continue;
      throw Error(
          fmt::format("{} stopped as it started; other nodes are left running. {} ends:\n{}",
                      node->name, node->log.string(), LastLogLines(*node, 3)));
    }
  };
  Operator connection(job_.file);
  const auto takes_pushes = [&](const pb::Status& status) {
    if (CanCommit(status)) return true;
    founder_ ? AskToFound(connection, job_) : RequireFounder(job_, status);
    return false;
  };
  // The timeout is for a job that is stuck, and begins again while a replica reads its disk.
  for (bool is_up = false; !is_up;) {
    const Time halfway = std::chrono::steady_clock::now() + timeout / 2;
    bool was_loading = false;
    try {
      WaitForStatus(connection, "the job to take pushes", timeout, takes_pushes, [&] {
        require_running();
        if (!was_loading && std::chrono::steady_clock::now() >= halfway)
          was_loading = IsAnyLoading(connection, job_);
      });
      is_up = true;
    } catch (const Unavailable&) {
      if (!was_loading) throw;
    }
  }

  // The job could go on without its slowest starters, but the caller expects a fault to be its
  // first.
  const auto was_started = [&](const std::string& name) {
    return std::ranges::find(started, name, &LocalNode::name) != started.end();
  };
  const auto settled = [&] {
    require_running();
    return CaughtUp(TryFetchStatus(connection), was_started) && EtcdSettled(started);
  };
  PollUntil(settled, 5s);
}

bool LocalCluster::EtcdSettled(const std::vector<const LocalNode*>& started) const {
  return std::ranges::all_of(started, [&](const LocalNode* node) {
    return node->kind != NodeKind::kEtcd || EtcdHealthOf(*node).has_leader;
  });
}

EtcdHealth LocalCluster::EtcdHealthOf(const NodeSpec& member) const {
  return EtcdClient({{"https://" + member.address}, job_.etcd.tls, 1s}).Health(0);
}

pb::Status LocalCluster::Status(Duration timeout) const {
  Operator connection(job_.file);
  return WaitForStatus(connection, "an active coordinator", timeout,
                       [](const pb::Status&) { return true; });
}

std::string LocalCluster::ActiveCoordinator() const { return Status(kAnswerTimeout).coordinator(); }

std::string LocalCluster::Primary(uint32_t shard) const {
  std::string name;
  const auto has_primary = [&](const pb::Status& status) {
    for (const auto& replica : status.replicas()) {
      if (replica.shard() == shard && replica.primary()) name = replica.node().name();
    }
    return !name.empty();
  };
  Operator connection(job_.file);
  WaitForStatus(connection, fmt::format("a primary of shard {}", shard), kAnswerTimeout,
                has_primary);
  return name;
}

std::optional<std::string> LocalCluster::EtcdLeader() const {
  for (const EtcdMemberSpec& member : job_.etcd_members) {
    if (Find(member.name) && EtcdHealthOf(member).is_leader) return member.name;
  }
  return std::nullopt;
}

void LocalCluster::WaitUntilHealthy(Duration timeout) const {
  const auto running = [&](const std::string& name) { return Find(name).has_value(); };
  Operator connection(job_.file);
  WaitForStatus(
      connection, "every running replica to catch up", timeout,
      [&](const pb::Status& status) { return CanCommit(status) && CaughtUp(status, running); });
}

}  // namespace paceline
