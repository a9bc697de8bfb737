#include "admin/local_cluster/local_job.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/local_cluster/limits.h"
#include "core/protocol/ledger/settings.h"
#include "runtime/config/certify.h"
#include "runtime/config/files.h"
#include "runtime/config/home.h"
#include "runtime/config/naming.h"
#include "runtime/config/placement.h"
#include "runtime/config/settings.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kControlNodes = 3;  // Of each kind.

// Hands out ports on a random loopback address that is this job's alone. Nobody else listens there
// or connects from there, so the ports stay free while a node is down, with no reservation.
class Ports {
 public:
  Ports() {
    const uint64_t bits = RandomId();
    const auto octet = [bits](int index) { return 1 + (bits >> (16 * index)) % 254; };
    host_ = fmt::format("127.{}.{}.{}", octet(0), octet(1), octet(2));
  }

  // On the address that the job has.
  explicit Ports(const Job& job)
      : host_(ParseAddress(job.servers.front().ListenAddress()).host), taken_(AddressesOf(job)) {}

  std::string Next() {
    // Another program may listen on a port of every address.
    while (taken_.contains(ToString({host_, next_})) || IsInUse(ToString({host_, next_}))) {
      if (++next_ == 0) throw Error("no free port is left on " + host_);
    }
    return ToString({host_, next_++});
  }

 private:
  std::string host_;
  std::set<std::string> taken_;
  uint16_t next_ = 12000;  // Below the ports that the kernel hands out.
};

NodeSpec MakeNode(const Job& job, Ports& ports, const std::string& name, bool http) {
  return {.name = name,
          .address = ports.Next(),
          .http = http ? ports.Next() : "",
          .data_dir = job.file.parent_path() / "data" / name};
}

std::vector<ServerSpec> MakeServers(const Job& job, Ports& ports, const Layout& layout,
                                    uint32_t number) {
  std::vector<ServerSpec> servers;
  const auto add = [&](const std::string& name, std::optional<uint32_t> shard) {
    servers.push_back({MakeNode(job, ports, NameInLayout(name, number), true), shard});
    servers.back().layout = number;
  };
  for (uint32_t i = 0; i < layout.shards * layout.replicas; ++i)
    add(ReplicaName(i / layout.replicas, i % layout.replicas), i / layout.replicas);
  for (uint32_t i = 0; i < layout.spares; ++i) add(SpareName(i), std::nullopt);
  return servers;
}

void AddNodes(const Layout& layout, Job& job) {
  CheckLayout(layout);
  RequireRoomFor(layout.shards * layout.replicas + layout.spares + 2 * kControlNodes, 0);
  Ports ports;
  for (uint32_t i = 0; i < kControlNodes; ++i) {
    job.coordinators.push_back(MakeNode(job, ports, CoordinatorName(i), true));
    job.etcd_members.push_back({MakeNode(job, ports, EtcdMemberName(i), false), ports.Next()});
  }
  job.servers = MakeServers(job, ports, layout, 0);
}

// Mutual TLS closes etcd to the machine's other users.
void SecureEtcd(Job& job) {
  job.etcd.endpoints = job.EtcdMemberUrls();
  job.etcd.tls = CertifyEtcd(job);
}

template <typename T>
void RequireSame(std::string_view option, const std::optional<T>& wanted, const T& actual) {
  if (!wanted || *wanted == actual) return;
  throw InvalidArgument(fmt::format("this job was made with {0} {1}, so it cannot have {0} {2}",
                                    option, actual, *wanted));
}

}  // namespace

Layout ClusterShape::ApplyTo(Job& job, Layout layout) const {
  job.durability = durability.value_or(job.durability);
  job.initial_bound = bound.value_or(job.initial_bound);
  job.initial_settings = settings;
  layout.shards = shards.value_or(layout.shards);
  layout.replicas = replicas.value_or(layout.replicas);
  layout.spares = spares.value_or(layout.spares);
  return layout;
}

