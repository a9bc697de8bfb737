#include "core/protocol/coordinator/slot_planner.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "core/base/host_name.h"
#include "core/protocol/coordinator/lost_machines.h"
#include "core/protocol/coordinator/release_watch.h"

namespace paceline {
namespace {

constexpr int kMostBootsOfNewcomer = 2;  // A rolling restart must not end a move.
constexpr size_t kMostLoads = 2;         // One that dies in each loses its slot.

pb::Assignment* FindByNode(Assignments& plan, const std::string& name) {
  const auto found = std::ranges::find_if(
      plan, [&](const pb::Assignment& entry) { return entry.node().name() == name; });
  return found == plan.end() ? nullptr : &*found;
}

const pb::Assignment* NewcomerOf(const Assignments& plan, uint32_t shard) {
  const auto found = std::ranges::find_if(plan, [&](const pb::Assignment& entry) {
    return entry.shard() == shard && entry.stage() == pb::Assignment::INCOMING;
  });
  return found == plan.end() ? nullptr : &*found;
}

// The record may be ahead of what a spare has reported.
bool IsFreeFor(const Assignments& plan, const ReplicaRoster::Spare& spare, uint32_t shard) {
  return spare.shard.value_or(shard) == shard &&
         std::ranges::none_of(plan, [&](const pb::Assignment& entry) {
           return entry.node().name() == spare.node.name() &&
                  (entry.shard() != shard || entry.stage() != pb::Assignment::RESERVE);
         });
}

}  // namespace

SlotPlanner::SlotPlanner(Host& host, const ReplicaRoster& roster, RecordKeeper& keeper,
                         EventLog& event_log)
    : host_(host), roster_(roster), keeper_(keeper), event_log_(event_log) {}

std::string SlotPlanner::OnRequest(const pb::MoveRequest& request) {
  Assignments plan = keeper_.assignments();
  std::vector<Position> later;
  for (const std::string& name : request.vacate()) {
    const auto at = roster_.Find(PeerOfNode(name));
    if (!at) continue;
    if (at->index == roster_.voters()) return name + " is taking a slot; ask again once it has";
    const pb::Assignment* move = MoveOf(at->shard, plan);
    const bool waits_its_turn =
        move != nullptr && move->index() != at->index &&
        std::ranges::count(request.vacate(), roster_.slot({at->shard, move->index()}).node.name()) >
            0;
    if (waits_its_turn) {
      later.push_back(*at);
    } else if (std::string refusal = Plan(*at, request, plan); !refusal.empty()) {
      return refusal;
    }
  }
  Assignments whole = plan;
  for (const Position at : later) {
    if (std::string refusal = SeatSpare(at, request, whole); !refusal.empty()) return refusal;
  }
  Adopt(std::move(plan), request.author() + " asked for it");
  return "";
}

const pb::Assignment* SlotPlanner::MoveOf(uint32_t shard, const Assignments& plan) const {
  const pb::Assignment* recorded = NewcomerOf(keeper_.record().slot_map().assignments(), shard);
  return recorded != nullptr ? recorded : NewcomerOf(plan, shard);
}

std::string SlotPlanner::Plan(Position at, const pb::MoveRequest& request,
                              Assignments& plan) const {
  const std::string& name = roster_.slot(at).node.name();
  if (const pb::Assignment* newcomer = MoveOf(at.shard, plan)) {
    if (newcomer->index() == at.index) {
      const std::string& coming = newcomer->node().name();
      if (request.to().empty() || request.to() == coming) return "";
      return fmt::format("{} is already catching up to replace {}", coming, name);
    }
    return fmt::format("shard {} moves one replica at a time, and {} is to take another slot",
                       at.shard, newcomer->node().name());
  }
  return SeatSpare(at, request, plan);
}

std::string SlotPlanner::SeatSpare(Position at, const pb::MoveRequest& request,
                                   Assignments& plan) const {
  const ReplicaRoster::Slot& holder = roster_.slot(at);
  const std::string& name = holder.node.name();
  if (!roster_.HasMajority(at.shard)) {
    return fmt::format("shard {} has no majority; start one of its replicas again first", at.shard);
  }
  const Spare* spare = BestSpare(at, request, plan);
  if (spare == nullptr) {
    return request.to().empty()
               ? fmt::format("no running spare is free to take the slot of {}", name)
               : fmt::format("{} is not a running spare that is free for shard {}", request.to(),
                             at.shard);
  }
  // Two copies in one place still beat a missing one.
  const auto [same_host, same_zone] = Crowding(at, spare->node, plan);
  const auto [host_now, zone_now] = Crowding(at, holder.node, plan);
  const auto decisive = [&](size_t others, size_t now) {
    return others > now && IsDecisive(others);
  };
  if (roster_.Serving(holder) && !holder.stalls() &&
      (decisive(same_host, host_now) || decisive(same_zone, zone_now))) {
    return fmt::format("{} in place of {} would put the majority of shard {} in one {}",
                       spare->node.name(), name, at.shard, same_host > host_now ? "host" : "zone");
  }
  pb::Assignment* entry = FindByNode(plan, spare->node.name());
  if (entry == nullptr) entry = plan.Add();
  *entry->mutable_node() = spare->node;
  entry->set_shard(at.shard);
  entry->set_index(at.index);
  entry->set_stage(pb::Assignment::INCOMING);
  entry->set_closing(false);
  return "";
}

const SlotPlanner::Spare* SlotPlanner::BestSpare(Position at, const pb::MoveRequest& request,
                                                 const Assignments& plan) const {
  // One that was vacated may be about to be switched off. Any other that once held this shard has
  // most of the data, and is of no use to another.
  const auto cost = [&](const Spare& spare) {
    const auto [host, zone] = Crowding(at, spare.node, plan);
    return std::tuple(failed_.contains(spare.peer), IsDecisive(host), IsDecisive(zone),
                      WasVacated(spare.node.name()), host, zone, !spare.shard.has_value());
  };
  const Spare* best = nullptr;
  for (const auto& [name, spare] : roster_.spares()) {
    const bool allowed = request.to().empty()
                             ? std::ranges::find(request.vacate(), name) == request.vacate().end()
                             : name == request.to();
    if (spare.beat.stall() == pb::ReplicaBeat::DISK) continue;
    if (name != request.to() && IsRetired(name, keeper_.releases())) continue;
    if (!allowed || !roster_.Reachable(spare) || !IsFreeFor(plan, spare, at.shard)) continue;
    if (best == nullptr || cost(spare) < cost(*best)) best = &spare;
  }
  return best;
}

bool SlotPlanner::WasVacated(const std::string& server) const {
  return std::ranges::any_of(keeper_.releases(), [&](const pb::Release& release) {
    return release.name() == server && IsVacated(release);
  });
}

// How many of the shard's other slots are on the node's host, and in its zone, once the plan's
// moves are done.
std::pair<size_t, size_t> SlotPlanner::Crowding(Position at, const pb::Node& node,
                                                const Assignments& plan) const {
  std::pair<size_t, size_t> crowding;
  for (uint32_t index = 0; index < roster_.voters(); ++index) {
    if (index == at.index) continue;
    const auto move = std::ranges::find_if(plan, [&](const pb::Assignment& entry) {
      return entry.shard() == at.shard && entry.index() == index &&
             entry.stage() == pb::Assignment::INCOMING;
    });
    const pb::Node& other =
        move != plan.end() ? move->node() : roster_.slot({at.shard, index}).node;
    crowding.first += OnOneHost(other.address(), node.address()) ? 1 : 0;
    crowding.second += !node.zone().empty() && other.zone() == node.zone() ? 1 : 0;
  }
  return crowding;
}

void SlotPlanner::Review(Duration patience) {
  Replace(patience);
  std::map<Peer, Time> spare_since;
  for (const auto& [name, spare] : roster_.spares()) {
    if (!roster_.Reachable(spare)) continue;
    spare_since[spare.peer] = spare_since_.try_emplace(spare.peer, host_.Now()).first->second;
  }
  spare_since_ = std::move(spare_since);
  if (spare_since_.empty()) return;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) Spread(shard, patience);
}

