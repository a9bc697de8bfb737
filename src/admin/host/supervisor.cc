#include "admin/host/supervisor.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/local/datagram_protocol.hpp>
#include <csignal>
#include <ranges>

#include "core/base/program_names.h"
#include "runtime/config/own_name.h"
#include "runtime/config/secret_tie.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

constexpr Duration kBetweenCertificateWarnings = 24h;

std::string HostOfNode(const NodeSpec& node) { return ParseAddress(node.address).host; }

Job LoadForHosts(const std::string& path) {
  Job job = LoadJob(path);
  SecretFor(Role::kNode, job.credentials.secret);  // Refuses workers' and operators' folders.
  if (job.IsLocal()) {
    throw InvalidArgument(
        fmt::format("{} is a local cluster: `paceline up --supervise` runs it", path));
  }
  RequireCertificatesOfSecret(job);
  return job;
}

bool HasNewMember(const Job& job, const Job& before) {
  return std::ranges::any_of(job.etcd_members, [&](const NodeSpec& member) {
    return member.spare &&
           std::ranges::count(before.etcd_members, member.name, &NodeSpec::name) == 0;
  });
}

// Holds a name that the kernel frees when this process ends, and needs no folder to write in.
std::shared_ptr<void> ClaimHost(const Job& job, const std::string& host) {
  struct Claim {
    asio::io_context context;
    asio::local::datagram_protocol::socket socket{context, asio::local::datagram_protocol()};
  };
  const auto claim = std::make_shared<Claim>();
  asio::error_code taken;
  if (claim->socket.bind({'\0' + Sign(job.credentials.secret, "host " + host)}, taken))
    throw InvalidArgument(fmt::format("`paceline host` already runs this job's nodes on {}", host));
  return claim;
}

}  // namespace

std::set<std::string> OwnHosts(const Job& job, const std::string& name) {
  std::set<std::string> all;
  const auto add = [&](const NodeSpec& node) { all.insert(HostOfNode(node)); };
  std::ranges::for_each(job.etcd_members, add);
  std::ranges::for_each(job.coordinators, add);
  std::ranges::for_each(job.ServersOfBothLayouts(), add);
  std::set<std::string> own = all;
  std::erase_if(own, [&](const std::string& host) {
    return name.empty() ? !IsThisMachine(host) : host != name;
  });
  if (!own.empty()) return own;
  throw InvalidArgument(
      fmt::format("the job has no node on {}. --name takes one of its hosts: {:.300}",
                  name.empty() ? "this machine" : name, fmt::to_string(fmt::join(all, " "))));
}

Supervisor::Supervisor(const std::string& job, const std::string& host_name)
    : job_(LoadForHosts(job)),
      hosts_(OwnHosts(job_, host_name)),
      job_file_({job_.file}),
      certificates_(job_),
      claim_(ClaimHost(job_, *hosts_.begin())) {
  FollowJobFile();
}

void Supervisor::Tend() {
  try {
    // The files that it names may arrive after it.
    if (job_file_.Changed() || !job_file_error_.empty()) {
      Job changed = LoadForHosts(job_.file);
      if (changed.credentials.job_id != job_.credentials.job_id)
        throw InvalidArgument("it is now another job's");
      const bool has_new_member = HasNewMember(changed, job_);
      job_ = std::move(changed);
      FollowJobFile();
      if (has_new_member) StopCoordinators();
      job_file_error_.clear();
    }
  } catch (const Error& error) {
    if (std::exchange(job_file_error_, error.what()) != error.what()) {
      spdlog::error("cannot follow the changed job file: {}", error.what());
    }
  }
  const bool servers_may_start =
      std::ranges::all_of(std::views::values(etcd_), &EtcdKeeper::HasSpoken);
  for (auto& [name, child] : children_) {
    if (servers_may_start || child.kind != NodeKind::kServer) Revive(name, child);
  }
  if (Time::clock::now() < next_certificate_warning_) return;
  next_certificate_warning_ = Time::clock::now() + kBetweenCertificateWarnings;
  for (const std::string& warning : certificates_.Warnings()) spdlog::warn("{}", warning);
}

void Supervisor::FollowJobFile() {
  std::set<std::string> wanted;
  const auto is_own = [&](const NodeSpec& node) {
    return hosts_.contains(HostOfNode(node)) && wanted.insert(node.name).second;
  };
  for (const EtcdMemberSpec& member : job_.etcd_members) {
    if (is_own(member)) etcd_.try_emplace(member.name, job_, member).first->second.Update(job_);
  }
  for (const NodeSpec& node : job_.coordinators) {
    if (is_own(node)) children_[node.name].kind = NodeKind::kCoordinator;
  }
  for (const NodeSpec& node : job_.ServersOfBothLayouts()) {
    if (is_own(node)) children_[node.name].kind = NodeKind::kServer;
  }
  const auto is_retired = [&](const auto& entry) { return !wanted.contains(entry.first); };
  for (auto& entry : children_) {
    if (!is_retired(entry) || !entry.second.process) continue;
    spdlog::info("stopping {}, which the job file no longer puts here", entry.first);
    StopProcesses({&*entry.second.process, 1}, SIGTERM);
  }
  std::erase_if(children_, is_retired);
  std::erase_if(etcd_, is_retired);
}

// They read the members of etcd only as they start. The job may need the new one just when no host
// can be restarted.
void Supervisor::StopCoordinators() {
  for (auto& [name, child] : children_) {
    if (child.kind != NodeKind::kCoordinator || !child.process) continue;
    spdlog::info("restarting {}, since the job file has a new spare member of etcd", name);
    StopProcesses({&*child.process, 1}, SIGTERM);
    child.process.reset();
  }
}

void Supervisor::Revive(const std::string& name, Child& child) {
  if (child.process && !child.process->Running()) {
    spdlog::warn("{} ended with code {}", name, child.process->Wait());
    child.process.reset();
  }
  if (child.process || !child.pace.IsDue()) return;
  child.pace.NoteStart();
  const bool server = child.kind == NodeKind::kServer;
  Launch launch{{PacelineProgram(kNodeProgram), server ? "server" : "coordinator", "--job",
                 job_.file, "--name", name}};
  if (server) launch.arguments.emplace_back("--shared-cgroup");
  try {
    child.process = Process::Spawn(launch);
    spdlog::info("started {} as process {}", name, child.process->pid());
  } catch (const Error& error) {
    spdlog::error("{}", error.what());
  }
}

bool Supervisor::Stop() {
  bool clean = true;
  // A coordinator hands over first, through an etcd that is still whole.
  for (const NodeKind kind : {NodeKind::kCoordinator, NodeKind::kServer}) {
    std::vector<Process> processes;
    for (const auto& [name, child] : children_) {
      if (child.kind == kind && child.process) processes.push_back(*child.process);
    }
    StopProcesses(processes, SIGTERM);
    for (Process& process : processes) {
      // One that had only just started had nothing to save, and no handler yet.
      clean = clean && (process.Wait() == 0 || process.Wait() == Process::kSignalled + SIGTERM);
    }
  }
  children_.clear();
  etcd_.clear();
  return clean;
}

}  // namespace paceline
