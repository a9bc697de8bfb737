#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/cli/command.h"
#include "nodes/coordinator/coordinator_process.h"
#include "nodes/replica/server.h"
#include "runtime/config/certificate_expiry.h"
#include "runtime/config/home.h"
#include "runtime/config/own_name.h"

namespace paceline {
namespace {

struct Options {
  std::string job;
  std::string name;
  bool shared_cgroup = false;
};

using RunRole = void (*)(const Job&, const std::string&);

int RunNode(const Options& options, RunRole run) {
  Job job = LoadJob(options.job);
  SecretFor(Role::kNode, job.credentials.secret);  // Refuses weaker ones before any file is made.
  job.resources.shared_cgroup = options.shared_cgroup;
  if (std::ranges::count(job.next_servers, options.name, &NodeSpec::name) > 0) job = job.Next();
  const auto prepare = [&](NodeSpec& node) {
    if (node.name == options.name) ListenBeyondOwnName(job.credentials, node);
  };
  std::ranges::for_each(job.coordinators, prepare);
  std::ranges::for_each(job.servers, prepare);
  for (const std::string& warning : CertificateWatch(job).Warnings()) spdlog::warn("{}", warning);
  EnterFolder(job);
  const auto running = MarkAsRunning(job);
  run(job, options.name);
  return 0;
}

std::shared_ptr<Options> AddNodeOptions(CLI::App& app) {
  auto options = std::make_shared<Options>();
  AddJobOption(app, options->job);
  app.add_option("--name", options->name, "Its name in the job file")->required();
  return options;
}

const CliCommand kServer(kServerCommand, [](CLI::App& app) {
  auto options = AddNodeOptions(app);
  app.add_flag("--shared-cgroup", options->shared_cgroup,
               "Its control group's memory limit is for all of this host's servers");
  return [options] { return RunNode(*options, RunServer); };
});

const CliCommand kCoordinator(kCoordinatorCommand, [](CLI::App& app) {
  return [options = AddNodeOptions(app)] { return RunNode(*options, RunCoordinator); };
});

}  // namespace
}  // namespace paceline
