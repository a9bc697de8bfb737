// What a job file says: who a job's nodes are, where they listen, and how to prove oneself to them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/protocol/hosts/etcd_seats.h"
#include "core/protocol/wire/bound_range.h"
#include "core/protocol/wire/ledger.pb.h"
#include "paceline/errors.h"
#include "runtime/etcd/client.h"
#include "runtime/net/credentials.h"

namespace paceline {

constexpr BoundRange kAutoMode(3, 8);  // Unless it names its range.

enum class Durability : uint8_t { kDisk, kMemory };

enum class NodeKind : uint8_t { kEtcd, kCoordinator, kServer };

// Addresses are "host:port".
struct NodeSpec {
  std::string name;
  std::string address;  // Where others reach it.
  std::string listen;   // Where it listens, if that differs.
  std::string http;     // Where it serves metrics, health and the dashboard; empty for nowhere.
  std::string zone;
  std::filesystem::path data_dir;
  bool spare = false;   // Of a coordinator or a member of etcd. A spare server has no shard.
  uint32_t layout = 0;  // A server's. See Job.

  const std::string& ListenAddress() const { return listen.empty() ? address : listen; }
  pb::Node ToProto() const;
};

struct ServerSpec : NodeSpec {
  std::optional<uint32_t> shard;  // None for a spare.
};

// A member of the etcd that `paceline up` or `paceline host` runs.
struct EtcdMemberSpec : NodeSpec {
  std::string peer_address;
  std::string peer_listen;

  const std::string& PeerListenAddress() const {
    return peer_listen.empty() ? peer_address : peer_listen;
  }
};

// What each server may use. 0 lets it choose.
struct Resources {
  uint32_t network_threads = 0;
  uint32_t compute_threads = 0;
  uint64_t memory_bytes = 0;
  bool shared_cgroup = false;  // With the host's other servers. Not in the job file.
};

struct Job {
  static constexpr int kFormat = 1;
  static constexpr uint32_t kMaxShards = 1024;
  static constexpr uint32_t kMaxReplicas = 7;

  std::filesystem::path file;         // Absolute, like every path here, until EnterFolder.
  std::filesystem::path secret_file;  // Empty if the secret stands in the job file.
  Credentials credentials;
  std::vector<std::string> former_ids;  // Of the jobs that its folder was copied from.

  EtcdOptions etcd;  // Only coordinators need it.
  std::vector<EtcdMemberSpec> etcd_members;
  bool etcd_on_hosts = false;           // `paceline host` runs the members.
  std::vector<std::string> etcd_flags;  // Added to their command lines.
  std::vector<NodeSpec> coordinators;
  std::vector<ServerSpec> servers;
  // Each reshard gives the job other servers, under a higher number. The job itself knows which it
  // has, and may have moved to the next ones already.
  uint32_t layout = 0;
  uint32_t next_layout = 0;  // 0 unless a reshard has been prepared.
  std::vector<ServerSpec> next_servers;

  Durability durability = Durability::kDisk;
  Resources resources;
  // What the job starts with. From then on the ledger decides.
  BoundRange initial_bound = kAutoMode;
  pb::Settings initial_settings;

  // Whether `paceline up` runs it, from its folder.
  bool IsLocal() const { return !etcd_members.empty() && !etcd_on_hosts; }
  std::vector<std::string> EtcdMemberUrls() const;
  std::vector<EtcdCandidate> EtcdCandidates() const;
  uint32_t ShardCount() const;
  bool HasLinks() const;  // Whether any server is off loopback.
  std::vector<pb::Node> CoordinatorNodes() const;
  std::vector<std::vector<pb::Node>> ShardNodes() const;  // Each shard's replicas, by slot.
  std::vector<pb::Node> SpareNodes() const;
  std::vector<ServerSpec> ServersOfBothLayouts() const;
  // The job once it has moved to its next servers.
  Job Next() const;
  pb::Layout LayoutProto() const;
  // Each throws InvalidArgument if there is no such node.
  const ServerSpec& FindServer(std::string_view name) const;
  const NodeSpec& FindCoordinator(std::string_view name) const;
};

// `path` is a job file, or a folder that holds one under this name.
constexpr std::string_view kJobFileName = "job.toml";
Job ReadJobFile(const std::filesystem::path& path);
// Also refuses a copy of a local cluster's folder, whose addresses lead to the original.
Job LoadJob(const std::filesystem::path& path);
// Writes `job.file` and `job.secret_file`. Paths below its folder become relative.
void SaveJob(const Job& job);

struct JobMistake : InvalidArgument {
  JobMistake(std::string place, const std::string& problem)
      : InvalidArgument(problem), place(std::move(place)) {}
  std::string place;  // A path into the job file, such as "server[2].name".
};
// Throws JobMistake for a job that cannot run. Loading and saving both call it.
void CheckJob(const Job& job);

// "lockstep", "async", a bound such as "3", "auto", or that with a range, as in "auto:2-6".
BoundRange ParseMode(std::string_view text);
std::string FormatMode(BoundRange mode);
Durability ParseDurability(std::string_view text);
std::string_view NameOf(Durability durability);

}  // namespace paceline
