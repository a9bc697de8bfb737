#include "net/credentials.h"

#include <fmt/core.h>

#include "cli/command.h"
#include "job/job.h"
#include "net/certificates.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string job;
  fs::path folder;
  bool for_operator = false;
};

// A job file that leads to the same nodes, and holds only what `role` needs.
void WriteCredentials(Job job, Role role, const fs::path& folder) {
  if (exists(folder / kJobFileName)) {
    throw InvalidArgument(fmt::format("{} already holds a job file", folder.string()));
  }
  job.file = folder / kJobFileName;
  job.secret_file.clear();
  job.credentials.secret = SecretFor(role, job.credentials.secret);
  job.former_ids.clear();
  job.etcd = {};
  job.etcd_members.clear();
  for (NodeSpec& node : job.coordinators) node.data_dir.clear();
  for (NodeSpec& node : job.servers) node.data_dir.clear();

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

const CliCommand kCredentials(
    "credentials", "Write a job file for workers, which cannot administer the job",
    [](CLI::App& app) {
      auto options = std::make_shared<Options>();
      app.add_option("FOLDER", options->folder, "Where to write it")->required();
      AddJobOption(app, options->job);
      app.add_flag("--operator", options->for_operator,
                   "Write one that can administer the job, but cannot run a node");
      return [options] {
        const Role role = options->for_operator ? Role::kOperator : Role::kWorker;
        WriteCredentials(LoadJob(options->job), role, absolute(options->folder).lexically_normal());
        fmt::print(
            "Wrote {0} credentials to {1}. Each {0} names a copy of that folder as its job.\n",
            NameOf(role), options->folder.string());
        return 0;
      };
    });

}  // namespace
}  // namespace paceline
