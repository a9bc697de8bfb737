#include "testing/bench/deployment.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "admin/status/report.h"
#include "core/base/host_name.h"
#include "runtime/config/files.h"

namespace paceline::bench {
namespace {

namespace fs = std::filesystem;

void Operate(std::vector<std::string> arguments, const std::string& job) {
  arguments.insert(arguments.begin(), PacelineProgram());
  arguments.insert(arguments.end(), {"--job", job});
  const Finished command = RunToEnd(arguments);
  if (command.exit_code != 0) throw Error(fmt::format("{}: {}", arguments[1], command.output));
}

}  // namespace

Deployment::Deployment(const Hosts& hosts, const ClusterShape& shape, const fs::path& folder,
                       const fs::path& logs)
    : hosts_(hosts), job_(folder / "job"), first_machines_(hosts.Addresses("server")) {
  for (const char* kind : {"server", "spare"})
    WritePrivateFile(folder / kind, fmt::to_string(fmt::join(hosts.Addresses(kind), "\n")));
  Operate({"init", "--hosts", folder / "server", "--spare-hosts", folder / "spare", "--shards",
           std::to_string(shape.shards.value()), "--replicas",
           std::to_string(shape.replicas.value()), "--data-dir", folder / "data"},
          job_);
  Job job = LoadJob(job_);
  shape.ApplyTo(job);
  if (shape.edit) shape.edit(job);
  SaveJob(job);
  for (const char* kind : {"server", "spare"}) {
    for (const std::string& address : hosts.Addresses(kind)) {
      Launch launch{.arguments = {PacelineProgram(), "host", "--job", job_, "--name", address},
                    .output = logs / (address + ".log")};
      hosts.LaunchOn(address, launch);
      supervisors_.emplace(address, Process::Spawn(launch));
    }
  }
  Operate({"found"}, job_);
}

Deployment::~Deployment() {
  const auto running = std::views::values(supervisors_);
  std::vector<Process> processes(running.begin(), running.end());
  StopProcesses(processes, SIGTERM);
}

std::string Deployment::ChooseVictim() const {
  if (first_machines_.empty()) throw InvalidArgument("every one of the first machines is lost");
  const Report report = Reporter(job_).Take();
  for (const NodeKind kind : {NodeKind::kCoordinator, NodeKind::kEtcd}) {
    for (const NodeReport& node : report.nodes) {
      const auto machine = std::ranges::find(first_machines_, HostOf(node.address));
      if (node.kind == kind && node.leader && machine != first_machines_.end()) return *machine;
    }
  }
  return first_machines_.front();
}

void Deployment::LoseMachine() {
  const std::string victim = ChooseVictim();
  losses_.push_back(
      {.spec = {.kind = FaultKind::kLose}, .victim = victim, .struck_at = history::Now()});
  hosts_.SetSpeed(victim, 0);  // First, or its kernel would tell everybody.
  supervisors_.extract(victim).mapped().Kill();
  std::erase(first_machines_, victim);
}

std::list<Injected> Deployment::Losses(double end) const {
  std::list<Injected> losses = losses_;
  for (Injected& loss : std::views::reverse(losses))
    loss.record.set_end(std::exchange(end, loss.struck_at));
  return losses;
}

}  // namespace paceline::bench
