#include "runtime/config/placement.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <tuple>

#include "core/base/host_name.h"
#include "runtime/config/files.h"
#include "runtime/config/naming.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

constexpr uint32_t kCoordinators = 3;
constexpr uint32_t kEtcdMembers = 3;
// Every replica reports to every coordinator, and a client that has lost one calls them all.
constexpr size_t kMostSpareControlHosts = 6;

struct Site : HostSpec {
  uint32_t nodes = 0;
  uint32_t servers = 0;
  uint32_t primaries = 0;
  std::set<uint32_t> taken_ports;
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
  uint32_t port = layout.first_port + 2 * site.nodes++;
  while (site.taken_ports.contains(port) || site.taken_ports.contains(port + 1)) port += 2;
  site.taken_ports.insert({port, port + 1});
  CheckRange("each port", port + 1, 2, std::numeric_limits<uint16_t>::max());
  return {.name = name,
          .address = ToString({site.host, static_cast<uint16_t>(port)}),
          .http = ToString({site.host, static_cast<uint16_t>(port + 1)}),
          .zone = site.zone,
          .data_dir = layout.data_dir / name};
}

std::vector<Site> SitesOf(const std::vector<HostSpec>& hosts) {
  if (hosts.empty()) throw InvalidArgument("the list names no host");
  std::vector<Site> sites;
  sites.reserve(hosts.size());
  for (const HostSpec& host : hosts) sites.push_back({host});
  return sites;
}

std::vector<ServerSpec> PlaceServers(std::vector<Site>& sites, const Layout& layout,
                                     uint32_t number) {
  std::set<std::string> zones;
  for (const Site& site : sites) zones.insert(site.zone);
  std::vector<ServerSpec> servers;
  const auto add = [&](Site& site, const std::string& name, std::optional<uint32_t> shard) {
    servers.push_back({NodeOn(site, NameInLayout(name, number), layout), shard});
    servers.back().layout = number;
  };
  for (uint32_t shard = 0; shard < layout.shards; ++shard) {
    std::vector<Site*> group = ChooseGroup(sites, layout.replicas);
    RequireSurvivable(group, sites.size(), zones.size());
    std::ranges::stable_sort(group, {}, &Site::primaries);
    ++group[0]->primaries;
    // The coordinator prefers this slot for the shard's primary.
    std::swap(group[0], group[shard % layout.replicas]);
    for (uint32_t slot = 0; slot < layout.replicas; ++slot) {
      add(*group[slot], ReplicaName(shard, slot), shard);
      ++group[slot]->servers;
    }
  }
  size_t spare = 0;
  for (Site* site : ChooseGroup(sites, layout.spares)) add(*site, SpareName(spare++), std::nullopt);
  return servers;
}

NodeSpec& AddCoordinator(Site& site, const Layout& layout, Job& job) {
  job.coordinators.push_back(NodeOn(site, CoordinatorName(job.coordinators.size()), layout));
  return job.coordinators.back();
}

NodeSpec& AddEtcdMember(Site& site, const Layout& layout, Job& job) {
  const std::string name = EtcdMemberName(job.etcd_members.size());
  job.etcd_members.push_back({NodeOn(site, name, layout), NodeOn(site, name, layout).address});
  job.etcd.endpoints = job.EtcdMemberUrls();
  return job.etcd_members.back();
}

void AddSpareControl(const std::vector<Site*>& sites, const Layout& layout, Job& job) {
  size_t added = 0;
  for (Site* site : sites) {
    const auto is_there = [&](const NodeSpec& node) { return HostOf(node.address) == site->host; };
    const uint32_t nodes_before = site->nodes;
    if (std::ranges::none_of(job.coordinators, is_there))
      AddCoordinator(*site, layout, job).spare = true;
    if (job.etcd_members.size() >= kEtcdMembers && std::ranges::none_of(job.etcd_members, is_there))
      AddEtcdMember(*site, layout, job).spare = true;
    if (site->nodes > nodes_before && ++added == kMostSpareControlHosts) return;
  }
}

void PlaceSpareServers(std::vector<Site>& machines, const std::vector<Site>& others,
                       const Layout& layout, uint32_t number, std::vector<ServerSpec>& servers) {
  const uint32_t most = std::ranges::max(others, {}, &Site::servers).servers;
  for (size_t machine = 0; machine < machines.size(); ++machine) {
    for (uint32_t i = 0; i < most; ++i) {
      const std::string name = NameInLayout(SpareName(machine, i), number);
      servers.push_back({NodeOn(machines[machine], name, layout)});
      servers.back().layout = number;
    }
  }
}

