#include "runtime/net/credentials.h"

#include <fmt/core.h>

#include <algorithm>

#include "admin/cli/command.h"
#include "runtime/config/certify.h"
#include "runtime/config/files.h"
#include "runtime/config/founding.h"
#include "runtime/config/secret_tie.h"
#include "runtime/net/certificates.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string job;
  fs::path folder;
  bool for_operator = false;
  bool for_host = false;
};

// A folder that was written earlier for this job and role may be renewed.
void RequireFreeOrEarlier(const Job& job, Role role, const fs::path& folder) {
  if (!exists(folder / kJobFileName)) return;
  const Job there = ReadJobFile(folder);
  if (there.credentials.job_id != job.credentials.job_id ||
      RoleOf(there.credentials.secret) != role || equivalent(folder, job.file.parent_path()) ||
      HoldsAuthority(folder / kTlsFolder)) {
    throw InvalidArgument(fmt::format("{} already holds a job file", folder.string()));
  }
}

// The job's folder without its authorities' keys.
void CopyForHosts(const Job& job, const fs::path& folder) {
  SecretFor(Role::kNode, job.credentials.secret);  // Refuses workers' and operators' folders.
  if (job.IsLocal())
    throw InvalidArgument(
        "a local cluster has no other hosts: `paceline init` writes a job that does");
  if (HasUntiedAuthority(job)) {
    throw InvalidArgument(
        "this job's certificates are from before release 0.9.0, and may be those of an earlier "
        "secret: run `paceline certs` first");
  }
  MakePrivateFolder(folder);
  const auto copy = [&](const fs::path& file) {
    const fs::path relative = RelativeIfBelow(file, job.file.parent_path());
    if (file.empty() || relative.is_absolute()) return;  // Each host has its own.
    MakePrivateFolder((folder / relative).parent_path());
    WritePrivateFile(folder / relative, ReadFile(file));
  };
  copy(job.secret_file);
  std::ranges::for_each(SecretTies(job), copy);
  if (job.credentials.tls) std::ranges::for_each(job.credentials.tls->All(), copy);
  if (job.etcd.tls) std::ranges::for_each(job.etcd.tls->All(), copy);
  if (!job.etcd_members.empty()) std::ranges::for_each(EtcdMemberTls(job).All(), copy);
  WritePrivateFile(folder / kJobFileName, ReadFile(job.file));
  if (IsMarkedAsFounded(job)) MarkAsFounded(ReadJobFile(folder));
}

// A job file that leads to the same nodes, and holds only what `role` needs.
void WriteCredentials(Job job, Role role, const fs::path& folder) {
  job.file = folder / kJobFileName;
  job.secret_file.clear();
  job.credentials.secret = SecretFor(role, job.credentials.secret);
  job.former_ids.clear();
  job.etcd = {};
  job.etcd_members.clear();
  for (NodeSpec& node : job.coordinators) node.data_dir.clear();
  for (NodeSpec& node : job.servers) node.data_dir.clear();
  for (NodeSpec& node : job.next_servers) node.data_dir.clear();

  create_directories(folder);
  if (auto& tls = job.credentials.tls) {
    if (!HoldsAuthority(tls->ca.parent_path())) {
      throw InvalidArgument(
          fmt::format("a certificate must be signed, but {} has no ca.key: run this where "
                      "`paceline certs` was run",
                      tls->ca.parent_path().string()));
    }
    tls = Authority(tls->ca.parent_path()).IssueClient(std::string(NameOf(role)), folder);
  }
  SaveJob(job);
}

int HandOut(const Options& options) {
  const Job job = LoadJob(options.job);
  const fs::path folder = absolute(options.folder).lexically_normal();
  const Role client = options.for_operator ? Role::kOperator : Role::kWorker;
  RequireCertificatesOfSecret(job);
  RequireFreeOrEarlier(job, options.for_host ? Role::kNode : client, folder);
  options.for_host ? CopyForHosts(job, folder) : WriteCredentials(job, client, folder);
  fmt::print("Wrote {0} credentials to {1}. Each {0} names a copy of that folder as its job.\n",
             options.for_host ? "host" : NameOf(client), options.folder.string());
  return 0;
}

CliCommand::Run Define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("FOLDER", options->folder, "Where to write it")->check(LocalPath())->required();
  AddJobOption(app, options->job);
  CLI::Option* for_operator =
      app.add_flag("--operator", options->for_operator,
                   "Write one that can administer the job, but cannot run a node");
  app.add_flag("--host", options->for_host,
               "Write one that runs nodes, but cannot sign certificates")
      ->excludes(for_operator);
  return [options] { return HandOut(*options); };
}

const CliCommand kCredentials("credentials",
                              "Write or renew a job folder for workers, operators or hosts",
                              Define);

}  // namespace
}  // namespace paceline