// Each move lessens the crowding, so they cannot go round in circles.
void SlotPlanner::Spread(uint32_t shard, Duration patience) {
  const auto serving = [this](const ReplicaRoster::Slot& slot) { return roster_.Serving(slot); };
  if (!std::ranges::all_of(roster_.slots(shard), serving)) return;
  std::optional<Position> vacated;
  const Spare* newcomer = nullptr;
  for (uint32_t index = 0; index < roster_.voters(); ++index) {
    const Position at{shard, index};
    const pb::Node& holder = roster_.slot(at).node;
    const auto [host_now, zone_now] = Crowding(at, holder);
    if (!IsDecisive(host_now) && !IsDecisive(zone_now)) continue;
    const Spare* spare = BestSpare(at, {}, keeper_.assignments());
    if (spare == nullptr || host_.Now() - spare_since_.at(spare->peer) < patience) continue;
    const auto [host, zone] = Crowding(at, spare->node);
    if (host > host_now || zone > zone_now || host + zone == host_now + zone_now) continue;
    // The stand-in leaves, rather than a replica that the job file put there.
    const bool stands_in = std::ranges::any_of(keeper_.assignments(), [&](const auto& entry) {
      return entry.node().name() == holder.name();
    });
    if (vacated && !stands_in) continue;
    vacated = at;
    newcomer = spare;
  }
  if (!vacated) return;
  pb::MoveRequest request;
  request.set_to(newcomer->node.name());
  Assignments plan = keeper_.assignments();
  Plan(*vacated, request, plan);
  Adopt(std::move(plan), "that spreads the shard better");
}