Job MakeLocalJob(const fs::path& folder, const ClusterShape& shape) {
  // Until the job file is there, this says that the other files are ours, and of no job yet.
  const fs::path unfinished = folder / "job.unfinished";
  if (exists(unfinished) && !exists(folder / "data")) {
    for (const char* left : {"secret", kEtcdTlsFolder}) remove_all(folder / left);
  }
  for (const char* taken : {"data", "secret", kEtcdTlsFolder}) {
    if (!exists(folder / taken)) continue;
    throw InvalidArgument(fmt::format("{} holds no job, but its '{}' is in the way of a new one",
                                      folder.string(), taken));
  }
  Job job{.file = folder / kJobFileName,
          .secret_file = folder / "secret",
          .credentials = {.job_id = NewJobId(RandomId()), .secret = NewSecret()}};
  AddNodes(shape.ApplyTo(job), job);
  if (shape.edit) shape.edit(job);
  CheckJob(job);
  WritePrivateFile(unfinished, "");
  SecureEtcd(job);
  SaveJob(job);
  remove(unfinished);
  return job;
}

void AddNextLocalServers(uint32_t shards, Job& job) {
  const Layout layout = LayoutLike(job, shards);
  CheckLayout(layout);
  RequireRoomFor(layout.shards * layout.replicas + layout.spares, 0);
  Ports ports(job);
  job.next_servers = MakeServers(job, ports, layout, job.next_layout);
}

void GiveNewIdentity(Job& job) {
  const fs::path folder = job.file.parent_path();
  job.former_ids.push_back(std::exchange(job.credentials.job_id, NewJobId(RandomId())));
  job.credentials.secret = NewSecret();
  job.secret_file = folder / "secret";

  Ports ports;
  const auto move = [&](NodeSpec& node) {
    node.address = ports.Next();
    node.listen.clear();
    if (!node.http.empty()) node.http = ports.Next();
  };
  std::ranges::for_each(job.coordinators, move);
  std::ranges::for_each(job.servers, move);
  std::ranges::for_each(job.next_servers, move);
  for (EtcdMemberSpec& member : job.etcd_members) {
    move(member);
    member.peer_address = ports.Next();
    member.peer_listen.clear();
  }
  job.etcd = {};
  remove_all(folder / kEtcdTlsFolder);
  SecureEtcd(job);
  SaveJob(job);
}

void CheckAgrees(const ClusterShape& shape, const Job& job) {
  if (shape.shards && *shape.shards != job.ShardCount() &&
      *shape.shards != job.Next().ShardCount()) {
    throw InvalidArgument(
        fmt::format("this job was made with --shards {0}, or moved to that, so it cannot have "
                    "--shards {1}. Once it is up, `paceline reshard {1}` changes that",
                    job.ShardCount(), *shape.shards));
  }
  RequireSame("--replicas", shape.replicas, static_cast<uint32_t>(job.ShardNodes()[0].size()));
  RequireSame("--spares", shape.spares, static_cast<uint32_t>(job.SpareNodes().size()));
  if (shape.durability) {
    RequireSame("--durability", {NameOf(*shape.durability)}, NameOf(job.durability));
  }
  if (shape.bound && *shape.bound != job.initial_bound) {
    throw InvalidArgument(
        fmt::format("this job was made with --mode {}; `paceline mode {}` changes its mode",
                    FormatMode(job.initial_bound), FormatMode(*shape.bound)));
  }
  pb::Settings settings = DefaultSettings();
  settings.MergeFrom(job.initial_settings);
  const auto made_with = ListSettings(settings);
  for (const auto& setting : ListSettings(shape.settings)) {
    if (std::ranges::find(made_with, setting) != made_with.end()) continue;
    throw InvalidArgument(
        fmt::format("this job was not made with {0} {1}; `paceline set {0}={1}` changes it",
                    setting.first, setting.second));
  }
}

}  // namespace paceline
