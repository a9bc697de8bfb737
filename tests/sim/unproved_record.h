#pragma once

#include "sim/story.h"

namespace paceline::sim {

// A story of power cuts and old disks.
class UnprovedRecord : public Story {
 protected:
  struct Backup {
    std::string record;
    std::map<const Process*, SimulatedDisk::Contents> disks;
  };

  UnprovedRecord() {
    plan_.shards = 1;
    plan_.settings.set_replace_timeout(1000);
  }

  Backup TakeBackup() {
    Backup backup{job_->etcd().value()};
    for (ReplicaProcess& replica : job_->replicas())
      backup.disks[&replica] = replica.disk().contents();
    return backup;
  }

  // Afterwards etcd starts from its disks.
  void CutPower(std::optional<std::string> record = std::nullopt) {
    for (Process* server : job_->Servers()) server->CutPower();
    RunFor(10ms);
    job_->etcd().Restore(record.value_or(job_->etcd().value()));
  }

  void StartAllBut(const Process* late) {
    for (Process* server : job_->Servers()) {
      if (server != late) server->Start();
    }
  }

  void ExpectToAwait(const Process& server) {
    const Version before = version();
    RunFor(12s);
    EXPECT_EQ(version(), before);
    EXPECT_THAT(WaitingFor(), testing::HasSubstr("Start " + server.name()));
  }

  void ExpectAllIsThere() {
    AwaitProgress(30s);
    Observe();
  }

  // Returns the spare.
  ReplicaProcess& Vacate(ReplicaProcess& holder) {
    const uint64_t moved = world_.counted("slot moved");
    size_t slot = 0;
    while (&job_->replica(0, slot) != &holder) ++slot;
    job_->admin().Vacate(holder.name());
    Await("a move", [&] { return world_.counted("slot moved") > moved; });
    AwaitProgress();
    return job_->replica(0, slot);
  }

  static pb::GoOn Without(const Process& server) {
    pb::GoOn consent;
    consent.add_without(server.name());
    consent.set_from_less(true);
    return consent;
  }

  std::string WaitingFor() { return job_->ActiveCoordinator().Status().waiting_for(); }
};

}  // namespace paceline::sim