std::vector<std::string> SlotPlanner::Warnings() const {
  constexpr size_t kShardsNamed = 3;
  std::set<std::string_view> hosts;
  std::set<std::string_view> zones;
  const auto count = [&](const pb::Node& node) {
    hosts.insert(HostOf(node.address()));
    zones.insert(node.zone());
  };
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    for (const ReplicaRoster::Slot& slot : roster_.slots(shard)) count(slot.node);
  }
  for (const auto& [name, spare] : roster_.spares()) count(spare.node);

  std::vector<std::string> warnings;
  size_t crowded = 0;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    for (uint32_t index = 0; index < roster_.voters(); ++index) {
      const pb::Node& node = roster_.slot({shard, index}).node;
      const auto [same_host, same_zone] = Crowding({shard, index}, node);
      const bool by_host = hosts.size() > 1 && IsDecisive(same_host);
      if (!by_host && !(zones.size() > 1 && IsDecisive(same_zone))) continue;
      if (++crowded > kShardsNamed) break;
      warnings.push_back(fmt::format(
          "losing {0} {1} would stop the job, since shard {2} has no majority without it; start a "
          "spare in another {0}",
          by_host ? "host" : "zone", by_host ? HostOf(node.address()) : node.zone(), shard));
      break;
    }
  }
  if (crowded > kShardsNamed) {
    warnings.push_back(fmt::format("{} more shards are crowded likewise", crowded - kShardsNamed));
  }
  return warnings;
}

void SlotPlanner::Replace(Duration patience) {
  std::map<Peer, Trouble> troubles;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    for (uint32_t index = 0; index < roster_.slots(shard).size(); ++index) {
      const ReplicaRoster::Slot& slot = roster_.slot({shard, index});
      const bool votes = index < roster_.voters();
      if (votes && roster_.Serving(slot) && !slot.stalls()) continue;
      Trouble& trouble = troubles[slot.peer] = troubles_[slot.peer];
      Watch(slot, patience, trouble);
      const bool fails = !votes && trouble.boots > kMostBootsOfNewcomer;
      const bool is_away = !roster_.Reachable(slot) || slot.stalls();
      const bool is_loading = roster_.LoadedPercent(slot) && trouble.loads.size() <= kMostLoads;
      const bool stays_away =
          is_away && !is_loading && host_.Now() - *trouble.away_since >= patience;
      if (!fails && !stays_away) continue;
      Assignments plan = keeper_.assignments();
      if (votes) {
        Plan({shard, index}, {}, plan);
      } else if (pb::Assignment* newcomer = FindByNode(plan, slot.node.name());
                 newcomer != nullptr && newcomer->stage() == pb::Assignment::INCOMING) {
        newcomer->set_stage(pb::Assignment::RESERVE);
        failed_.insert(slot.peer);
        Note(fmt::format("shard {}: {} {}, so its move is off", shard, slot.node.name(),
                         fails ? "keeps restarting" : "stays away"));
      }
      Adopt(std::move(plan), "that replica stays away");
    }
  }
  troubles_ = std::move(troubles);
}

// One that keeps dying is back for moments only, which must not start its time again.
void SlotPlanner::Watch(const ReplicaRoster::Slot& slot, Duration patience,
                        Trouble& trouble) const {
  if (!roster_.Reachable(slot) || slot.stalls()) {
    if (roster_.LoadedPercent(slot) && trouble.loads.size() <= kMostLoads)
      trouble.loads.insert(slot.loading.boot());
    trouble.last_away = host_.Now();
    if (!trouble.away_since) trouble.away_since = host_.Now();
    return;
  }
  if (host_.Now() - trouble.last_away >= patience) trouble.away_since.reset();
  if (std::exchange(trouble.boot, slot.beat.boot()) != slot.beat.boot()) ++trouble.boots;
}

void SlotPlanner::Adopt(Assignments plan, std::string_view why) {
  for (const pb::Assignment& entry : plan) {
    if (entry.stage() != pb::Assignment::INCOMING) continue;
    if (NewcomerOf(keeper_.assignments(), entry.shard()) != nullptr) continue;
    Note(fmt::format("shard {}: {} is catching up to replace {}, since {}", entry.shard(),
                     entry.node().name(), roster_.slot({entry.shard(), entry.index()}).node.name(),
                     why));
  }
  keeper_.Assign(std::move(plan));
}

void SlotPlanner::Promote(uint32_t shard, const pb::SlotMap& logged) {
  Assignments plan = keeper_.assignments();
  pb::Assignment* newcomer = FindByNode(plan, roster_.slots(shard).back().node.name());
  if (newcomer == nullptr || newcomer->stage() != pb::Assignment::INCOMING ||
      newcomer->index() != roster_.SlotOnOffer(shard)) {
    return;
  }
  // The old holders must have logged that the move is closing. Then no later coordinator can go on
  // with them alone, whatever etcd forgets.
  if (!newcomer->closing() || !IsClosing(logged, shard)) {
    newcomer->set_closing(true);
    return keeper_.Assign(std::move(plan));
  }
  newcomer->set_stage(pb::Assignment::ASSIGNED);
  const std::string& leaver = roster_.slot({shard, newcomer->index()}).node.name();
  if (pb::Assignment* entry = FindByNode(plan, leaver)) entry->set_stage(pb::Assignment::RESERVE);
  Note(fmt::format("shard {}: {} has replaced {}", shard, newcomer->node().name(), leaver));
  failed_.erase(PeerOfNode(newcomer->node().name()));
  keeper_.Assign(std::move(plan));
}

}  // namespace paceline
