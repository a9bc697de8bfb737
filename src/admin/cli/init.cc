#include <fmt/ranges.h>

#include <map>

#include "admin/cli/command.h"
#include "admin/cli/output.h"
#include "admin/cli/start_options.h"
#include "runtime/config/certify.h"
#include "runtime/config/files.h"
#include "runtime/config/naming.h"
#include "runtime/config/placement.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

struct InitOptions {
  std::string folder;
  std::string hosts;
  std::string spare_hosts;
  std::vector<std::string> etcd;
  Layout layout;
  ClusterShape shape;
  bool trusted_network = false;
  bool json = false;
};

Job MakeJob(InitOptions options) {
  const fs::path folder = fs::absolute(options.folder).lexically_normal();
  Job job{.file = folder / kJobFileName,
          .secret_file = folder / "secret",
          .credentials = {.job_id = NewJobId(RandomId()),
                          .secret = NewSecret(),
                          .trusted_network = options.trusted_network},
          .etcd = {.endpoints = options.etcd},
          .etcd_on_hosts = options.etcd.empty()};
  if (exists(job.file) || exists(job.secret_file)) {
    throw InvalidArgument(fmt::format("{} already holds a job", folder.string()));
  }
  Layout layout = options.shape.ApplyTo(job, options.layout);
  if (!options.spare_hosts.empty()) {
    layout.spare_hosts = ParseHosts(ReadFile(options.spare_hosts));
    if (layout.spare_hosts.empty())
      throw InvalidArgument(fmt::format("{} names no host", options.spare_hosts));
  }
  PlaceNodes(ParseHosts(ReadFile(options.hosts)), layout, job);
  CheckJob(job);
  MakePrivateFolder(folder);
  if (job.etcd_on_hosts) {
    job.etcd.tls = CertifyEtcd(job);
    if (!options.trusted_network) job.credentials.tls = CertifyNodes(job);
  }
  SaveJob(job);
  return job;
}

int Init(const InitOptions& options) {
  const Job job = MakeJob(options);
  // With an etcd of their own, operators may prefer a systemd unit for each node.
  const bool as_units = !job.etcd_on_hosts;
  std::map<std::string, std::vector<std::string>> hosts;
  const auto add = [&](const NodeSpec& node, const char* kind) {
    hosts[ParseAddress(node.address).host].push_back(
        as_units ? fmt::format("paceline-{}@{}", kind, node.name) : node.name);
  };
  for (const NodeSpec& node : job.etcd_members) add(node, "etcd");
  for (const NodeSpec& node : job.coordinators) add(node, "coordinator");
  for (const NodeSpec& node : job.servers) add(node, "server");
  if (options.json) {
    PrintJson({{"job", job.file.string()}, {as_units ? "units" : "nodes", hosts}});
    return 0;
  }
  fmt::print("Wrote {}.\n", job.file.string());
  if (!options.trusted_network && !job.credentials.tls) {
    fmt::print("Next, run `paceline certs --job {}`.\n", options.folder);
  }
  fmt::print("`paceline credentials FOLDER --host --job {}` writes what each host needs.\n",
             options.folder);
  fmt::print("Each host runs `paceline host`, {}:\n",
             as_units ? "or these systemd units" : "which starts these nodes");
  for (const auto& [host, names] : hosts) fmt::print("  {}: {}\n", host, fmt::join(names, " "));
  fmt::print("Then run `paceline found --job {}`, once. The job waits for that.\n", options.folder);
  return 0;
}

const CliCommand kInit("init", "Write a job file for several hosts", [](CLI::App& app) {
  auto options = std::make_shared<InitOptions>();
  AddJobOption(app, options->folder)->description("The folder to write it in");
  app.add_option("--hosts", options->hosts, "A file with one HOST ZONE a line")
      ->check(LocalPath())
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("--spare-hosts", options->spare_hosts,
                 "Another such file, of machines that can each take over all of a lost one's roles")
      ->check(LocalPath())
      ->check(CLI::ExistingFile);
  app.add_option("--etcd", options->etcd, "Use your own etcd, as https://HOST:PORT,...")
      ->delimiter(',');
  AddShapeOptions(app, options->shape);
  app.add_option("--first-port", options->layout.first_port,
                 "Each node takes two ports from here on")
      ->capture_default_str();
  app.add_option("--data-dir", options->layout.data_dir, "Where each host keeps its nodes' folders")
      ->check(LocalPath())
      ->capture_default_str();
  app.add_flag("--trusted-network", options->trusted_network, "Let nodes listen without TLS");
  AddJsonFlag(app, options->json);
  return [options] { return Init(*options); };
});

}  // namespace
}  // namespace paceline
