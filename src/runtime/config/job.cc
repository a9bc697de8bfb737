#include "runtime/config/job.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <regex>
#include <set>

#include "core/base/host_name.h"
#include "core/protocol/ledger/schedule.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

template <typename Spec>
const Spec& FindByName(const std::vector<Spec>& nodes, std::string_view name, const char* kind) {
  const auto found = std::ranges::find(nodes, name, &Spec::name);
  if (found == nodes.end()) {
    throw InvalidArgument(fmt::format("the job has no {} named '{}'", kind, name));
  }
  return *found;
}

// Names end up in paths, metric labels and etcd keys.
void CheckName(const std::string& place, const std::string& name, const char* kind) {
  constexpr size_t kMaxLength = 64;
  static const std::regex kName("[A-Za-z0-9][A-Za-z0-9._-]*");
  if (name.size() > kMaxLength || !std::regex_match(name, kName)) {
    throw JobMistake(place, fmt::format("{} '{}' must be 1 to {} letters, digits, '.', '_' or '-'",
                                        kind, name, kMaxLength));
  }
}

void CheckAddress(const std::string& place, const std::string& address, std::string_view owner) {
  try {
    ParseAddress(address);
  } catch (const InvalidArgument& error) {
    throw JobMistake(place, fmt::format("{}: {}", owner, error.what()));
  }
}

void CheckNodes(const Job& job) {
  std::set<std::string> names;
  std::set<std::string> addresses;
  const auto check = [&](const NodeSpec& node, const char* list, size_t index) {
    const auto at = [&](const char* key) { return fmt::format("{}[{}].{}", list, index, key); };
    CheckName(at("name"), node.name, "the node name");
    CheckAddress(at("address"), node.address, node.name);
    CheckAddress(at("listen"), node.ListenAddress(), node.name);
    if (!node.http.empty()) CheckAddress(at("http"), node.http, node.name);
    if (!names.insert(node.name).second) {
      throw JobMistake(at("name"), fmt::format("two nodes are named '{}'", node.name));
    }
    if (!addresses.insert(node.address).second) {
      throw JobMistake(at("address"), fmt::format("two nodes have the address {}", node.address));
    }
  };
  for (size_t i = 0; i < job.etcd_members.size(); ++i) {
    const EtcdMemberSpec& member = job.etcd_members[i];
    const std::string at = fmt::format("etcd.member[{}].", i);
    check(member, "etcd.member", i);
    if (job.etcd_on_hosts && member.http.empty()) {
      throw JobMistake(
          at + "name",
          member.name + " needs an 'http' address, where the other members' hosts ask about it");
    }
    CheckAddress(at + "peer_address", member.peer_address, member.name);
    CheckAddress(at + "peer_listen", member.PeerListenAddress(), member.name);
  }
  for (size_t i = 0; i < job.coordinators.size(); ++i) check(job.coordinators[i], "coordinator", i);
  for (size_t i = 0; i < job.servers.size(); ++i) check(job.servers[i], "server", i);
  for (size_t i = 0; i < job.next_servers.size(); ++i) check(job.next_servers[i], "next_server", i);
}

void CheckSpareMembers(const Job& job) {
  for (size_t i = 0; i < job.etcd_members.size(); ++i) {
    const EtcdMemberSpec& member = job.etcd_members[i];
    if (!member.spare) continue;
    const auto refuse = [&](std::string_view need) {
      throw JobMistake(fmt::format("etcd.member[{}].spare", i),
                       fmt::format("{} can be a spare only {}", member.name, need));
    };
    const auto is_beside = [&](const NodeSpec& node) {
      return OnOneHost(node.address, member.address);
    };
    if (!job.etcd_on_hosts || job.etcd.endpoints != job.EtcdMemberUrls())
      refuse("with `on_hosts = true`, and no `endpoints`");
    if (std::ranges::count(job.etcd_members, false, &NodeSpec::spare) < 3)
      refuse("beside three members that are none, since a majority must let it in");
    if (std::ranges::none_of(job.coordinators, is_beside))
      refuse("on a host with a [[coordinator]], which shows that the host is up");
  }
}

void CheckEndpoints(const std::vector<std::string>& urls) {
  for (size_t i = 0; i < urls.size(); ++i) {
    const std::string place = fmt::format("etcd.endpoints[{}]", i);
    const std::string& url = urls[i];
    if (!url.starts_with("http://") && !url.starts_with("https://")) {
      throw JobMistake(place, fmt::format("the etcd endpoint '{}' must be https://HOST:PORT", url));
    }
    CheckAddress(place, url.substr(url.find("//") + 2), "etcd");
  }
}

void CheckShards(const Job& job, const char* list) {
  // The first server of the shard, or else of a higher one.
  const auto place_of = [&](uint32_t shard) {
    auto server = std::ranges::find(job.servers, std::optional(shard), &ServerSpec::shard);
    if (server == job.servers.end()) {
      server = std::ranges::find_if(job.servers, [&](const auto& s) { return s.shard > shard; });
    }
    return fmt::format("{}[{}].shard", list, server - job.servers.begin());
  };
  for (const ServerSpec& server : job.servers) {
    if (server.shard >= Job::kMaxShards) {
      throw JobMistake(place_of(Job::kMaxShards),
                       fmt::format("a job has at most {} shards", Job::kMaxShards));
    }
  }
  const auto shards = job.ShardNodes();
  if (shards.empty()) throw JobMistake(list, "a job needs a server for shard 0");
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].size() != shards[0].size() || shards[shard].empty() ||
        shards[shard].size() > Job::kMaxReplicas) {
      throw JobMistake(
          place_of(shard),
          fmt::format("shard {} has {} servers, but each needs the same number, from 1 to {}",
                      shard, shards[shard].size(), Job::kMaxReplicas));
    }
  }
}

}  // namespace

