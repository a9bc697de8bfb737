#include <fmt/core.h>

#include <set>

#include "cli/command.h"
#include "job/files.h"
#include "job/job.h"
#include "net/address.h"
#include "net/certificates.h"
#include "storage/file.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHttps = "https://";

std::vector<std::string> HostsOf(const std::vector<std::string>& addresses) {
  std::set<std::string> hosts;
  for (const std::string& address : addresses) {
    if (!address.empty()) hosts.insert(ParseAddress(address).host);
  }
  return {hosts.begin(), hosts.end()};
}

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

bool CanRenew(const TlsFiles& files, const fs::path& folder, const std::string& name) {
  return files.certificate == TlsFilesIn(folder, name).certificate && HoldsAuthority(folder);
}

void CertifyNodes(const Job& job) {
  const fs::path folder = job.file.parent_path() / "tls";
  const TlsFiles files = TlsFilesIn(folder, "node");
  if (job.credentials.tls && !CanRenew(*job.credentials.tls, folder, "node")) {
    throw InvalidArgument(
        fmt::format("the job already has certificates, and their authority's key is not in {}: "
                    "renew them where "
                    "they were made, or remove [tls] from the job file",
                    folder.string()));
  }
  std::vector<std::string> addresses;
  const auto add = [&](const NodeSpec& node) {
    addresses.insert(addresses.end(), {node.address, node.http});
  };
  std::ranges::for_each(job.coordinators, add);
  std::ranges::for_each(job.servers, add);
  Authority(folder).IssueServer("node", HostsOf(addresses));
  if (!job.credentials.tls) AppendSection(job, "tls", files);
  fmt::print(
      "Wrote the nodes' certificate to {}, and the job file uses it.\n"
      "Give each node the job file, ca.pem, node.pem and node.key, and restart it. Keep ca.key.\n"
      "`paceline credentials` makes a job file for workers.\n",
      folder.string());
}

// Unless `up` runs this etcd, or its certificates were made elsewhere.
void CertifyEtcd(const Job& job) {
  if (!job.etcd_members.empty()) return;
  std::vector<std::string> addresses;
  for (const std::string& endpoint : job.etcd.endpoints) {
    if (endpoint.starts_with(kHttps)) addresses.push_back(endpoint.substr(kHttps.size()));
  }
  const fs::path folder = job.file.parent_path() / "etcd-tls";
  if (addresses.empty() || (job.etcd.tls && !CanRenew(*job.etcd.tls, folder, "client"))) return;
  const Authority authority(folder);
  const TlsFiles member = authority.IssueServer("etcd", HostsOf(addresses));
  const TlsFiles client = authority.IssueClient("client");
  if (!job.etcd.tls) AppendSection(job, "etcd.tls", client);
  fmt::print("\nStart each etcd member with:\n");
  for (const char* side : {"", "peer-"}) {
    fmt::print(
        "  --{0}client-cert-auth --{0}trusted-ca-file {1} --{0}cert-file {2} --{0}key-file {3}\n",
        side, member.ca.string(), member.certificate.string(), member.key.string());
  }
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
        CertifyNodes(job);
        CertifyEtcd(job);
        return 0;
      };
    });

}  // namespace
}  // namespace paceline
