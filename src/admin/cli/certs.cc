#include <fmt/core.h>

#include "admin/cli/command.h"
#include "runtime/config/certify.h"
#include "runtime/config/files.h"
#include "runtime/config/home.h"
#include "runtime/config/secret_tie.h"
#include "runtime/storage/file.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

// Appending keeps the operator's own layout and comments.
void AppendSection(const Job& job, std::string_view heading, const TlsFiles& files) {
  const auto relative = [&](const fs::path& file) {
    return file.lexically_relative(job.file.parent_path()).string();
  };
  WritePrivateFile(
      job.file,
      fmt::format("{}\n[{}]\nca = \"{}\"\ncertificate = \"{}\"\nkey = \"{}\"\n", ReadFile(job.file),
                  heading, relative(files.ca), relative(files.certificate), relative(files.key)));
}

// Why TLS stays off. Nodes with it and without it would refuse each other.
std::string ObstacleToTls(const Job& job) {
  if (job.credentials.tls) return "";
  if (job.credentials.trusted_network) {
    return "the job file says `trusted_network = true`. To turn it on, stop the job, remove that "
           "line, and run this again";
  }
  return job.IsLocal() && IsRunningFromItsFolder(job)
             ? "the job is running. To turn it on, run `paceline down`, and then this again"
             : "";
}

void CertifyNodesOf(const Job& job) {
  const TlsFiles files = CertifyNodes(job);
  if (!job.credentials.tls) AppendSection(job, "tls", files);
  fmt::print(
      "Wrote the nodes' certificate to {}, and the job file uses it. Keep ca.key to yourself.\n"
      "`paceline credentials` writes what workers need, and with --host what each host "
      "needs.\n{}\n",
      files.ca.parent_path().string(),
      job.credentials.tls
          ? "Running nodes take up the new files by themselves, unless the secret is new."
          : "TLS is now on. Start no node or worker from an earlier folder.");
}

void LeaveNodesOf(const Job& job, bool has_other_work) {
  const fs::path folder = job.file.parent_path() / kTlsFolder;
  if (!has_other_work) {
    throw InvalidArgument(
        fmt::format("the job already has certificates, and their authority's key is not in {}: "
                    "renew them where they were made, or remove [tls] from the job file",
                    folder.string()));
  }
  UntieIfKeptElsewhere(folder);
  fmt::print("The nodes' certificates stay as they are. Renew them where they were made.\n");
}

void Certify(const Job& job) {
  if (HasUntiedAuthority(job)) {
    fmt::print(
        "The authorities are from before release 0.9.0, and are now tied to the present "
        "secret.\nIf the job has ever had another, its old hosts' folders still reach etcd. To "
        "shut them out, replace the secret once more, and run this again.\n");
  }
  const std::string obstacle = ObstacleToTls(job);
  const bool is_foreign = NodesAreCertifiedElsewhere(job);
  if (obstacle.empty() && !is_foreign) CertifyNodesOf(job);
  const std::optional<TlsFiles> client = CertifyEtcd(job);
  if (is_foreign) LeaveNodesOf(job, /*has_other_work=*/client.has_value());
  if (!obstacle.empty()) fmt::print("The nodes' TLS stays off, since {}.\n", obstacle);
  if (!client) return;
  if (!job.etcd.tls) AppendSection(job, "etcd.tls", *client);
  fmt::print("Wrote etcd's certificates to {}.\n", client->ca.parent_path().string());
  if (!job.etcd_members.empty()) return;
  const TlsFiles member = EtcdMemberTls(job);
  fmt::print("\nStart each etcd member with:\n");
  for (const char* side : {"", "peer-"}) {
    fmt::print(
        "  --{0}client-cert-auth --{0}trusted-ca-file {1} --{0}cert-file {2} --{0}key-file {3}\n",
        side, member.ca.string(), member.certificate.string(), member.key.string());
  }
  fmt::print("If etcd has users, add `{}`, and let it read and write the prefix /paceline/{}/.\n",
             kEtcdUser, job.credentials.job_id);
}

const CliCommand kCerts(
    "certs", "Make or renew a job's TLS certificates, and turn TLS on", [](CLI::App& app) {
      auto path = std::make_shared<std::string>();
      AddJobOption(app, *path);
      return [path] {
        // Two runs at once would each add a section, and sign with different authorities.
        const File folder = OpenFolder(LoadJob(*path).file.parent_path());
        folder.Lock();
        const Job job = LoadJob(*path);
        SecretFor(Role::kNode, job.credentials.secret);  // Refuses workers' and operators' folders.
        Certify(job);
        return 0;
      };
    });

}  // namespace
}  // namespace paceline
