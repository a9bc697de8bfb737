#include "sim/job/cluster.h"

#include <algorithm>
#include <ranges>

#include "core/base/host_name.h"

namespace paceline::sim {
namespace {

// Named `prefix` and a letter.
std::vector<pb::Node> MakeNodes(const std::string& prefix, size_t count) {
  std::vector<pb::Node> nodes(count);
  for (size_t i = 0; i < count; ++i) {
    nodes[i].set_name(prefix + static_cast<char>('a' + i));
    nodes[i].set_address(nodes[i].name() + ":1");
  }
  return nodes;
}

std::vector<pb::Node> NodesOfShard(const Plan& plan, uint32_t shard) {
  std::vector<pb::Node> nodes = MakeNodes(fmt::format("s{}", shard), plan.replicas);
  if (!plan.shards_share_hosts && !plan.slots_share_hosts) return nodes;
  for (size_t i = 0; i < nodes.size(); ++i) {
    const size_t slot = plan.slots_share_hosts ? i : (shard + i) % nodes.size();
    nodes[slot].set_address(fmt::format("host{}:{}", i, shard + 1));
  }
  return nodes;
}

// Where replicas share hosts, these are on the first few.
std::vector<pb::Node> ControlNodes(const Plan& plan, const std::string& prefix, size_t count) {
  std::vector<pb::Node> nodes = MakeNodes(prefix, count + plan.spare_machines);
  if (!plan.shards_share_hosts && !plan.slots_share_hosts) return nodes;
  for (size_t i = 0; i < nodes.size(); ++i) nodes[i].set_address(fmt::format("host{}:0", i));
  return nodes;
}

void AddSpareMachines(const Plan& plan, CoordinatorConfig& config) {
  if (plan.spare_machines == 0) return;
  for (const pb::Node& member : ControlNodes(plan, "e", Etcd::kMembers))
    config.etcd_members.push_back({member, config.etcd_members.size() >= Etcd::kMembers});
  for (size_t i = 0; i < plan.zones.size(); ++i)
    config.etcd_members.at(i).node.set_zone(plan.zones[i]);
  for (size_t machine = Etcd::kMembers; machine < config.coordinators.size(); ++machine) {
    config.spare_coordinators.push_back(config.coordinators[machine]);
    for (pb::Node& server : MakeNodes(fmt::format("x{}", machine), plan.shards)) {
      server.set_address(fmt::format("host{}:{}", machine, config.spares.size() + 1));
      config.spares.push_back(std::move(server));
    }
  }
  const auto place = [&](pb::Node& server) {
    for (const EtcdCandidate& member : config.etcd_members) {
      if (OnOneHost(member.node.address(), server.address())) server.set_zone(member.node.zone());
    }
  };
  std::ranges::for_each(std::views::join(config.shards), place);
  std::ranges::for_each(config.spares, place);
}

SlotMap FirstSlotMap(const Plan& plan) {
  SlotMap slot_map;
  for (uint32_t shard = 0; shard < plan.shards; ++shard) {
    size_t slot = 0;
    for (const pb::Node& node : NodesOfShard(plan, shard)) slot_map[{shard, slot++}] = node.name();
  }
  return slot_map;
}

}  // namespace

void SetLayout(const pb::Layout& layout, CoordinatorConfig& config) {
  config.layout = layout.number();
  config.shards.clear();
  for (const pb::Layout::Shard& shard : layout.shards())
    config.shards.emplace_back(shard.replicas().begin(), shard.replicas().end());
  config.spares.assign(layout.spares().begin(), layout.spares().end());
}

Cluster::Cluster(World& world, Plan plan)
    : world_(world),
      plan_(std::move(plan)),
      network_(world),
      history_(world),
      server_oracle_(world, history_, FirstSlotMap(plan_)),
      client_oracle_(history_, plan_.capacity_bytes > 0),
      etcd_(world, plan_.own_etcd,
            [this](const pb::CommitRecord& record) { server_oracle_.OnRecord(record); }),
      surroundings_{world,          network_, history_,
                    client_oracle_, plan_,    ControlNodes(plan_, "c", plan_.coordinators),
                    aggregators_},
      admin_(surroundings_) {
  network_.set_tap(std::bind_front(&ServerOracle::OnSend, &server_oracle_));
  for (const pb::Node& member : ControlNodes(plan_, "e", Etcd::kMembers)) etcd_.AddMember(member);
  CoordinatorConfig config{.coordinators = surroundings_.coordinators,
                           .initial_bound = {plan_.bound, plan_.widest_bound.value_or(plan_.bound)},
                           .initial_settings = plan_.settings};
  for (uint32_t shard = 0; shard < plan_.shards; ++shard) {
    config.shards.push_back(NodesOfShard(plan_, shard));
    for (const pb::Node& node : config.shards.back()) AddReplica(node, shard, plan_.shards);
  }
  config.spares = MakeNodes("x", plan_.spares);
  AddSpareMachines(plan_, config);
  for (const pb::Node& node : config.spares) AddReplica(node, std::nullopt, plan_.shards);
  if (!plan_.lists_spares) config.spares.clear();
  for (const pb::Node& node : surroundings_.coordinators) {
    config.name = node.name();
    coordinators_.emplace_back(world_, network_, etcd_, config,
                               [this] { return history_.latest() == 0; });
  }
  if (plan_.capacity_bytes > 0) SetCapacity(plan_.capacity_bytes);
  for (Process* server : Servers()) server->Start();
  admin_.Start();
}

void Cluster::AddReplica(const pb::Node& node, std::optional<uint32_t> shard, uint32_t shards) {
  ReplicaConfig config = plan_.limits;
  config.node = node;
  config.shard = {shard.value_or(0), shards};
  config.coordinators = surroundings_.coordinators;
  const Peer peer = PeerOfNode(node.name());
  replicas_.emplace_back(
      world_, network_, std::move(config), /*is_spare=*/!shard,
      ReplicaProcess::Listeners{
          .on_boot = std::bind_front(&ServerOracle::OnBoot, &server_oracle_, peer, node.layout()),
          .on_sync = std::bind_front(&ServerOracle::OnSync, &server_oracle_, peer),
          .on_erase = std::bind_front(&ServerOracle::OnErase, &server_oracle_, peer)});
}

void Cluster::Reshard(uint32_t shards) {
  FollowLayout();
  const bool is_half_moved = next_layout_ && next_layout_->number() == server_oracle_.layout();
  if (history_.latest() == 0 || is_half_moved) return;
  if (!next_layout_ && shards != this->shards()) PrepareLayout(shards);
  if (!next_layout_) return;
  shards == this->shards() ? admin_.AbandonReshard(next_layout_->number())
                           : admin_.Reshard(*next_layout_);
}

void Cluster::PrepareLayout(uint32_t shards) {
  pb::Layout& layout = next_layout_.emplace();
  layout.set_number(++last_layout_);
  const auto add = [&](pb::Node node, std::optional<uint32_t> shard) {
    node.set_name(fmt::format("{}.{}", node.name(), layout.number()));
    node.set_layout(layout.number());
    AddReplica(node, shard, shards);
    replicas_.back().set_capacity(capacity_);
    replicas_.back().Start();
    return node;
  };
  for (uint32_t shard = 0; shard < shards; ++shard) {
    pb::Layout::Shard& replicas = *layout.add_shards();
    for (const pb::Node& node : NodesOfShard(plan_, shard))
      *replicas.add_replicas() = add(node, shard);
  }
  for (const pb::Node& node : MakeNodes("x", plan_.spares))
    *layout.add_spares() = add(node, std::nullopt);
}

pb::Layout Cluster::AddLayout(uint32_t shards, std::span<const size_t> hosts,
                              std::span<const size_t> spare_hosts) {
  pb::Layout layout;
  layout.set_number(++last_layout_);
  const auto add = [&](pb::Node& node, size_t host, uint32_t shard, bool is_spare) {
    node.set_name(fmt::format("{}{}h{}.{}", is_spare ? "x" : "s", shard, host, layout.number()));
    node.set_address(fmt::format("host{}:{}", host, replicas_.size()));
    node.set_layout(layout.number());
    AddReplica(node, is_spare ? std::nullopt : std::optional(shard), shards);
  };
  for (uint32_t shard = 0; shard < shards; ++shard) {
    pb::Layout::Shard& replicas = *layout.add_shards();
    for (const size_t host : hosts) add(*replicas.add_replicas(), host, shard, false);
    for (const size_t host : spare_hosts) add(*layout.add_spares(), host, shard, true);
  }
  return layout;
}

// The command has to hear of it from a coordinator that commits.
void Cluster::FollowLayout() {
  if (!next_layout_) return;
  const pb::LedgerState& ledger = history_.ledger().state();
  const bool has_moved =
      next_layout_->number() == server_oracle_.layout() && ledger.version() > ledger.resharded_at();
  if (!has_moved && next_layout_->number() > ledger.abandoned_layout()) return;
  for (ReplicaProcess& replica : replicas_) {
    if (replica.layout() != server_oracle_.layout()) replica.Retire();
  }
  const pb::Layout layout = std::exchange(next_layout_, std::nullopt).value();
  if (!has_moved) return;
  for (CoordinatorProcess& coordinator : coordinators_) SetLayout(layout, coordinator.config());
}

Worker& Cluster::StartWorker(const std::string& name, const Habits& habits) {
  const auto earlier = std::ranges::count(workers_, name, &Worker::worker_name);
  Worker& worker =
      workers_.emplace_back(surroundings_, name, fmt::format("{}.{}", name, earlier), habits);
  worker.Start();
  return worker;
}

Restorer& Cluster::StartRestorer(const SavedJob& saved) {
  Restorer& restorer =
      restorers_.emplace_back(surroundings_, fmt::format("restorer{}", restorers_.size()), saved);
  restorer.Start();
  return restorer;
}

void Cluster::TakeCheckpoint() {
  if (!checkpointer_) checkpointer_.emplace(surroundings_, checkpoints_).Start();
  checkpointer_->Take();
}

bool Cluster::RestorerRuns() const { return std::ranges::any_of(restorers_, &Process::running); }

std::vector<Process*> Cluster::Servers() {
  std::vector<Process*> servers;
  servers.reserve(coordinators_.size() + replicas_.size());
  for (Process& coordinator : coordinators_) servers.push_back(&coordinator);
  for (Process& replica : replicas_) servers.push_back(&replica);
  return servers;
}

std::vector<Worker*> Cluster::RunningWorkers() {
  std::vector<Worker*> running;
  for (Worker& worker : workers_) {
    if (worker.running()) running.push_back(&worker);
  }
  return running;
}

void Cluster::SetCapacity(std::optional<uint64_t> bytes) {
  capacity_.Clear();
  if (bytes) capacity_.set_memory(*bytes);
  for (ReplicaProcess& replica : replicas_) replica.set_capacity(capacity_);
}

ReplicaProcess& Cluster::replica(uint32_t shard, size_t slot) {
  return *std::ranges::find(replicas_, server_oracle_.slot_map().at({shard, slot}), &Process::name);
}

ReplicaProcess& Cluster::Backup(uint32_t shard, size_t offset) {
  return replica(shard, (server_oracle_.PrimarySlot(shard) + offset) % plan_.replicas);
}

CoordinatorProcess& Cluster::ActiveCoordinator() {
  const auto active = std::ranges::find(coordinators_, etcd_.record().holder(), &Process::name);
  return active == coordinators_.end() ? coordinators_.front() : *active;
}

}  // namespace paceline::sim
