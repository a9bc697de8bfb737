#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sim/job/checkpoints.h"
#include "sim/job/operator.h"
#include "sim/job/worker.h"
#include "sim/oracle/server_oracle.h"
#include "sim/world/nodes.h"

namespace paceline::sim {

// As the job file is rewritten after a move.
void SetLayout(const pb::Layout& layout, CoordinatorConfig& config);

// A whole job in one world, with the oracles watching. Its servers and operator start at once.
class Cluster {
 public:
  Cluster(World& world, Plan plan);

  // A process under a name that may be in use already.
  Worker& StartWorker(const std::string& name, const Habits& habits);
  // It may fail, and otherwise ends up in checkpoints().
  void TakeCheckpoint();
  Restorer& StartRestorer(const SavedJob& saved);

  // As `paceline reshard` does, with the job file's part in it. With the number of shards that the
  // job has, it abandons a reshard or tidies up after one. It may have to be run again.
  void Reshard(uint32_t shards);
  // For a job on Machines, by their numbers. It starts none of the servers.
  pb::Layout AddLayout(uint32_t shards, std::span<const size_t> hosts,
                       std::span<const size_t> spare_hosts);
  uint32_t shards() const {
    return history_.ledger().state().shards() == 0 ? plan_.shards
                                                   : history_.ledger().state().shards();
  }
  // That of the job file, if it has one.
  const std::optional<pb::Layout>& next_layout() const { return next_layout_; }

  // What every server has room for, if there is a limit.
  void SetCapacity(std::optional<uint64_t> bytes);

  World& world() { return world_; }
  const Plan& plan() const { return plan_; }
  Network& network() { return network_; }
  Etcd& etcd() { return etcd_; }
  History& history() { return history_; }
  ServerOracle& server_oracle() { return server_oracle_; }

  const ClientOracle& client_oracle() const { return client_oracle_; }
  std::deque<CoordinatorProcess>& coordinators() { return coordinators_; }
  std::deque<ReplicaProcess>& replicas() { return replicas_; }  // And spares.
  std::deque<Worker>& workers() { return workers_; }            // Those that have ended too.
  Operator& admin() { return admin_; }
  const std::deque<SavedJob>& checkpoints() const { return checkpoints_; }
  bool RestorerRuns() const;
  std::vector<Process*> Servers();
  std::vector<Worker*> RunningWorkers();

  // Whoever holds the slot now.
  ReplicaProcess& replica(uint32_t shard, size_t slot);
  ReplicaProcess& Primary(uint32_t shard) { return Backup(shard, 0); }
  // The one that sits `offset` slots after the primary.
  ReplicaProcess& Backup(uint32_t shard, size_t offset);
  // The one that the commit record names.
  CoordinatorProcess& ActiveCoordinator();

 private:
  // A spare has no shard.
  void AddReplica(const pb::Node& node, std::optional<uint32_t> shard, uint32_t shards);
  void PrepareLayout(uint32_t shards);
  void FollowLayout();

  World& world_;
  const Plan plan_;
  Network network_;
  History history_;
  ServerOracle server_oracle_;
  ClientOracle client_oracle_;
  Etcd etcd_;
  Aggregators aggregators_;
  Surroundings surroundings_;
  std::deque<CoordinatorProcess> coordinators_;
  std::deque<ReplicaProcess> replicas_;
  std::deque<Worker> workers_;
  Operator admin_;
  std::optional<Checkpointer> checkpointer_;
  std::deque<SavedJob> checkpoints_;
  std::deque<Restorer> restorers_;
  std::optional<pb::Layout> next_layout_;
  uint32_t last_layout_ = 0;
  pb::Capacity capacity_;
};

}  // namespace paceline::sim
