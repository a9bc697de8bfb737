#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/protocol/replica/replica.h"
#include "nodes/replica/self_rescue.h"
#include "nodes/replica/threaded_host.h"
#include "runtime/config/job.h"
#include "runtime/config/save_report.h"
#include "runtime/metrics/monitor.h"
#include "runtime/storage/exit_disk.h"
#include "runtime/storage/folder_disk.h"
#include "runtime/storage/held_disk.h"

namespace paceline {

// One replica of a job, serving from construction to destruction.
class Server {
 public:
  // Loads the replica's files first. Throws Error if it cannot use its folder or its address.
  Server(const Job& job, const ServerSpec& spec);
  ~Server() { host_.Stop(); }

  // Without a log, writes what it holds, and goes on serving. Returns why it could not, or nothing.
  std::string Save();
  // Stops serving, and saves. Throws Error if it could not.
  void Stop();
  pb::ReplicaBeat Report();
  // Its highest version, if it holds steps that the job has gone on without.
  std::optional<Version> DivergedAt();
  bool MustRestart();
  std::filesystem::path folder() const { return folder_.path(); }
  void SetCapacity(const pb::Capacity& capacity) {
    host_.TakeTurn([&] { replica_->SetCapacity(capacity); });
  }
  void SetCertificatesEnd(int64_t end) { host_.SetCertificatesEnd(end); }

 private:
  void OnMessage(Sender from, Message message);

  const std::string job_id_;
  const ShardIndex shard_;
  FolderDisk folder_;
  std::optional<ExitDisk> exit_disk_;
  std::optional<HeldDisk> held_disk_;
  std::optional<SelfRescue> self_rescue_;
  std::optional<SaveReporter> save_reporter_;
  ThreadedHost host_;
  std::unique_ptr<Replica> replica_;
  std::optional<Monitor> monitor_;
};

// The whole life of a `paceline server` process: returns at SIGINT or SIGTERM.
void RunServer(const Job& job, const std::string& name);

}  // namespace paceline
