#include "runtime/config/placement.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>
#include <tuple>

#include "runtime/config/naming.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

constexpr uint32_t kCoordinators = 3;
constexpr uint32_t kEtcdMembers = 3;

struct Site : HostSpec {
  uint32_t nodes = 0;
  uint32_t servers = 0;
  uint32_t primaries = 0;
};

void CheckRange(const char* what, uint32_t value, uint32_t least, uint32_t most) {
  if (value >= least && value <= most) return;
  throw InvalidArgument(fmt::format("{} must be from {} to {}, not {}", what, least, most, value));
}

size_t CountInZone(const std::vector<Site*>& group, const std::string& zone) {
  return std::ranges::count(group, zone, &Site::zone);
}

// The least loaded hosts, in as many different zones as possible.
std::vector<Site*> ChooseGroup(std::vector<Site>& sites, uint32_t size) {
  std::vector<Site*> group;
  const auto cost = [&](const Site& site) {
    return std::tuple(std::ranges::count(group, &site), CountInZone(group, site.zone), site.servers,
                      site.nodes);
  };
  while (group.size() < size) group.push_back(&*std::ranges::min_element(sites, {}, cost));
  return group;
}

void RequireSurvivable(const std::vector<Site*>& group, size_t hosts, size_t zones) {
  if (hosts < group.size()) {
    throw InvalidArgument(
        fmt::format("{0} replicas need {0} hosts, but the list has {1}", group.size(), hosts));
  }
  for (const Site* site : group) {
    if (zones == 1 || group.size() < 3 || 2 * CountInZone(group, site->zone) < group.size())
      continue;
    throw InvalidArgument(
        fmt::format("zone '{}' would hold a shard's majority, so losing it would "
                    "stop the job; list hosts in three zones, or give no zones",
                    site->zone));
  }
}

NodeSpec NodeOn(Site& site, const std::string& name, const Layout& layout) {
  const uint32_t port = layout.first_port + 2 * site.nodes++;
  CheckRange("each port", port + 1, 2, std::numeric_limits<uint16_t>::max());
  return {.name = name,
          .address = ToString({site.host, static_cast<uint16_t>(port)}),
          .http = ToString({site.host, static_cast<uint16_t>(port + 1)}),
          .zone = site.zone,
          .data_dir = layout.data_dir / name};
}

void PlaceEtcd(std::vector<Site>& sites, const Layout& layout, Job& job) {
  for (Site* site : ChooseGroup(sites, sites.size() < kEtcdMembers ? 1 : kEtcdMembers)) {
    const std::string name = EtcdMemberName(job.etcd_members.size());
    job.etcd_members.push_back({NodeOn(*site, name, layout), NodeOn(*site, name, layout).address});
  }
  job.etcd.endpoints = job.EtcdMemberUrls();
}

}  // namespace

std::vector<HostSpec> ParseHosts(std::string_view text) {
  std::vector<HostSpec> hosts;
  for (const auto line : absl::StrSplit(std::string(text), '\n')) {
    std::vector<std::string> words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (words.empty()) continue;
    if (words.size() > 2) {
      throw InvalidArgument(fmt::format("'{}' is not of the form HOST ZONE", std::string(line)));
    }
    words[0] = ParseAddress(words[0] + ":0").host;  // An IPv6 address may be in brackets.
    if (std::ranges::find(hosts, words[0], &HostSpec::host) != hosts.end()) {
      throw InvalidArgument(fmt::format("the host {} is listed twice", words[0]));
    }
    hosts.push_back({words.front(), words.back()});
  }
  return hosts;
}

void CheckLayout(const Layout& layout) {
  CheckRange("shards", layout.shards, 1, Job::kMaxShards);
  CheckRange("replicas", layout.replicas, 1, Job::kMaxReplicas);
  CheckRange("spares", layout.spares, 0, Job::kMaxShards);
}

void PlaceNodes(const std::vector<HostSpec>& hosts, const Layout& layout, Job& job) {
  CheckLayout(layout);
  if (hosts.empty()) throw InvalidArgument("the list names no host");
  std::vector<Site> sites;
  std::set<std::string> zones;
  for (const HostSpec& host : hosts) {
    sites.push_back({host});
    zones.insert(host.zone);
  }
  for (Site* site : ChooseGroup(sites, kCoordinators)) {
    job.coordinators.push_back(NodeOn(*site, CoordinatorName(job.coordinators.size()), layout));
  }
  for (uint32_t shard = 0; shard < layout.shards; ++shard) {
    std::vector<Site*> group = ChooseGroup(sites, layout.replicas);
    RequireSurvivable(group, hosts.size(), zones.size());
    std::ranges::stable_sort(group, {}, &Site::primaries);
    ++group[0]->primaries;
    // The coordinator prefers this slot for the shard's primary.
    std::swap(group[0], group[shard % layout.replicas]);
    for (uint32_t slot = 0; slot < layout.replicas; ++slot) {
      job.servers.push_back({NodeOn(*group[slot], ReplicaName(shard, slot), layout), shard});
      ++group[slot]->servers;
    }
  }
  size_t spare = 0;
  for (Site* site : ChooseGroup(sites, layout.spares)) {
    job.servers.push_back({NodeOn(*site, SpareName(spare++), layout)});
  }
  if (job.etcd_on_hosts) PlaceEtcd(sites, layout, job);
}

}  // namespace paceline
