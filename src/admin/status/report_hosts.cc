// What is wrong with a whole host, and shows in no node's state.
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "admin/status/report.h"
#include "core/base/host_name.h"

namespace paceline {
namespace {

constexpr size_t kHostsNamed = 3;
constexpr Duration kTimeToRefuse = 500ms;

}  // namespace

// The coordinator cannot tell a host that runs another release from one that is down.
void Reporter::WarnOfRefusals(Report& report) {
  std::map<std::string_view, const NodeReport*> firsts;  // Coordinators are listed first.
  for (const NodeReport& node : report.nodes) {
    if (node.kind != NodeKind::kEtcd) firsts.emplace(HostOf(node.address), &node);
  }
  std::erase_if(firsts, [](const auto& it) { return it.second->state != NodeState::kUnreachable; });
  std::vector<pb::Node> unasked;
  for (const auto& [host, node] : firsts) {
    if (node->kind == NodeKind::kServer) unasked.push_back(node->ToProto());
  }
  pb::StatusRequest brief;
  brief.set_brief(true);
  if (!unasked.empty()) connection_.Survey(unasked, kTimeToRefuse, brief);
  size_t named = 0;
  for (const auto& [host, node] : firsts) {
    const std::string refusal = connection_.RefusalBy(node->ToProto());
    if (refusal.empty() || ++named > kHostsNamed) continue;
    report.status.add_warnings(fmt::format(
        "cannot talk to {}. Each host needs the same release, and this job's files", refusal));
  }
}

void Reporter::WarnOfCertificates(Report& report) {
  report.expiring_certificates = certificates_.Warnings();
  std::map<int64_t, std::set<std::string_view>> hosts_by_end;
  for (const NodeReport& node : report.nodes) {
    if (node.certificates_end != 0)
      hosts_by_end[node.certificates_end].insert(HostOf(node.address));
  }
  hosts_by_end.erase(certificates_.End());  // It is named by its file.
  for (const auto& [seconds, hosts] : hosts_by_end) {
    const std::string end =
        DescribeNearEnd(std::chrono::sys_seconds(std::chrono::seconds(seconds)));
    if (end.empty()) return;
    const size_t named = std::min(hosts.size(), kHostsNamed);
    report.expiring_certificates.push_back(fmt::format(
        "a certificate on {}{} {}: copy renewed ones there",
        fmt::join(hosts.begin(), std::next(hosts.begin(), static_cast<ptrdiff_t>(named)), ", "),
        named < hosts.size() ? fmt::format(" and {} more", hosts.size() - named) : "", end));
  }
}

}  // namespace paceline
