#include "sim/world/nodes.h"

#include <utility>

#include "core/protocol/wire/packed_keys.h"

namespace paceline::sim {
namespace {

Sender NodeSender(std::string_view name) { return {PeerOfNode(name), Role::kNode}; }

}  // namespace

CoordinatorProcess::CoordinatorProcess(World& world, Network& network, Etcd& etcd,
                                       CoordinatorConfig config, std::function<bool()> is_new)
    : Hosted(world, network, config.name, NodeSender(config.name), Coordinator::kTick),
      etcd_(etcd),
      config_(std::move(config)),
      is_new_(std::move(is_new)) {}

void CoordinatorProcess::Boot() {
  config_.boot = random().Next();
  coordinator_.emplace(config_, *this);
}

void CoordinatorProcess::OnMessage(Sender from, Message message) {
  if (message.envelope.has_promise_reply() && is_new_()) {
    consent_.set_found(true);
    coordinator_->OnGoOn(consent_);
  }
  coordinator_->OnMessage(from, std::move(message));
}

void CoordinatorProcess::ReadRecord(Done done) {
  etcd_.Request(*this, std::nullopt, NotingLife(std::move(done)));
}

void CoordinatorProcess::SwapRecord(std::string expected, std::string desired, Done done) {
  etcd_.Request(*this, Etcd::Swap{std::move(expected), std::move(desired)},
                NotingLife(std::move(done)));
}

Etcd::Done CoordinatorProcess::NotingLife(Done done) {
  return [this, done = std::move(done)](RecordAnswer answer, uint64_t life) {
    if (answer) life_ = life;
    done(std::move(answer));
  };
}

int64_t CoordinatorProcess::UnixMillis() const { return world().now() / 1ms; }

ReplicaProcess::ReplicaProcess(World& world, Network& network, ReplicaConfig config, bool is_spare,
                               Listeners listeners)
    : Hosted(world, network, config.node.name(), NodeSender(config.node.name()), Replica::kTick),
      config_(std::move(config)),
      is_spare_(is_spare),
      on_boot_(std::move(listeners.on_boot)),
      disk_(world, std::move(listeners.on_sync), std::move(listeners.on_erase)) {
  ResetSlowness();
}

void ReplicaProcess::ResetSlowness() {
  for (LaneState& lane : lanes_) lane.slowness = 2ms;
  set_slowness(Lane::kLog, 8ms);
  set_slowness(Lane::kSnapshot, 100ms);
}

void ReplicaProcess::Boot() {
  if (retired_) return After(0s, [this] { Kill(); });
  if (is_spare_) {
    if (!disk_.contents().shard) return;
    config_.shard.index = *disk_.contents().shard;
  }
  config_.boot = random().Next();
  on_boot_(config_.shard.index);
  replica_.emplace(config_, *this, disk_);
  replica_->SetCapacity(capacity_);
}

void ReplicaProcess::Retire() {
  retired_ = true;
  Kill();
  disk_.contents() = {};
}

void ReplicaProcess::set_capacity(pb::Capacity capacity) {
  capacity_ = std::move(capacity);
  if (replica_) replica_->SetCapacity(capacity_);
}

// Tables may take half of a server's memory. Of the other half, only kept rounds are counted.
int64_t ReplicaProcess::FreeMemory() const {
  if (memory_is_full_) return -1;
  if (!replica_ || !capacity_.has_memory()) return int64_t{1} << 40;
  return static_cast<int64_t>(capacity_.memory()) - static_cast<int64_t>(replica_->kept_bytes());
}

void ReplicaProcess::Halt() {
  for (LaneState& lane : lanes_) {
    lane.waiting.clear();
    lane.finished.clear();
  }
  disk_.set_tear_next_write(false);
  replica_.reset();
}

void ReplicaProcess::OnMessage(Sender from, Message message) {
  if (replica_) {
    UnpackKeys(message);
    if (replica_->Screen(from, message)) replica_->OnMessage(from, std::move(message));
  } else if (message.envelope.has_assignment() && !retired_) {
    disk_.contents().shard = message.envelope.assignment().shard();
    Boot();
  }
}

// A round that the job went on without may have been acknowledged, for all that it knows.
bool ReplicaProcess::MayDoubtItsHistory() {
  if (!forgetting_) return false;
  const Version applied = Report().applied_version();
  for (const auto& record : disk_.contents().log) {
    const auto entry = Parse<pb::LogEntry>(record.parts.at(0));
    if (entry.has_patch()) continue;
    for (const auto& round : DecodeRounds(entry.rounds(), std::span(record.parts).subspan(1))) {
      if (round->version() > applied && !forgetting_(*round)) return true;
    }
  }
  return false;
}

void ReplicaProcess::OnTick() {
  if (retired_) return;
  if (forgetting_ && Report().caught_up()) forgetting_ = nullptr;
  if (replica_ && replica_->diverged()) {
    Require(MayDoubtItsHistory(), "{} takes its history for a lost one", name());
    world().Count("forgetful disk set aside");
    return After(0s, [this] {
      Kill();
      disk_.contents() = {.shard = disk_.contents().shard};
      Start();
    });
  }
  if (replica_ && replica_->must_restart()) {
    world().Count("replica restarted for its tables");
    return After(0s, [this] {
      Kill();
      Start();
    });
  }
  if (replica_) return replica_->Tick();
  Message offer;
  *offer.envelope.mutable_spare_offer() = config_.node;
  for (const pb::Node& coordinator : config_.coordinators) {
    Introduce(coordinator);
    Send(PeerOfNode(coordinator.name()), offer);
  }
}

void ReplicaProcess::Run(Lane lane, std::function<void()> work, std::function<void()> done) {
  auto& waiting = LaneOf(lane).waiting;
  waiting.push_back({std::move(work), std::move(done)});
  if (waiting.size() == 1) ScheduleWork(lane);
}

void ReplicaProcess::ScheduleWork(Lane lane) {
  const Duration delay = std::exchange(LaneOf(lane).delay, {});
  After(delay + random().Skewed(LaneOf(lane).slowness), [this, lane] { Work(lane); });
}

// Work takes effect at one instant and its `done` at a later one, so a crash can fall between them.
void ReplicaProcess::Work(Lane lane) {
  LaneState& state = LaneOf(lane);
  if (lane == Lane::kRead) std::swap(state.waiting.front(), random().Among(state.waiting));
  Job job = std::move(state.waiting.front());
  state.waiting.pop_front();
  try {
    job.work();
  } catch (const TornWrite&) {
    job = {};
    return CutPower();
  }
  if (!state.waiting.empty()) ScheduleWork(lane);
  if (!job.done) return;
  state.finished.push_back(std::move(job.done));
  After(random().Skewed(1ms), [&state] {
    const auto done = std::move(state.finished.front());
    state.finished.pop_front();
    done();
  });
}

}  // namespace paceline::sim
