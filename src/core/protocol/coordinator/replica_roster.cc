#include "core/protocol/coordinator/replica_roster.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "core/base/check.h"
#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

constexpr size_t kShardsNamed = 3;

}  // namespace

bool IsClosing(const pb::SlotMap& slot_map, uint32_t shard) {
  return std::ranges::any_of(slot_map.assignments(), [&](const pb::Assignment& entry) {
    return entry.shard() == shard && IsClosing(entry);
  });
}

bool IsClosing(const pb::Assignment& entry) {
  return entry.stage() == pb::Assignment::INCOMING && entry.closing();
}

const pb::Node& AsConfigured(const CoordinatorConfig& config, const pb::Node& recorded) {
  for (const std::vector<pb::Node>& shard : config.shards) {
    const auto node = std::ranges::find(shard, recorded.name(), &pb::Node::name);
    if (node != shard.end()) return *node;
  }
  const auto spare = std::ranges::find(config.spares, recorded.name(), &pb::Node::name);
  return spare != config.spares.end() ? *spare : recorded;
}

// A slot is known by its place, so the servers behind a deleted entry would be in others' slots.
std::string Misfit(const CoordinatorConfig& config, const pb::SlotMap& slot_map) {
  for (const pb::Assignment& entry : slot_map.assignments()) {
    const size_t listed = entry.shard() < config.shards.size() ? config.shards[0].size() : 0;
    const uint32_t slots = std::max(entry.slots(), entry.index() + 1);
    if (listed >= slots) continue;
    return fmt::format(
        "a job file that fits the data: shard {} has {} slots, and the file lists {}. Put back "
        "each "
        "`[[server]]` that was deleted, or its successor's in the same place, and restart the "
        "coordinators",
        entry.shard(), slots, listed);
  }
  return "";
}

Seating SeatingOf(const CoordinatorConfig& config, const pb::SlotMap& slot_map) {
  Seating nodes = config.shards;
  for (const pb::Assignment& entry : slot_map.assignments()) {
    PACELINE_CHECK(entry.shard() < nodes.size() && entry.index() < config.shards[0].size());
    const pb::Node& node = AsConfigured(config, entry.node());
    if (entry.stage() == pb::Assignment::ASSIGNED) nodes[entry.shard()][entry.index()] = node;
    if (entry.stage() == pb::Assignment::INCOMING) nodes[entry.shard()].push_back(node);
  }
  return nodes;
}

std::optional<std::string> SeatedTwice(const Seating& seating) {
  std::set<std::string_view> seated;
  for (const pb::Node& node : std::views::join(seating)) {
    if (!seated.insert(node.name()).second) return node.name();
  }
  return std::nullopt;
}

ReplicaRoster::ReplicaRoster(const CoordinatorConfig& config, Host& host)
    : config_(config), host_(host), slots_(config.shards.size()), started_(host.Now()) {
  Reassign();
}

void ReplicaRoster::ForgetAll() {
  slot_map_.Clear();
  spares_.clear();
  slots_.assign(config_.shards.size(), {});
  started_ = host_.Now();
  greeted_ = {};
  Reassign();
}

bool ReplicaRoster::Follow(const pb::CommitRecord& record) {
  if (std::exchange(generation_, record.generation()) != generation_) holder_heard_.reset();
  const auto same = [](const pb::Assignment& a, const pb::Assignment& b) {
    return a.stage() == b.stage() && a.shard() == b.shard() && a.index() == b.index() &&
           a.node().name() == b.node().name();
  };
  if (std::ranges::equal(slot_map_.assignments(), record.slot_map().assignments(), same) ||
      !Misfit(config_, record.slot_map()).empty()) {
    return false;
  }
  slot_map_ = record.slot_map();
  Reassign();
  return true;
}

// Everybody stands up and the chosen sit down again, so that what was heard of each stays with it.
void ReplicaRoster::Reassign() {
  Seating nodes = SeatingOf(config_, slot_map_);
  // No recovery goes on under such a slot map, but it may find a later one that fits.
  if (SeatedTwice(nodes)) nodes = config_.shards;
  for (const pb::Assignment& entry : slot_map_.assignments()) {
    if (entry.stage() != pb::Assignment::RESERVE) continue;
    const pb::Node& node = AsConfigured(config_, entry.node());
    spares_.try_emplace(node.name(), Spare{{node, PeerOfNode(node.name())}, entry.shard()});
    host_.Introduce(node);
  }
  positions_.clear();
  for (uint32_t shard = 0; shard < shards(); ++shard) {
    for (const Slot& slot : std::exchange(slots_[shard], {}))
      spares_[slot.node.name()] = {slot, shard};
    for (const pb::Node& node : nodes[shard]) {
      const Spare heard = std::exchange(spares_[node.name()], {});
      spares_.erase(node.name());
      const Peer peer = PeerOfNode(node.name());
      positions_[peer] = {shard, static_cast<uint32_t>(slots_[shard].size())};
      Slot& slot = slots_[shard].emplace_back(heard.shard == shard ? static_cast<const Slot&>(heard)
                                                                   : Slot{.beat = heard.beat});
      slot.node = node;
      slot.peer = peer;
      host_.Introduce(node);
    }
  }
}

