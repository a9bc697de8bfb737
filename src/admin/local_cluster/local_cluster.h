#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admin/process/process.h"
#include "core/base/file_watch.h"
#include "runtime/config/job.h"
#include "runtime/config/placement.h"
#include "runtime/storage/file.h"

namespace paceline {

// What a new job is made with. On an existing job, whatever is set here must agree with it.
struct ClusterShape {
  std::optional<uint32_t> shards;    // Default 2.
  std::optional<uint32_t> replicas;  // Default 3.
  std::optional<uint32_t> spares;    // Default 0.
  std::optional<BoundRange> bound;
  std::optional<Durability> durability;
  pb::Settings settings;
  // Edits a new job before it is saved: its resources, say, or a node's `address` and `listen`, to
  // put a proxy or a network namespace in front of it.
  std::function<void(Job&)> edit;

  // Gives a new job its durability, mode and settings, and returns `layout` with the counts set.
  Layout ApplyTo(Job& job, Layout layout = {}) const;
};

// Nodes are named etcd0, coordinator0, shard0-a (-b, -c) and spare0.
struct LocalNode : NodeSpec {
  NodeKind kind = NodeKind::kServer;
  std::optional<uint32_t> shard;  // In the job file. The status says who holds a slot now.
  std::filesystem::path log;
};

std::string LastLogLines(const LocalNode& node, size_t count);

struct LaunchOptions {
  // Nodes die with this object or this process, even on SIGKILL. Otherwise they stay.
  bool owned = true;
  // Edits how a node is started, each time: adds environment, or a wrapper that ends in exec.
  std::function<void(const LocalNode&, Launch&)> edit;
};

struct DownOptions {
  bool force = false;  // Stop even what cannot be saved.
  Duration save_timeout = 1h;
};

// A job whose nodes are processes on this machine, and whose state is all in one folder. Any number
// of these, in any processes, may manage one folder. One thread at a time may use each.
class LocalCluster {
 public:
  // Makes the job, unless the folder holds one already. A copy of a folder becomes a job of its
  // own. Starts nothing. Only the result of the call that made a job founds it, in Up.
  static LocalCluster Create(const std::filesystem::path& folder, const ClusterShape& shape = {},
                             LaunchOptions options = {});
  static LocalCluster Open(const std::filesystem::path& folder, LaunchOptions options = {});

  LocalCluster(LocalCluster&& other) noexcept;
  LocalCluster& operator=(LocalCluster&&) = delete;
  ~LocalCluster();

  // Starts whichever nodes are not running, and returns once the job can take pushes.
  void Up(Duration timeout = 120s);
  // Leaves a process behind that restarts dead nodes, until Down.
  void StartSupervisor();
  // Leaves a process that saves checkpoints in the job's folder, and one more when it is stopped,
  // unless there is one already.
  void StartCheckpoints(Duration every);
  // Stops that process, and records the interval that the operator wants until Down. 0 is never.
  void SetCheckpointSeconds(double seconds);
  std::optional<double> CheckpointSeconds() const;
  // Runs that process's command again, if it has ended without being stopped.
  void ReviveCheckpoints(std::vector<std::string> command);
  // Stops every node in good order. Without a log, it first has every replica save, and if one
  // cannot, it throws Error and leaves the job running. Returns why data may be lost, or nothing.
  std::string Down(const DownOptions& options = {});

  // Reads the job file again if it has changed, as a reshard does. Returns whether it has.
  bool FollowJobFile();
  // Says that this object's owner starts the job's next servers, as long as the result lives.
  std::unique_ptr<File> ClaimNextServers() const;
  // Starts those that are not running, unless another process has claimed that.
  void StartNextServers(bool has_claim = false);
  // Marks servers that are about to leave the job file. RemoveRetired ends and deletes those that
  // have, or without `running_too` those that have ended already.
  void MarkAsRetired(const std::vector<ServerSpec>& servers) const;
  void RemoveRetired(bool running_too);

  const Job& job() const { return job_; }
  // What paceline::connect and --job take.
  std::string path() const { return job_.file.parent_path(); }
  const std::vector<LocalNode>& nodes() const { return nodes_; }
  const LocalNode& node(std::string_view name) const;

  // None if the node is not running. A paused one is running.
  std::optional<pid_t> Pid(std::string_view name) const;
  std::optional<Process> Find(std::string_view name) const;
  void Signal(std::string_view name, int signal) const;
  // Has a server without a log write what it holds. Throws Error if it cannot.
  void Save(std::string_view name, Duration timeout) const;
  // Each returns once the process has ended: Stop after SIGTERM, Kill after SIGKILL.
  void Stop(std::string_view name);
  void Kill(std::string_view name);
  // Starts the node from its data unless it is running, and does not wait for it. An etcd member is
  // added afresh by the others, or if they have no majority founds a new etcd with those that run.
  void Start(std::string_view name);
  // Starts all of etcd's members in that way, and no other node.
  void StartEtcd();
  // Deletes the data of a node that is not running.
  void Wipe(std::string_view name);

  // From the active coordinator. Throws Unavailable if there is none in time.
  pb::Status Status(Duration timeout = 10s) const;
  // Wait for an active coordinator, then name it, or a shard's primary.
  std::string ActiveCoordinator() const;
  std::string Primary(uint32_t shard) const;
  // The etcd member that leads; none if no running member says that it does.
  std::optional<std::string> EtcdLeader() const;
  // Returns once the job can commit and every running replica has caught up.
  void WaitUntilHealthy(Duration timeout = 120s) const;

 private:
  class EtcdStarter;

  static constexpr std::string_view kStartedBefore = ".started";  // Marks an etcd member in run/.
  static constexpr std::string_view kInterval = ".every";         // Of the checkpointer, in run/.

  LocalCluster(Job job, LaunchOptions options);
  std::filesystem::path RunFile(std::string_view name, std::string_view extension) const;
  void RequireDataIfFounded() const;
  // Takes what the replicas of a moved job have rescued. Refuses if any run, or steps may be lost.
  void CatchUpAfterMove() const;
  void Spawn(const LocalNode& node, Launch launch);
  // With the folder locked.
  void StartCompanion(std::string_view name, std::vector<std::string> arguments);
  // local_cluster_copy.cc
  void ClaimFolder();
  void SeparateFromOriginal();

  void MakeFolders() const;
  void ListNodes();
  // False if it was running. Not for an etcd member.
  bool StartUnlessRunning(const LocalNode& node);
  std::vector<std::string> Running(NodeKind kind) const;
  // Returns what could not be saved because no replica holds it.
  std::string SaveEveryShard(Duration timeout) const;
  void StopAll(NodeKind kind, int signal);
  void WaitUntilUp(const std::vector<const LocalNode*>& started, Duration timeout) const;
  bool EtcdSettled(const std::vector<const LocalNode*>& started) const;
  EtcdHealth EtcdHealthOf(const NodeSpec& member) const;

  Job job_;
  LaunchOptions options_;
  std::vector<LocalNode> nodes_;
  FileWatch job_file_{{job_.file}};
  // Set from the making of the job until its founding. It marks the job file, so that another `up`
  // can tell a founding under way from one that was cut short.
  std::unique_ptr<File> founder_;
};

}  // namespace paceline