std::vector<Site> PlaceSpareHosts(const std::vector<Site>& others, const Layout& layout, Job& job) {
  std::vector<Site> sites;
  for (const HostSpec& host : layout.spare_hosts) {
    if (std::ranges::count(others, host.host, &Site::host) > 0)
      throw InvalidArgument(fmt::format("the spare host {} is among the others too", host.host));
    sites.push_back({host});
  }
  PlaceSpareServers(sites, others, layout, 0, job.servers);
  return sites;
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
  std::vector<Site> sites = SitesOf(hosts);
  for (Site* site : ChooseGroup(sites, kCoordinators)) AddCoordinator(*site, layout, job);
  job.servers = PlaceServers(sites, layout, 0);
  if (job.etcd_on_hosts) {
    for (Site* site : ChooseGroup(sites, sites.size() < kEtcdMembers ? 1 : kEtcdMembers))
      AddEtcdMember(*site, layout, job);
  }
  std::vector<Site> spare_sites = PlaceSpareHosts(sites, layout, job);
  std::vector<Site*> with_spares;
  with_spares.reserve(job.servers.size());
  for (Site& site : spare_sites) with_spares.push_back(&site);
  for (const pb::Node& spare : job.SpareNodes()) {
    const auto site = std::ranges::find(sites, HostOf(spare.address()), &Site::host);
    if (site != sites.end()) with_spares.push_back(&*site);
  }
  AddSpareControl(with_spares, layout, job);
}

void PlaceNextServers(const std::vector<HostSpec>& hosts, uint32_t shards,
                      const std::set<std::string>& gone, Job& job) {
  Layout layout = LayoutLike(job, shards);
  CheckLayout(layout);
  std::vector<Site> sites = SitesOf(hosts);
  std::vector<Site> spare_sites;
  std::set<std::string_view> in_use;
  std::set<std::string_view> had_slots;
  for (const HostSpec& host : hosts) in_use.insert(host.host);
  for (const ServerSpec& server : job.servers) {
    if (!server.shard) continue;
    (gone.contains(server.name) ? had_slots : in_use).insert(HostOf(server.address));
  }
  for (const ServerSpec& server : job.servers) {
    const std::string host(HostOf(server.address));
    const bool is_gone = gone.contains(server.name);
    if (in_use.contains(host) || (is_gone && had_slots.contains(host))) continue;
    --layout.spares;
    if (!is_gone && std::ranges::count(spare_sites, host, &Site::host) == 0)
      spare_sites.push_back({{host, server.zone}});
  }
  for (const std::string& text : AddressesOf(job)) {
    const Address address = ParseAddress(text);
    for (std::vector<Site>* some : {&sites, &spare_sites}) {
      const auto site = std::ranges::find(*some, address.host, &Site::host);
      if (site != some->end()) site->taken_ports.insert(address.port);
    }
  }
  job.next_servers = PlaceServers(sites, layout, job.next_layout);
  PlaceSpareServers(spare_sites, sites, layout, job.next_layout, job.next_servers);
}

void RequireOwnFolders(const Job& job, const std::vector<ServerSpec>& leaving) {
  std::multimap<std::string, NodeSpec, std::less<>> staying;  // By host.
  const auto add = [&](const NodeSpec& node) {
    if (std::ranges::count(leaving, node.name, &NodeSpec::name) == 0)
      staying.emplace(HostOf(node.address), node);
  };
  std::ranges::for_each(job.etcd_members, add);
  std::ranges::for_each(job.ServersOfBothLayouts(), add);
  for (const ServerSpec& server : leaving) {
    const auto require_outside = [&](const std::filesystem::path& path, const std::string& what) {
      if (RelativeIfBelow(path, server.data_dir).is_absolute()) return;
      throw InvalidArgument(fmt::format(
          "{} is in {}, the folder of {}, and would be deleted with it after a reshard. Move one "
          "of them, and change its `data_dir` in the job file",
          what, server.data_dir.string(), server.name));
    };
    require_outside(job.file, "the job file");
    const auto [first, last] = staying.equal_range(HostOf(server.address));
    for (const auto& [host, node] : std::ranges::subrange(first, last))
      require_outside(node.data_dir, "the data of " + node.name);
  }
}

Layout LayoutLike(const Job& job, uint32_t shards) {
  Layout layout{.shards = shards,
                .replicas = static_cast<uint32_t>(job.ShardNodes().front().size()),
                .spares = static_cast<uint32_t>(job.SpareNodes().size()),
                .first_port = std::numeric_limits<uint16_t>::max(),
                .data_dir = job.servers.front().data_dir.parent_path()};
  for (const std::string& address : AddressesOf(job))
    layout.first_port = std::min(layout.first_port, ParseAddress(address).port);
  return layout;
}

std::set<std::string> AddressesOf(const Job& job) {
  std::set<std::string> addresses;
  const auto add = [&](const NodeSpec& node) {
    addresses.insert({node.address, node.listen, node.http});
  };
  std::ranges::for_each(job.coordinators, add);
  std::ranges::for_each(job.ServersOfBothLayouts(), add);
  for (const EtcdMemberSpec& member : job.etcd_members) {
    add(member);
    addresses.insert({member.peer_address, member.peer_listen});
  }
  addresses.erase("");
  return addresses;
}

}  // namespace paceline
