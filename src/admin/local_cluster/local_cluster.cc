#include "admin/local_cluster/local_cluster.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <span>

#include "admin/local_cluster/etcd_starter.h"
#include "admin/local_cluster/limits.h"
#include "admin/local_cluster/local_job.h"
#include "admin/local_cluster/machine_mark.h"
#include "admin/local_cluster/rescue.h"
#include "admin/local_cluster/saving.h"
#include "admin/process/pid_file.h"
#include "admin/process/poll.h"
#include "core/base/program_names.h"
#include "runtime/config/certify.h"
#include "runtime/config/files.h"
#include "runtime/config/founding.h"
#include "runtime/config/home.h"
#include "runtime/config/rescue_notice.h"
#include "runtime/storage/file.h"
#include "runtime/storage/held_disk.h"

namespace paceline {
namespace {

// The folder may have been moved or copied just now, and its data is of no use without these.
void SyncJobFiles(const Job& job) {
  std::vector<std::filesystem::path> files{job.file, job.secret_file};
  for (const auto& tls : {job.credentials.tls, job.etcd.tls}) {
    if (tls) std::ranges::copy(tls->All(), std::back_inserter(files));
  }
  if (job.etcd.tls) std::ranges::copy(EtcdMemberTls(job).All(), std::back_inserter(files));
  for (const std::filesystem::path& file : files) {
    if (!file.empty()) File(file, O_RDONLY).SyncData();
  }
  File::SyncFolder(job.file.parent_path());
}

namespace fs = std::filesystem;

std::string MovedWhileRunning(const Job& job) {
  return fmt::format("was moved to another file system while its job ran, and lacks {}",
                     job.durability == Durability::kMemory
                         ? "all the steps that are only in its replicas' memory"
                         : "any steps that were saved after its files were copied");
}

// Keeps two commands from making one job, or starting one node, twice.
struct FolderLock : File {
  explicit FolderLock(const fs::path& folder) : File(folder, O_RDONLY | O_DIRECTORY) { Lock(); }
};

// Nothing is left that could tell whether the original saved more. Returns why data may be lost.
std::string GiveUpDeadOriginal(const Job& job, bool is_allowed) {
  if (!HasMachineMark(job) || !HasOutlivedItsOriginal(job) || IsRunningFromItsFolder(job))
    return "";
  std::string loss =
      "it was copied, or moved to another file system, without `paceline down`, and lacks any "
      "steps that were saved after that. The original and its nodes are gone";
  if (is_allowed) return loss;
  throw InvalidArgument(fmt::format(
      "{0} may be out of date: {1}. To go on from what it holds, run `paceline down --force --job "
      "{0}`",
      job.file.parent_path().string(), loss));
}

// Returns why data may be lost, or nothing.
std::string EndLeftBehind(const Job& job, const DownOptions& options) {
  std::vector<Process> processes = LeftBehind(job);
  if (processes.empty() && !HasRescuedFiles(job)) return GiveUpDeadOriginal(job, options.force);
  const bool in_memory = job.durability == Durability::kMemory;
  std::string loss;
  try {
    in_memory ? RescueMemory(job, options.save_timeout) : RescueDeletedFiles(job);
  } catch (const std::exception& failure) {
    loss = fmt::format("it {}, and {}", MovedWhileRunning(job), failure.what());
    if (!options.force) {
      throw Error(fmt::format("{} is not down: {}. `paceline down --force` gives those steps up{}",
                              job.file.parent_path().string(), loss,
                              in_memory ? ", and may leave only the job's checkpoints" : ""));
    }
  }
  StopProcesses(processes, SIGKILL);
  RemoveMachineMarks(job);
  RemoveRescuedFiles(job);
  return loss;
}

}  // namespace

std::string LastLogLines(const LocalNode& node, size_t count) {
  constexpr std::streamoff kTailBytes = 16 << 10;
  std::ifstream log(node.log, std::ios::ate);
  log.seekg(std::max<std::streamoff>(std::streamoff{log.tellg()} - kTailBytes, 0));
  const std::string tail(std::istreambuf_iterator<char>(log), {});
  const std::vector<std::string> lines = absl::StrSplit(tail, '\n', absl::SkipEmpty());
  return fmt::format("{}", fmt::join(std::span(lines).last(std::min(count, lines.size())), "\n"));
}

LocalCluster LocalCluster::Create(const fs::path& folder, const ClusterShape& shape,
                                  LaunchOptions options) {
  if (folder.empty()) throw InvalidArgument("no folder was named for the job");
  std::unique_ptr<File> founder;
  if (!is_regular_file(folder)) {
    MakePrivateFolder(folder);
    const FolderLock lock(folder);
    // A folder that holds other files keeps its permissions. All that we put in it is private.
    if (is_empty(folder)) permissions(folder, fs::perms::owner_all);
    if (!exists(folder / kJobFileName)) {
      founder = std::make_unique<File>(MakeLocalJob(canonical(folder), shape).file, O_RDONLY);
      founder->Mark();
    }
  }
  const LocalCluster cluster = Open(folder, {.owned = false});
  CheckAgrees(shape, cluster.job_);
  cluster.CatchUpAfterMove();
  {
    const FolderLock lock(cluster.path());
    Open(folder, {.owned = false}).ClaimFolder();
  }
  LocalCluster claimed = Open(folder, std::move(options));
  claimed.founder_ = std::move(founder);
  return claimed;
}

LocalCluster LocalCluster::Open(const fs::path& folder, LaunchOptions options) {
  return {ReadJobFile(folder), std::move(options)};
}

LocalCluster::LocalCluster(Job job, LaunchOptions options)
    : job_(std::move(job)), options_(std::move(options)) {
  if (!job_.IsLocal()) {
    throw InvalidArgument(fmt::format(
        "{} is not a local cluster: its nodes are started and stopped on their own hosts",
        job_.file.string()));
  }
  ListNodes();
}

bool LocalCluster::FollowJobFile() {
  if (!job_file_.Changed()) return false;
  job_ = ReadJobFile(job_.file);
  ListNodes();
  return true;
}

void LocalCluster::ListNodes() {
  nodes_.clear();
  const auto add = [&](const NodeSpec& spec, NodeKind kind, std::optional<uint32_t> shard) {
    nodes_.push_back({spec, kind, shard, fs::path(path()) / "logs" / (spec.name + ".log")});
  };
  for (const NodeSpec& member : job_.etcd_members) add(member, NodeKind::kEtcd, {});
  for (const NodeSpec& spec : job_.coordinators) add(spec, NodeKind::kCoordinator, {});
  for (const ServerSpec& server : job_.ServersOfBothLayouts())
    add(server, NodeKind::kServer, server.shard);
}

LocalCluster::LocalCluster(LocalCluster&& other) noexcept
    : job_(std::move(other.job_)),
      options_(std::exchange(other.options_, {.owned = false})),
      nodes_(std::move(other.nodes_)),
      founder_(std::move(other.founder_)) {}

LocalCluster::~LocalCluster() {
  if (!options_.owned) return;
  try {
    Kill(kSupervisor);
    if (auto checkpointer = Find(kCheckpointer)) checkpointer->Kill();
    for (const NodeKind kind : {NodeKind::kCoordinator, NodeKind::kServer, NodeKind::kEtcd}) {
      StopAll(kind, SIGKILL);
    }
    RequireNoOtherMachine(job_);
    RemoveMachineMarks(job_);
    RemoveLinks(job_);
  } catch (const std::exception& error) {
    fmt::print(stderr, "paceline: {}\n", error.what());  // The nodes still end with this process.
  }
}

void LocalCluster::Up(Duration timeout) {
  RequireOwnJob(job_);
  RequireRoomFor(nodes_.size(), 0);
  RequireDataIfFounded();
  RemoveRetired(/*running_too=*/false);
  std::vector<const LocalNode*> started;
  {
    const FolderLock lock(path());
    RequireInSight(job_);
    MarkThisMachine(job_);
    if (!IsRunningFromItsFolder(job_) && Running(NodeKind::kServer).empty()) {
      RemoveLinks(job_);
      RescueNotice::Post(job_);
    }
    SyncJobFiles(job_);
    EtcdStarter etcd(*this);
    for (const EtcdMemberSpec* member : etcd.Start(job_.etcd_members))
      started.push_back(&node(member->name));
    for (const LocalNode& node : nodes_) {
      if (node.kind != NodeKind::kEtcd && StartUnlessRunning(node)) started.push_back(&node);
    }
    etcd.Finish();
  }
  WaitUntilUp(started, timeout);
  MarkAsFounded(job_);
  founder_.reset();
}

// The nodes would refuse too, but only by waiting. Before 0.3.0 only etcd's first start left a
// mark.
void LocalCluster::RequireDataIfFounded() const {
  const auto has_data = [this](const LocalNode& node) {
    return Find(node.name) || (exists(node.data_dir) && !is_empty(node.data_dir));
  };
  const bool founded =
      IsMarkedAsFounded(job_) || exists(RunFile(job_.etcd_members[0].name, kStartedBefore));
  if (!founded || std::ranges::any_of(nodes_, has_data)) return;
  throw InvalidArgument(fmt::format(
      "the job in {0} has run before, but all of its data is gone. Put {0}/data back, or start a "
      "job in a new folder and `paceline restore` a checkpoint into it",
      path()));
}

void LocalCluster::CatchUpAfterMove() const {
  if (!LeftBehind(job_).empty()) {
    throw InvalidArgument(
        fmt::format("{0} {1}. `paceline down --job {0}` fetches those from the job's old nodes and "
                    "stops them, and `paceline up` then starts it here",
                    path(), MovedWhileRunning(job_)));
  }
  const FolderLock lock(path());
  if (HasRescuedFiles(job_)) RequireNoOtherMachine(job_);
  EndLeftBehind(job_, {});
}

void LocalCluster::StartSupervisor() {
  const FolderLock lock(path());
  StartCompanion(kSupervisor, {PacelineProgram(), "supervise", "--job", job_.file.filename()});
}

void LocalCluster::StartCheckpoints(Duration every) {
  const FolderLock lock(path());
  // The timeout is short because Down waits for the last one, also when the job cannot commit.
  StartCompanion(kCheckpointer,
                 {PacelineProgram(), "checkpoint", "checkpoints", "--job", job_.file.filename(),
                  "--every", fmt::to_string(ToSeconds(every)), "--at-exit", "--timeout", "5"});
}

void LocalCluster::SetCheckpointSeconds(double seconds) {
  const FolderLock lock(path());
  if (auto checkpointer = Find(kCheckpointer)) StopProcesses({&*checkpointer, 1}, SIGTERM);
  remove(PidFile(job_, kCheckpointer));
  // An empty file stands for 0, so that checkpoints can be turned off on a disk that they filled.
  WritePrivateFile(RunFile(kCheckpointer, kInterval), seconds > 0 ? fmt::to_string(seconds) : "");
}

std::optional<double> LocalCluster::CheckpointSeconds() const {
  const FolderLock lock(path());
  const fs::path file = RunFile(kCheckpointer, kInterval);
  if (!exists(file)) return std::nullopt;
  const std::string text = ReadFile(file);
  double seconds = 0;
  return text.empty() || absl::SimpleAtod(text, &seconds) ? std::optional(seconds) : std::nullopt;
}

void LocalCluster::ReviveCheckpoints(std::vector<std::string> command) {
  const FolderLock lock(path());
  if (exists(PidFile(job_, kCheckpointer))) StartCompanion(kCheckpointer, std::move(command));
}

// It runs in the job's folder, and so follows a rename.
void LocalCluster::StartCompanion(std::string_view name, std::vector<std::string> arguments) {
  if (Find(name)) return;
  const Launch launch{.arguments = std::move(arguments),
                      .folder = path(),
                      .output = fs::path(path()) / "logs" / fmt::format("{}.log", name.substr(1)),
                      .owned = options_.owned,
                      .defers_sigterm = name == kCheckpointer};
  SpawnWithPidFile(launch, PidFile(job_, name));
}

std::string LocalCluster::Down(const DownOptions& options) {
  // With the lock held, the supervisor starts no node.
  const FolderLock lock(path());
  RequireInSight(job_);
  if (!options.force) RequireNoOtherMachine(job_);
  std::string lost_in_move = EndLeftBehind(job_, options);

  std::vector<std::string> checkpoint_command;
  if (auto checkpointer = Find(kCheckpointer)) {
    checkpoint_command = checkpointer->Arguments();
    StopProcesses({&*checkpointer, 1}, SIGTERM);
  }
  // Rounds end first, so that the servers all stop at one version.
  const std::vector<std::string> coordinators = Running(NodeKind::kCoordinator);
  StopAll(NodeKind::kCoordinator, SIGTERM);

  std::string loss;
  try {
    if (job_.durability == Durability::kMemory) loss = SaveEveryShard(options.save_timeout);
  } catch (const std::exception& failure) {
    loss = failure.what();
    if (!options.force) {
      std::string outcome = "The job is still running";
      try {
        for (const std::string& name : coordinators) StartUnlessRunning(node(name));
        if (!checkpoint_command.empty()) StartCompanion(kCheckpointer, checkpoint_command);
      } catch (const std::exception& error) {
        outcome = fmt::format(
            "The replicas are still running, but training needs `paceline up` ({})", error.what());
      }
      throw Error(fmt::format(
          "{}. {}. Mend that and try again, or give up the data with `paceline down --force`", loss,
          outcome));
    }
  }
  Kill(kSupervisor);
  remove(PidFile(job_, kCheckpointer));
  remove(RunFile(kCheckpointer, kInterval));
  StopAll(NodeKind::kServer, SIGTERM);
  // etcd has synced all that it answered, and on SIGTERM would wait seconds to hand over its lead.
  StopAll(NodeKind::kEtcd, SIGKILL);
  if (IsRunningFromItsFolder(job_)) {
    throw Error(fmt::format(
        "a node still runs from {0}, and has no pid file there. End its process: `pgrep -af "
        "paceline-node` lists it",
        path()));
  }
  RemoveMachineMarks(job_);
  RemoveLinks(job_);
  RescueNotice::Remove(job_);
  if (!lost_in_move.empty()) return lost_in_move;
  if (loss.empty()) remove(UnsavedMark(job_));
  return loss;
}

std::string LocalCluster::SaveEveryShard(Duration timeout) const {
  std::map<std::string, Process> servers;
  for (const std::string& name : Running(NodeKind::kServer)) {
    if (const std::optional<Process> server = Find(name)) servers.emplace(name, *server);
  }
  // An idle spare has no report either, but nor has it a replica's files.
  const auto is_loading = [&](const ServerSpec& spec) {
    const auto server = servers.find(spec.name);
    return (spec.shard || exists(spec.data_dir / HeldDisk::kProof)) && server != servers.end() &&
           server->second.Running() && !server->second.Paused() &&
           !ReadSaveReport(server->second.pid());
  };
  const auto have_loaded = [&] {
    return std::ranges::none_of(job_.ServersOfBothLayouts(), is_loading);
  };
  const auto save = [&] {
    const Saves saves = SaveServers(servers, timeout);
    saves.RequireNoFailure();
    return saves.WhatIsMissing(job_);
  };
  const bool had_loaded = have_loaded();
  std::string missing = save();
  // One that is reading its disk can tell only afterwards what that holds.
  if (missing.empty() || had_loaded || !PollUntil(have_loaded, timeout)) return missing;
  return save();
}

void LocalCluster::Save(std::string_view name, Duration timeout) const {
  if (const std::optional<Process> server = Find(name))
    SaveServers({{std::string(name), *server}}, timeout).RequireNoFailure();
}

std::vector<std::string> LocalCluster::Running(NodeKind kind) const {
  std::vector<std::string> names;
  for (const std::string& name : NamesWithPidFiles(job_)) {
    if (name == kSupervisor || name == kCheckpointer || !Find(name)) continue;
    // One that the job file no longer has may still hold a shard.
    const auto node = std::ranges::find(nodes_, name, &LocalNode::name);
    if ((node == nodes_.end() ? NodeKind::kServer : node->kind) == kind) names.push_back(name);
  }
  return names;
}

const LocalNode& LocalCluster::node(std::string_view name) const {
  const auto found = std::ranges::find(nodes_, name, &LocalNode::name);
  if (found == nodes_.end()) throw InvalidArgument(fmt::format("no node is named '{}'", name));
  return *found;
}

fs::path LocalCluster::RunFile(std::string_view name, std::string_view extension) const {
  return fs::path(path()) / "run" / fmt::format("{}{}", name, extension);
}

std::optional<Process> LocalCluster::Find(std::string_view name) const {
  return ReadPidFile(PidFile(job_, name));
}

std::optional<pid_t> LocalCluster::Pid(std::string_view name) const {
  const auto process = Find(name);
  return process ? std::optional(process->pid()) : std::nullopt;
}

void LocalCluster::Signal(std::string_view name, int signal) const {
  if (const auto process = Find(node(name).name)) process->Signal(signal);
}

void LocalCluster::Stop(std::string_view name) {
  if (auto process = Find(node(name).name)) StopProcesses({&*process, 1}, SIGTERM);
}

void LocalCluster::Kill(std::string_view name) {
  if (auto process = Find(name == kSupervisor ? name : node(name).name)) process->Kill();
}

void LocalCluster::StopAll(NodeKind kind, int signal) {
  std::vector<Process> processes;
  for (const std::string& name : Running(kind)) {
    if (auto process = Find(name)) processes.push_back(std::move(*process));
  }
  StopProcesses(processes, signal);
}

void LocalCluster::Start(std::string_view name) {
  const FolderLock lock(path());
  const auto member = std::ranges::find(job_.etcd_members, name, &NodeSpec::name);
  if (member == job_.etcd_members.end()) {
    StartUnlessRunning(node(name));
    return;
  }
  EtcdStarter etcd(*this);
  etcd.Start({&*member, 1});
  etcd.Finish();
}

void LocalCluster::StartEtcd() {
  const FolderLock lock(path());
  EtcdStarter etcd(*this);
  etcd.Start(job_.etcd_members);
  etcd.Finish();
}

void LocalCluster::MakeFolders() const {
  for (const char* folder : {"data", "logs", "run"}) MakePrivateFolder(fs::path(path()) / folder);
}

bool LocalCluster::StartUnlessRunning(const LocalNode& node) {
  if (Find(node.name)) return false;
  MakeFolders();
  MakePrivateFolder(node.data_dir);
  const bool holds_unsaved =
      node.kind == NodeKind::kServer && job_.durability == Durability::kMemory;
  if (holds_unsaved && !exists(UnsavedMark(job_))) WritePrivateFile(UnsavedMark(job_), "");
  const char* command = node.kind == NodeKind::kServer ? "server" : "coordinator";
  Spawn(node, {.arguments = {PacelineProgram(kNodeProgram), command, "--job", job_.file, "--name",
                             node.name}});
  return true;
}

void LocalCluster::Spawn(const LocalNode& node, Launch launch) {
  launch.output = node.log;
  launch.owned = options_.owned;
  if (options_.edit) options_.edit(node, launch);
  SpawnWithPidFile(launch, PidFile(job_, node.name));
}

void LocalCluster::Wipe(std::string_view name) {
  if (Find(name)) throw InvalidArgument(fmt::format("{} is running", name));
  remove_all(node(name).data_dir);
}

}  // namespace paceline