void ReplicaRoster::BeginEra(uint64_t era) {
  era_ = era;
  const auto review = [&](Slot& server) {
    if (server.beat.era() != era) server.beat.clear_caught_up();
  };
  for (std::vector<Slot>& shard : slots_) std::ranges::for_each(shard, review);
  for (auto& [name, spare] : spares_) review(spare);
}

std::optional<uint32_t> ReplicaRoster::LastPrimary(uint32_t shard) const {
  const auto directive = [](const Slot& slot) { return slot.beat.directive_seen(); };
  const pb::ReplicaBeat& beat = std::ranges::max_element(slots_[shard], {}, directive)->beat;
  if (beat.directive_seen() == 0 || beat.primary() >= voters()) return std::nullopt;
  return beat.primary();
}

std::optional<uint32_t> ReplicaRoster::SlotOnOffer(uint32_t shard) const {
  if (slots_[shard].size() == voters()) return std::nullopt;
  for (const pb::Assignment& entry : slot_map_.assignments()) {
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
  for (const pb::Assignment& entry : slot_map_.assignments()) {
    if (entry.node().name() != node.name()) continue;
    Message message;
    *message.envelope.mutable_assignment() = entry;
    host_.Send(from, std::move(message));
  }
}

// It counts as heard only once it answers a greeting.
void ReplicaRoster::OnHello(Peer from, const pb::Node& node) {
  if (PeerOfNode(node.name()) != from) throw InvalidArgument("a hello has another's name");
  if (FindServer(node.name()) != nullptr) return;
  spares_[node.name()] = {{node, from}};
  host_.Introduce(node);
  host_.Send(from, {});
}

const ReplicaRoster::Slot* ReplicaRoster::FindServer(const std::string& name) const {
  if (const auto at = Find(PeerOfNode(name))) return &slot(*at);
  const auto spare = spares_.find(name);
  return spare == spares_.end() ? nullptr : &spare->second;
}

bool ReplicaRoster::Reaches(const std::string& name) const {
  const Slot* server = FindServer(name);
  return server != nullptr && Reachable(*server);
}

bool ReplicaRoster::CanAnswer(const std::string& name) const {
  return Reaches(name) && FindServer(name)->beat.stall() != pb::ReplicaBeat::DISK;
}

bool ReplicaRoster::HasMetAll() const { return host_.Now() - started_ >= timing::kTimeToMeet; }

std::optional<ReplicaRoster::Position> ReplicaRoster::Find(Peer peer) const {
  const auto found = positions_.find(peer);
  return found == positions_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<ReplicaRoster::Position> ReplicaRoster::OnBeat(Peer from, pb::ReplicaBeat beat) {
  if (era_ != 0 && beat.era() != era_) beat.clear_caught_up();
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
  Slot& slot = slots_[at->shard][at->index];
  if (!beat.relayed()) slot.heard_directly = host_.Now();
  if (beat.boot() == slot.beat.boot() && beat.sequence() <= slot.beat.sequence()) {
    return std::nullopt;
  }
  if (slot.beat.boot() == 0 ||
      slot.beat.totals().capacity().memory() != beat.totals().capacity().memory()) {
    for (Slot& peer : slots_[at->shard]) peer.limit_is_outdated = true;
  }
  if (beat.promised() >= generation_) slot.limit_is_outdated = false;
  if (beat.boot() == slot.loading.boot()) slot.loaded_more.reset();
  slot.beat = std::move(beat);
  slot.heard = last_heard_ = host_.Now();
  TakeTestimony(slot, at->shard);
  return at;
}

void ReplicaRoster::OnLoading(Peer from, const pb::Loading& loading) {
  const std::optional<Position> at = Find(from);
  if (!at) return;
  Slot& slot = slots_[at->shard][at->index];
  if (loading.boot() == slot.beat.boot()) return;  // It has finished since.
  if (loading.boot() != slot.loading.boot() || loading.bytes() > slot.loading.bytes()) {
    slot.loading = loading;
    slot.loaded_more = host_.Now();
  }
}

std::optional<uint32_t> ReplicaRoster::LoadedPercent(const Slot& slot) const {
  if (!slot.loaded_more || host_.Now() - *slot.loaded_more > timing::kLongestPauseInLoading) {
    return std::nullopt;
  }
  return std::min<uint64_t>(100 * slot.loading.bytes() / (slot.loading.total_bytes() + 1), 99);
}

void ReplicaRoster::TakeTestimony(const Slot& witness, uint32_t shard) {
  const pb::ReplicaBeat& beat = witness.beat;
  const auto ago = [this](uint32_t millis) { return std::optional(host_.Now() - millis * 1ms); };
  if (beat.has_coordinator_millis_ago() && beat.promised() == generation_) {
    holder_heard_ = std::max(holder_heard_, ago(beat.coordinator_millis_ago()));
  }
  if (beat.relayed()) return;
  for (const pb::ReplicaBeat::Sighting& sighting : beat.peers()) {
    const auto slot = std::ranges::find(slots_[shard], sighting.peer(), &Slot::peer);
    if (slot == slots_[shard].end() || slot->sighted > ago(sighting.millis_ago())) continue;
    slot->sighted = ago(sighting.millis_ago());
  }
}

void ReplicaRoster::OnSeenSending(Peer peer) {
  if (const auto at = Find(peer)) slots_[at->shard][at->index].seen_sending = host_.Now();
}

void ReplicaRoster::OnDisconnect(Peer peer) {
  if (const auto at = Find(peer)) {
    Slot& slot = slots_[at->shard][at->index];
    // A connection that had stalled may have been given up, with both ends alive.
    const bool had_stalled =
        !IsRecent(slot.heard_directly) && (IsRecent(slot.sighted) || CrowdsItsLink(slot));
    if (!had_stalled) slot.heard = slot.heard_directly = std::nullopt;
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
  for (const std::vector<Slot>& shard : slots_) {
    for (const Slot& slot : shard) Send(slot, {});
  }
  for (const auto& [name, spare] : spares_) host_.Send(spare.peer, {});
}

void ReplicaRoster::Send(const Slot& slot, Message message) const {
  if (NeedsRelay(slot)) {
    Message detour{.payload = message.payload};
    pb::Relay& relay = *detour.envelope.mutable_relay();
    relay.set_coordinator(PeerOfNode(config_.name));
    relay.set_replica(slot.peer);
    relay.set_envelope(message.envelope.SerializeAsString());
    // It may not hear every one of them.
    for (const Slot& witness : slots_[Find(slot.peer).value().shard]) {
      if (std::ranges::count(witness.beat.peers(), slot.peer, &pb::ReplicaBeat::Sighting::peer) > 0)
        host_.Send(witness.peer, detour);
    }
  }
  host_.Send(slot.peer, std::move(message));
}

bool ReplicaRoster::NeedsRelay(const Slot& slot) const {
  return active_ && slot.heard_directly < host_.Now() - timing::kRelayAfter &&
         IsRecent(slot.sighted);
}

bool ReplicaRoster::IsRecent(std::optional<Time> heard, Duration grace) const {
  if (!heard) return false;
  const bool was_recent = excused_until_ - *heard < 4 * timing::kReplicaSilence;
  return host_.Now() - (was_recent ? std::max(*heard, excused_until_) : *heard) <
         timing::kReplicaSilence + grace;
}

// One that follows a deposed coordinator does not take itself for deaf, and may still be.
bool ReplicaRoster::Reachable(const Slot& slot) const {
  const Duration grace = MayHaveFullLink(slot) ? timing::kFullQueueGrace : 0s;
  return IsRecent(slot.heard, grace) ||
         (CrowdsItsLink(slot) && slot.heard > host_.Now() - timing::kLongestCrowding) ||
         (IsRecent(slot.sighted, grace) && slot.heard > host_.Now() - timing::kLongestStall &&
          slot.beat.promised() >= generation_);
}

// A replica without peers has no round trips that would show a full link.
bool ReplicaRoster::MayHaveFullLink(const Slot& slot) const {
  return voters() == 1 || timing::GraceFor(slot.beat.round_trip_micros() * 1us) > 0s;
}

bool ReplicaRoster::CrowdsItsLink(const Slot& slot) const {
  return slot.seen_sending > host_.Now() - timing::kCrowdingAftermath;
}

bool ReplicaRoster::HasMajority(uint32_t shard) const {
  return Majority(shard, [this](const Slot& slot) { return Serving(slot); });
}

bool ReplicaRoster::IsWhole(uint32_t shard) const {
  return std::ranges::all_of(slots_[shard], [this](const Slot& slot) { return Serving(slot); });
}

// A new generation gathers its promises directly, so relays excuse only a holder, and only a stall.
bool ReplicaRoster::CutOff() const {
  const auto answers = [this](const Slot& slot) {
    return IsRecent(slot.heard_directly) ||
           (active_ && Reachable(slot) &&
            slot.heard_directly > host_.Now() - timing::kLongestStall);
  };
  for (uint32_t shard = 0; shard < shards(); ++shard) {
    if (!Majority(shard, answers)) return true;
  }
  return false;
}

Time ReplicaRoster::MajorityHeard() const {
  Time earliest = Time::max();
  std::vector<Time> heard(voters());
  for (const std::vector<Slot>& shard : slots_) {
    for (uint32_t index = 0; index < voters(); ++index) {
      heard[index] = shard[index].heard.value_or(started_);
    }
    std::ranges::sort(heard, std::greater());
    earliest = std::min(earliest, heard[voters() / 2]);
  }
  return earliest;
}

bool ReplicaRoster::HearsDirectly(const Slot& slot) const {
  return slot.heard_directly > host_.Now() - timing::kLongestStall;
}

bool ReplicaRoster::AreCut(const Slot& one, const Slot& other) const {
  const auto hears = [](const Slot& witness, const Slot& peer) {
    return std::ranges::count(witness.beat.peers(), peer.peer, &pb::ReplicaBeat::Sighting::peer) >
           0;
  };
  return &one != &other && Reachable(one) && Reachable(other) && !hears(one, other) &&
         !hears(other, one);
}

Duration ReplicaRoster::LongestRoundTrip() const {
  uint32_t micros = 0;
  for (const std::vector<Slot>& shard : slots_) {
    for (const Slot& slot : shard) {
      if (Reachable(slot)) micros = std::max(micros, slot.beat.round_trip_micros());
    }
  }
  return micros * 1us;
}

bool ReplicaRoster::HearsOneCutFromHolder(Peer awaited) const {
  const auto is_cut = [this](const Slot& slot) {
    const bool hears_holder = slot.beat.promised() >= generation_ &&
                              slot.beat.has_coordinator_millis_ago() &&
                              slot.beat.coordinator_millis_ago() * 1ms < timing::kLongestStall;
    return !hears_holder && IsRecent(slot.heard_directly);
  };
  // After etcd has rolled back, the one that it hears may only have held the same generation.
  const auto is_awaited = [&](const Slot& server) {
    return server.peer == awaited && Reachable(server);
  };
  return std::ranges::any_of(std::views::join(slots_), is_cut) ||
         std::ranges::any_of(std::views::join(slots_), is_awaited) ||
         std::ranges::any_of(std::views::values(spares_), is_awaited);
}

pb::Capacity ReplicaRoster::CapacityOf(uint32_t shard) const {
  pb::Capacity capacity;
  for (const Slot& slot : slots_[shard]) {
    const pb::Capacity& own = slot.beat.totals().capacity();
    // Or else more memory would be of no use while one replica is away.
    const bool counts = own.has_memory() && (Reachable(slot) || !slot.limit_is_outdated);
    if (counts && (!capacity.has_memory() || own.memory() < capacity.memory())) {
      capacity.set_memory(own.memory());
    }
    const auto has_as_much = [&](const Slot& other) {
      return other.beat.totals().capacity().disk() >= own.disk() ||
             !other.beat.totals().capacity().has_disk();
    };
    if (own.has_disk() && own.disk() >= capacity.disk() && Majority(shard, has_as_much))
      capacity.set_disk(own.disk());
  }
  return capacity;
}

uint64_t ReplicaRoster::TableBytes(uint32_t shard) const {
  uint64_t bytes = 0;
  for (const Slot& slot : slots_[shard]) {
    if (Serving(slot)) bytes = std::max(bytes, slot.beat.totals().table_bytes());
  }
  return bytes;
}

std::string ReplicaRoster::Outage() const {
  std::vector<std::string> outages;
  size_t count = 0;
  for (uint32_t shard = 0; shard < shards(); ++shard) {
    if (HasMajority(shard) || ++count > kShardsNamed) continue;
    std::vector<std::string> absent;
    for (const Slot& slot : slots_[shard]) {
      if (Serving(slot)) continue;
      std::string state = Reachable(slot) ? "is catching up" : "is unreachable";
      if (const auto percent = LoadedPercent(slot))
        state = fmt::format("has loaded {}% of its disk", *percent);
      absent.push_back(slot.node.name() + " " + state);
    }
    outages.push_back(fmt::format("shard {} has no majority ({})", shard, fmt::join(absent, ", ")));
  }
  if (count > kShardsNamed) outages.push_back(fmt::format("so have {} more", count - kShardsNamed));
  const auto all_behind = [this](const std::vector<Slot>& slots) {
    return std::ranges::all_of(
        slots, [this](const Slot& slot) { return Reachable(slot) && !Serving(slot); });
  };
  if (std::ranges::any_of(slots_, all_behind)) {
    outages.emplace_back(
        fmt::format("if this lasts, no copy is left{}: restore a checkpoint into a new job{}",
                    shards() == 1 ? " of the last steps" : "",
                    shards() == 1 && !config_.in_memory ? ", or see `paceline go-on --help`" : ""));
  }
  return fmt::format("{}", fmt::join(outages, "; "));
}

}  // namespace paceline
