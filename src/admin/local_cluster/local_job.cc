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

  std::string Next() {
    // Another program may listen on a port of every address.
    while (IsInUse(ToString({host_, next_}))) {
      if (++next_ == 0) throw Error("no free port is left on " + host_);
    }
    return ToString({host_, next_++});
  }

 private:
  std::string host_;
  uint16_t next_ = 12000;  // Below the ports that the kernel hands out.
};

void AddNodes(const Layout& layout, Job& job) {
  CheckLayout(layout);
  const uint32_t replicas = layout.replicas;
  RequireRoomFor(layout.shards * replicas + layout.spares + 2 * kControlNodes, 0);

  Ports ports;
  const auto node = [&](const std::string& name, bool http) {
    return NodeSpec{.name = name,
                    .address = ports.Next(),
                    .http = http ? ports.Next() : "",
                    .data_dir = job.file.parent_path() / "data" / name};
  };
  for (uint32_t i = 0; i < kControlNodes; ++i) {
    job.coordinators.push_back(node(CoordinatorName(i), true));
    job.etcd_members.push_back({node(EtcdMemberName(i), false), ports.Next()});
  }
  for (uint32_t i = 0; i < layout.shards * replicas; ++i) {
    job.servers.push_back({node(ReplicaName(i / replicas, i % replicas), true), i / replicas});
  }
  for (uint32_t i = 0; i < layout.spares; ++i) job.servers.push_back({node(SpareName(i), true)});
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
  RequireSame("--shards", shape.shards, job.ShardCount());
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
