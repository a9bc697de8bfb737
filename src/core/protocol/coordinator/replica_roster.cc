#include "core/protocol/coordinator/replica_roster.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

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
  if (std::exchange(generation_, record.generation()) != generation_) holder_heard_.reset();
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
    const pb::Node& node = AsConfigured(entry.node());
    if (entry.stage() == pb::Assignment::SEATED) nodes[entry.shard()][entry.index()] = node;
    if (entry.stage() == pb::Assignment::INCOMING) nodes[entry.shard()].push_back(node);
    if (entry.stage() == pb::Assignment::RESERVE) {
      spares_.try_emplace(node.name(), Spare{{node, PeerOfNode(node.name())}, entry.shard()});
      host_.Introduce(node);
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
      Seat& seat = seats_[shard].emplace_back(heard.shard == shard ? static_cast<const Seat&>(heard)
                                                                   : Seat{.beat = heard.beat});
      seat.node = node;
      seat.peer = peer;
      host_.Introduce(node);
    }
  }
}

// A job whose folders were copied has new addresses, which the record cannot know.
const pb::Node& ReplicaRoster::AsConfigured(const pb::Node& recorded) const {
  for (const std::vector<pb::Node>& shard : config_.shards) {
    const auto node = std::ranges::find(shard, recorded.name(), &pb::Node::name);
    if (node != shard.end()) return *node;
  }
  const auto spare = std::ranges::find(config_.spares, recorded.name(), &pb::Node::name);
  return spare != config_.spares.end() ? *spare : recorded;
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
  const std::optional<Position> at = Find(beat.relayed() ? PeerOfNode(beat.node().name()) : from);
  if (!at) {
    if (beat.relayed()) return std::nullopt;
    if (PeerOfNode(beat.node().name()) != from) throw InvalidArgument("a beat has another's name");
    spares_[beat.node().name()] = {{beat.node(), from, beat, host_.Now(), host_.Now()},
                                   beat.shard()};
    return std::nullopt;
  }
  // An etcd that rolled back may have forgotten which shard a spare was given.
  if (beat.shard() != at->shard) return std::nullopt;
  Seat& seat = seats_[at->shard][at->index];
  if (!beat.relayed()) seat.heard_directly = host_.Now();
  if (beat.boot() == seat.beat.boot() && beat.sequence() <= seat.beat.sequence()) {
    return std::nullopt;
  }
  seat.beat = std::move(beat);
  seat.heard = last_heard_ = host_.Now();
  TakeTestimony(seat, at->shard);
  return at;
}

void ReplicaRoster::TakeTestimony(const Seat& witness, uint32_t shard) {
  const pb::ReplicaBeat& beat = witness.beat;
  const auto ago = [this](uint32_t millis) { return std::optional(host_.Now() - millis * 1ms); };
  if (beat.has_coordinator_millis_ago() && beat.promised() == generation_) {
    holder_heard_ = std::max(holder_heard_, ago(beat.coordinator_millis_ago()));
  }
  if (beat.relayed()) return;
  for (const pb::ReplicaBeat::Sighting& sighting : beat.peers()) {
    const auto seat = std::ranges::find(seats_[shard], sighting.peer(), &Seat::peer);
    if (seat == seats_[shard].end() || seat->sighted > ago(sighting.millis_ago())) continue;
    seat->sighted = ago(sighting.millis_ago());
    seat->witness = witness.peer;
  }
}

void ReplicaRoster::OnDisconnect(Peer peer) {
  if (const auto at = Find(peer)) {
    Seat& seat = seats_[at->shard][at->index];
    // A connection that had stalled may have been given up, with both ends alive.
    const bool had_stalled = !IsRecent(seat.heard_directly) && IsRecent(seat.sighted);
    if (!had_stalled) seat.heard = seat.heard_directly = std::nullopt;
  }
  if (IsSession(peer)) return;
  for (auto& [name, spare] : spares_) {
    if (spare.peer == peer) spare.heard.reset();
  }
}

void ReplicaRoster::Tick(bool active) {
  active_ = active;
  if (host_.Now() - greeted_ < (active ? timing::kGreetingGap : timing::kStandbyGreetingGap))
    return;
  greeted_ = host_.Now();
  for (const std::vector<Seat>& shard : seats_) {
    for (const Seat& seat : shard) Send(seat, {});
  }
  for (const auto& [name, spare] : spares_) host_.Send(spare.peer, {});
}

void ReplicaRoster::Send(const Seat& seat, Message message) const {
  if (NeedsRelay(seat)) {
    Message detour{.payload = message.payload};
    pb::Relay& relay = *detour.envelope.mutable_relay();
    relay.set_coordinator(PeerOfNode(config_.name));
    relay.set_replica(seat.peer);
    relay.set_envelope(message.envelope.SerializeAsString());
    host_.Send(seat.witness, std::move(detour));
  }
  host_.Send(seat.peer, std::move(message));
}

bool ReplicaRoster::NeedsRelay(const Seat& seat) const {
  return active_ && seat.heard_directly < host_.Now() - timing::kRelayAfter &&
         IsRecent(seat.sighted);
}

bool ReplicaRoster::IsRecent(std::optional<Time> heard, Duration grace) const {
  if (!heard) return false;
  const bool was_recent = forgiven_ - *heard < 4 * timing::kReplicaSilence;
  return host_.Now() - (was_recent ? std::max(*heard, forgiven_) : *heard) <
         timing::kReplicaSilence + grace;
}

bool ReplicaRoster::Reachable(const Seat& seat) const {
  return IsRecent(seat.heard, timing::GraceFor(seat.beat.round_trip_micros() * 1us)) ||
         (IsRecent(seat.sighted) && seat.heard > host_.Now() - timing::kLongestStall);
}

bool ReplicaRoster::HasMajority(uint32_t shard) const {
  return Majority(shard, [this](const Seat& seat) { return Serving(seat); });
}

// A new generation gathers its promises directly, so relays excuse only a holder, and only a stall.
bool ReplicaRoster::CutOff() const {
  const auto answers = [this](const Seat& seat) {
    return IsRecent(seat.heard_directly) ||
           (active_ && Reachable(seat) &&
            seat.heard_directly > host_.Now() - timing::kLongestStall);
  };
  for (uint32_t shard = 0; shard < shards(); ++shard) {
    if (!Majority(shard, answers)) return true;
  }
  return false;
}

Duration ReplicaRoster::LongestRoundTrip() const {
  uint32_t micros = 0;
  for (const std::vector<Seat>& shard : seats_) {
    for (const Seat& seat : shard) {
      if (Reachable(seat)) micros = std::max(micros, seat.beat.round_trip_micros());
    }
  }
  return micros * 1us;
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
