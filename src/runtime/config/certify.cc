#include "runtime/config/certify.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "runtime/config/secret_tie.h"
#include "runtime/net/address.h"
#include "runtime/net/certificates.h"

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

bool CanRenew(const TlsFiles& files, const fs::path& folder, const std::string& name) {
  return files.certificate == TlsFilesIn(folder, name).certificate && HoldsAuthority(folder);
}

const char* MemberName(const Job& job) { return job.etcd_members.empty() ? "etcd" : "member"; }

}  // namespace

bool NodesAreCertifiedElsewhere(const Job& job) {
  return job.credentials.tls &&
         !CanRenew(*job.credentials.tls, job.file.parent_path() / kTlsFolder, "node");
}

TlsFiles CertifyNodes(const Job& job) {
  const fs::path folder = job.file.parent_path() / kTlsFolder;
  std::vector<std::string> addresses;
  const auto add = [&](const NodeSpec& node) {
    addresses.insert(addresses.end(), {node.address, node.http});
  };
  std::ranges::for_each(job.coordinators, add);
  std::ranges::for_each(job.ServersOfBothLayouts(), add);
  return AuthorityForSecret(job, folder).IssueServer("node", HostsOf(addresses));
}

std::optional<TlsFiles> CertifyEtcd(const Job& job) {
  std::vector<std::string> addresses;
  for (const std::string& endpoint : job.etcd.endpoints) {
    if (endpoint.starts_with(kHttps)) addresses.push_back(endpoint.substr(kHttps.size()));
  }
  const fs::path folder = job.file.parent_path() / kEtcdTlsFolder;
  if (addresses.empty() || (job.etcd.tls && !CanRenew(*job.etcd.tls, folder, "client"))) {
    return std::nullopt;
  }
  for (const EtcdMemberSpec& member : job.etcd_members) {
    addresses.insert(addresses.end(), {member.ListenAddress(), member.peer_address});
  }
  if (job.IsLocal())
    addresses.emplace_back("127.0.0.1:0");  // Where members' connections come from.
  const Authority authority = AuthorityForSecret(job, folder);
  authority.IssueServer(MemberName(job), HostsOf(addresses));
  return job.etcd_members.empty() ? authority.IssueUser("client", kEtcdUser)
                                  : authority.IssueClient("client");
}

TlsFiles EtcdMemberTls(const Job& job) {
  return TlsFilesIn(job.file.parent_path() / kEtcdTlsFolder, MemberName(job));
}

}  // namespace paceline
