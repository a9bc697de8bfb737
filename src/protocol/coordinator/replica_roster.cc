#include "protocol/coordinator/replica_roster.h"

#include <fmt/format.h>

#include <algorithm>

namespace paceline {
namespace {

constexpr Duration kSilence = 450ms;
constexpr Duration kGreetingInterval = 80ms;
constexpr Duration kStandbyGreetingInterval = 300ms;
constexpr size_t kShardsNamed = 3;

}  // namespace

bool IsClosing(const pb::Seating& seating, uint32_t shard) {
  return std::ranges::any_of(seating.assignments(), [&](const pb::Assignment& entry) {
    return entry.shard() == shard && entry.stage() == pb::Assignment::INCOMING && entry.closing();
  });
}

ReplicaRoster::ReplicaRoster(const CoordinatorConfig& config, Host& host)
    : config_(config), host_(host), seats_(config.shards.size()) {
  Reseat();
}

bool ReplicaRoster::Follow(const pb::CommitRecord& record) {
  const auto same = [](const pb::Assignment& a, const pb::Assignment& b) {
    return a.stage() == b.stage() && a.shard() == b.shard() && a.index() == b.index() &&
           a.node().name() == b.node().name();
  };
  if (std::ranges::equal(assignments_, record.seating().assignments(), same)) return false;
  assignments_.assign(record.seating().assignments().begin(), record.seating().assignments().end());
  Reseat();
  return true;
}

// Everybody stands up and the chosen sit down again, so that what was heard of each stays with it.
void ReplicaRoster::Reseat() {
  std::vector<std::vector<pb::Node>> nodes = config_.shards;
  for (const pb::Assignment& entry : assignments_) {
    if (entry.shard() >= shards() || entry.index() >= voters()) {
      throw Error("the commit record in etcd names a seat that this job file does not have");
    }
    if (entry.stage() == pb::Assignment::SEATED) nodes[entry.shard()][entry.index()] = entry.node();
    if (entry.stage() == pb::Assignment::INCOMING) nodes[entry.shard()].push_back(entry.node());
    if (entry.stage() == pb::Assignment::RESERVE) {
      spares_.try_emplace(entry.node().name(),
                          Spare{{entry.node(), PeerOfNode(entry.node().name())}, entry.shard()});
      host_.Introduce(entry.node());
    }
  }
  positions_.clear();
  for (uint32_t shard = 0; shard < shards(); ++shard) {
    for (const Seat& seat : std::exchange(seats_[shard], {}))
      spares_[seat.node.name()] = {seat, shard};
    for (const pb::Node& node : nodes[shard]) {
      const Spare heard = std::exchange(spares_[node.name()], {});
      spares_.erase(node.name());
      const Peer peer = PeerOfNode(node.name());
      if (positions_.contains(peer)) {
        throw Error(node.name() + " has one seat in the job file and another in etcd's record");
      }
      positions_[peer] = {shard, static_cast<uint32_t>(seats_[shard].size())};
      seats_[shard].push_back(
          {node, peer, heard.beat, heard.shard == shard ? heard.heard : std::nullopt});
      host_.Introduce(node);
    }
  }
}

std::optional<uint32_t> ReplicaRoster::SeatOnOffer(uint32_t shard) const {
  if (seats_[shard].size() == voters()) return std::nullopt;
  for (const pb::Assignment& entry : assignments_) {
    if (entry.shard() == shard && entry.stage() == pb::Assignment::INCOMING) return entry.index();
  }
  return std::nullopt;
}

void ReplicaRoster::OnOffer(Peer from, const pb::Node& node) {
  if (PeerOfNode(node.name()) != from) throw InvalidArgument("a spare offers another's name");
  if (!Find(from)) {
    spares_[node.name()] = {{node, from, {}, host_.Now()}};
    host_.Introduce(node);
  }
  for (const pb::Assignment& entry : assignments_) {
    if (entry.node().name() != node.name()) continue;
    Message message;
    *message.envelope.mutable_assignment() = entry;
    host_.Send(from, std::move(message));
  }
}

std::optional<ReplicaRoster::Position> ReplicaRoster::Find(Peer peer) const {
  const auto found = positions_.find(peer);
  return found == positions_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<ReplicaRoster::Position> ReplicaRoster::OnBeat(Peer from, pb::ReplicaBeat beat) {
  const std::optional<Position> at = Find(from);
  if (!at) {
    if (PeerOfNode(beat.node().name()) != from) throw InvalidArgument("a beat has another's name");
    spares_[beat.node().name()] = {{beat.node(), from, beat, host_.Now()}, beat.shard()};
    return std::nullopt;
  }
  // An etcd that rolled back may have forgotten which shard a spare was given.
  if (beat.shard() != at->shard) return std::nullopt;
  Seat& seat = seats_[at->shard][at->index];
  if (beat.boot() == seat.beat.boot() && beat.sequence() <= seat.beat.sequence()) {
    return std::nullopt;
  }
  seat.beat = std::move(beat);
  seat.heard = last_heard_ = host_.Now();
  return at;
}

void ReplicaRoster::OnDisconnect(Peer peer) {
  if (const auto at = Find(peer)) seats_[at->shard][at->index].heard.reset();
  if (IsSession(peer)) return;
  for (auto& [name, spare] : spares_) {
    if (spare.peer == peer) spare.heard.reset();
  }
}

void ReplicaRoster::Tick(bool active) {
  if (host_.Now() - greeted_ < (active ? kGreetingInterval : kStandbyGreetingInterval)) return;
  greeted_ = host_.Now();
  for (const std::vector<Seat>& shard : seats_) {
    for (const Seat& seat : shard) host_.Send(seat.peer, {});
  }
  for (const auto& [name, spare] : spares_) host_.Send(spare.peer, {});
}

bool ReplicaRoster::Reachable(const Seat& seat) const {
  if (!seat.heard) return false;
  const bool was_reachable = forgiven_ - *seat.heard < 4 * kSilence;
  return host_.Now() - (was_reachable ? std::max(*seat.heard, forgiven_) : *seat.heard) < kSilence;
}

bool ReplicaRoster::HasMajority(uint32_t shard) const {
  return Majority(shard, [this](const Seat& seat) { return Serving(seat); });
}

bool ReplicaRoster::CutOff() const {
  for (uint32_t shard = 0; shard < shards(); ++shard) {
    if (!Majority(shard, [this](const Seat& seat) { return Reachable(seat); })) return true;
  }
  return false;
}

pb::Room ReplicaRoster::RoomOf(uint32_t shard) const {
  pb::Room room;
  for (const Seat& seat : seats_[shard]) {
    const pb::Room& own = seat.beat.totals().room();
    if (own.has_memory() && (!room.has_memory() || own.memory() < room.memory())) {
      room.set_memory(own.memory());
    }
    const auto has_as_much = [&](const Seat& other) {
      return other.beat.totals().room().disk() >= own.disk() ||
             !other.beat.totals().room().has_disk();
    };
    if (own.has_disk() && own.disk() >= room.disk() && Majority(shard, has_as_much))
      room.set_disk(own.disk());
  }
  return room;
}

uint64_t ReplicaRoster::TableBytes(uint32_t shard) const {
  uint64_t bytes = 0;
  for (const Seat& seat : seats_[shard]) {
    if (Serving(seat)) bytes = std::max(bytes, seat.beat.totals().table_bytes());
  }
  return bytes;
}

std::string ReplicaRoster::Outage() const {
  std::vector<std::string> outages;
  size_t count = 0;
  for (uint32_t shard = 0; shard < shards(); ++shard) {
    if (HasMajority(shard) || ++count > kShardsNamed) continue;
    std::vector<std::string> absent;
    for (const Seat& seat : seats_[shard]) {
      if (Serving(seat)) continue;
      absent.push_back(seat.node.name() +
                       (Reachable(seat) ? " is catching up" : " is unreachable"));
    }
    outages.push_back(fmt::format("shard {} has no majority ({})", shard, fmt::join(absent, ", ")));
  }
  if (count > kShardsNamed) outages.push_back(fmt::format("so have {} more", count - kShardsNamed));
  const auto all_behind = [this](const std::vector<Seat>& seats) {
    return std::ranges::all_of(
        seats, [this](const Seat& seat) { return Reachable(seat) && !Serving(seat); });
  };
  if (std::ranges::any_of(seats_, all_behind)) {
    outages.emplace_back("if this lasts, no copy is left: restore a checkpoint into a new job");
  }
  return fmt::format("{}", fmt::join(outages, "; "));
}

}  // namespace paceline