pb::Node NodeSpec::ToProto() const {
  pb::Node node;
  node.set_name(name);
  node.set_address(address);
  node.set_zone(zone);
  node.set_layout(layout);
  return node;
}

std::vector<std::string> Job::EtcdMemberUrls() const {
  std::vector<std::string> urls(etcd_members.size());
  std::ranges::transform(etcd_members, urls.begin(),
                         [](const NodeSpec& member) { return "https://" + member.address; });
  return urls;
}

std::vector<EtcdCandidate> Job::EtcdCandidates() const {
  std::vector<EtcdCandidate> candidates(etcd_members.size());
  std::ranges::transform(etcd_members, candidates.begin(), [](const NodeSpec& member) {
    return EtcdCandidate{member.ToProto(), member.spare};
  });
  return candidates;
}

bool Job::HasLinks() const {
  return std::ranges::any_of(servers, [](const ServerSpec& server) {
    return !IsLoopback(ParseAddress(server.address).host);
  });
}

uint32_t Job::ShardCount() const {
  uint32_t count = 0;
  for (const ServerSpec& server : servers) {
    if (server.shard) count = std::max(count, *server.shard + 1);
  }
  return count;
}

std::vector<pb::Node> Job::CoordinatorNodes() const {
  std::vector<pb::Node> nodes(coordinators.size());
  std::ranges::transform(coordinators, nodes.begin(), &NodeSpec::ToProto);
  return nodes;
}

std::vector<std::vector<pb::Node>> Job::ShardNodes() const {
  std::vector<std::vector<pb::Node>> shards(ShardCount());
  for (const ServerSpec& server : servers) {
    if (server.shard) shards[*server.shard].push_back(server.ToProto());
  }
  return shards;
}

std::vector<pb::Node> Job::SpareNodes() const {
  std::vector<pb::Node> spares;
  for (const ServerSpec& server : servers) {
    if (!server.shard) spares.push_back(server.ToProto());
  }
  return spares;
}

std::vector<ServerSpec> Job::ServersOfBothLayouts() const {
  std::vector<ServerSpec> both = servers;
  both.insert(both.end(), next_servers.begin(), next_servers.end());
  return both;
}

Job Job::Next() const {
  Job next = *this;
  next.servers = std::exchange(next.next_servers, {});
  next.layout = std::exchange(next.next_layout, 0);
  return next;
}

pb::Layout Job::LayoutProto() const {
  pb::Layout proto;
  proto.set_number(layout);
  for (const std::vector<pb::Node>& shard : ShardNodes())
    proto.add_shards()->mutable_replicas()->Add(shard.begin(), shard.end());
  for (pb::Node& spare : SpareNodes()) *proto.add_spares() = std::move(spare);
  return proto;
}

const ServerSpec& Job::FindServer(std::string_view name) const {
  return FindByName(servers, name, "server");
}

const NodeSpec& Job::FindCoordinator(std::string_view name) const {
  return FindByName(coordinators, name, "coordinator");
}

void CheckJob(const Job& job) {
  CheckName("id", job.credentials.job_id, "the job id");
  if (job.coordinators.empty()) throw JobMistake("coordinator", "a job needs a coordinator");
  CheckNodes(job);
  CheckSpareMembers(job);
  CheckEndpoints(job.etcd.endpoints);
  CheckShards(job, "server");
  if (job.next_layout == 0 && job.next_servers.empty()) return;
  if (job.next_layout <= job.layout)
    throw JobMistake("next_layout",
                     "`[[next_server]]` needs a `next_layout` that is above `layout`");
  CheckShards(job.Next(), "next_server");
}

BoundRange ParseMode(std::string_view text) {
  constexpr std::string_view kAutoWithRange = "auto:";
  if (text == "lockstep") return kLockstep;
  if (text == "async") return kAsync;
  if (text == "auto") return kAutoMode;
  const auto parse_bound = [text](std::string_view digits, int64_t least) {
    int64_t bound = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), bound);
    if (error == std::errc() && end == digits.end() && bound >= least && bound <= kMaxBound)
      return bound;
    throw InvalidArgument(
        fmt::format("a mode is lockstep, async, auto, auto with a rising range from 1 up such as "
                    "auto:2-6, or a bound from 0 to {}, not '{}'",
                    kMaxBound, text));
  };
  if (!text.starts_with(kAutoWithRange)) return parse_bound(text, 0);
  const std::string_view range = text.substr(kAutoWithRange.size());
  const size_t dash = range.find('-');
  const int64_t least = parse_bound(range.substr(0, dash), 1);
  return {least, parse_bound(dash == std::string_view::npos ? "" : range.substr(dash + 1), least)};
}

// The range is spelled out, so that a stored job keeps it if the default changes.
std::string FormatMode(BoundRange mode) {
  if (mode.is_auto()) return fmt::format("auto:{}-{}", mode.least, mode.most);
  if (mode == kLockstep) return "lockstep";
  return mode == kAsync ? "async" : std::to_string(mode.least);
}

Durability ParseDurability(std::string_view text) {
  if (text == "disk") return Durability::kDisk;
  if (text == "memory") return Durability::kMemory;
  throw InvalidArgument(fmt::format("durability is disk or memory, not '{}'", text));
}

std::string_view NameOf(Durability durability) {
  return durability == Durability::kDisk ? "disk" : "memory";
}

}  // namespace paceline
