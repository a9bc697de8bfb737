#include "sim/world/etcd.h"

#include <memory>
#include <utility>

namespace paceline::sim {

pb::CommitRecord ParseRecord(const std::string& value) {
  pb::CommitRecord record;
  Require(record.ParseFromString(value), "the commit record is malformed");
  return record;
}

SlotMap MovedSlots(const pb::SlotMap& slot_map) {
  SlotMap moved;
  for (const pb::Assignment& entry : slot_map.assignments()) {
    if (entry.stage() != pb::Assignment::ASSIGNED) continue;
    moved[{entry.shard(), entry.index()}] = entry.node().name();
  }
  return moved;
}

void Etcd::Request(Process& caller, std::optional<Swap> swap, Done done) {
  Random& random = world_.random();
  const Fate fate = Judge(caller, swap);
  const Duration there = random.Between(200us, 3ms) + members_.at(leader_).sync_time;
  const Duration back = random.Between(100us, 1ms);
  const Duration timeout = there + random.Between(1ms, kTimeout);

  // A request runs even if its caller has died meanwhile.
  const auto answer = std::make_shared<std::pair<RecordAnswer, uint64_t>>();
  if (fate == Fate::kAnswered) {
    world_.After(there, [this, swap = std::move(swap), answer] {
      Run(swap);
      *answer = {values_.back(), life_};
    });
  } else if (fate == Fate::kAnswerLost) {
    world_.After(there, [this, swap = std::move(swap)] {
      if (Run(swap)) world_.Count("swap landed unanswered");
    });
  } else if (fate == Fate::kRunsLate) {
    world_.After(timeout + random.Skewed(kTimeout), [this, swap = std::move(swap)] {
      if (Run(swap)) world_.Count("swap landed after its timeout");
    });
  } else if (fate == Fate::kHeld) {
    held_.push_back(std::move(swap));
  }
  caller.After(fate == Fate::kAnswered ? there + back : timeout,
               [this, &caller, answer, done = std::move(done)] {
                 if (!answer->first) world_.Trace(caller.name(), "gets no answer from etcd");
                 done(std::move(answer->first), answer->second);
               });
}

Etcd::Fate Etcd::Judge(const Process& caller, const std::optional<Swap>& swap) {
  if (down_ || cut_off_.contains(caller.peer())) return Fate::kLost;
  if (world_.random().Percent(timeout_percent_)) {
    return world_.random().OneOf({Fate::kLost, Fate::kAnswerLost, Fate::kRunsLate});
  }
  return filter_ ? filter_(caller, swap) : Fate::kAnswered;
}

bool Etcd::Run(const std::optional<Swap>& swap) {
  if (!swap || swap->expected != values_.back()) return false;
  values_.push_back(swap->desired);
  for (Member& member : members_) member.synced += member.sync_time;
  const pb::CommitRecord written = record();
  if (world_.tracing()) world_.Trace("etcd", "holds {}", written.ShortDebugString());
  on_change_(written);
  return true;
}

void Etcd::MoveLeader(const std::string& name) {
  const auto is_named = [&](const Member& member) { return member.node.name() == name; };
  leader_ = std::ranges::find_if(members_, is_named) - members_.begin();
  world_.Count("etcd's lead moved");
}

std::vector<EtcdMemberReport> Etcd::Reports() const {
  std::vector<EtcdMemberReport> reports;
  for (const Member& member : members_) {
    const bool leads = &member == &members_[leader_];
    reports.push_back({.node = member.node,
                       .leads = leads,
                       .votes = member.votes,
                       .could_lead = true,
                       .in_use = leads});
    AddMeter(pb::Meter::ETCD_SYNC, {member.synced}, reports.back().meters);
  }
  return reports;
}

pb::CommitRecord Etcd::record() const { return ParseRecord(values_.back()); }

void Etcd::BeginLife() {
  if (life_ != 0) ++life_;
}

void Etcd::RollBack(size_t writes) {
  BeginLife();
  const auto moved = MovedSlots(record().slot_map());
  values_.resize(values_.size() - std::min(writes, values_.size() - 1));
  if (MovedSlots(record().slot_map()) != moved) world_.Count("etcd forgot a move");
  if (world_.tracing()) world_.Trace("etcd", "rolls back to {}", record().ShortDebugString());
  on_change_(record());
}

void Etcd::Restore(const std::string& value) {
  BeginLife();
  RestoreUnnoticed(value);
}

void Etcd::RestoreUnnoticed(const std::string& value) {
  values_.push_back(value);
  on_change_(record());
}

void Etcd::ReleaseHeld() {
  for (const auto& swap : std::exchange(held_, {})) Run(swap);
}

}  // namespace paceline::sim
