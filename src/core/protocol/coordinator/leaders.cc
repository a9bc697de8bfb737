#include "core/protocol/coordinator/leaders.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace paceline {

void Leaders::OnStandbyBeat(Peer from, const pb::StandbyBeat& beat) {
  OnCoordinatorMeters(from, beat.meters());
  could_lead_[from] = beat.could_lead() ? std::optional(host_.Now()) : std::nullopt;
}

void Leaders::OnCoordinatorMeters(Peer coordinator, const Meters& meters) {
  for (const pb::Node& node : config_.coordinators) {
    if (PeerOfNode(node.name()) == coordinator) health_.OnMeters(node, meters);
  }
}

void Leaders::Tick(bool sequences) {
  if (reviewed_ > host_.Now() - timing::kStandbyBeatGap) return;
  reviewed_ = host_.Now();
  Meters own;
  AddMeter(pb::Meter::WAKE, {host_.TimeStalled()}, own);
  OnCoordinatorMeters(PeerOfNode(config_.name), own);
  if (!sequences) return Report(std::move(own));
  PlaceEtcdLeader();
  PlaceCoordinator();
}

// It may know of a slow spell of its own that the holder has not seen.
void Leaders::Report(Meters meters) {
  pb::StandbyBeat beat;
  *beat.mutable_meters() = std::move(meters);
  beat.set_could_lead(!roster_.CutOff() && !keeper_.is_retired() &&
                      keeper_.Silence() < timing::kRecordSilence &&
                      Misfit(config_, keeper_.record().slot_map()).empty() &&
                      health_.IsFit(PeerOfNode(config_.name), kCoordinate));
  keeper_.set_standby_beat(std::move(beat));
}

void Leaders::PlaceCoordinator() {
  if (health_.IsFit(PeerOfNode(config_.name), kCoordinate)) return;
  // Without a proved record, a successor may have to wait for every replica.
  const bool all_serve = std::ranges::all_of(std::views::iota(0U, roster_.shards()),
                                             std::bind_front(&ReplicaRoster::IsWhole, &roster_));
  if (!keeper_.Proved() && !all_serve) return;
  std::vector<std::string> standbys;
  for (const pb::Node& node : config_.coordinators) {
    if (could_lead_[PeerOfNode(node.name())] > host_.Now() - timing::kReplicaSilence)
      standbys.push_back(node.name());
  }
  const std::optional<std::string> successor = Successor(std::move(standbys), kCoordinate);
  if (!successor) return;
  host_.Log(fmt::format("this machine is slow, so {} is asked to take over", *successor));
  keeper_.GiveWayTo(*successor);
}

void Leaders::PlaceEtcdLeader() {
  std::vector<std::string> candidates;
  std::optional<std::string> fit_leader;
  bool waits_for_slow_member = false;
  for (const EtcdMemberReport& member : host_.WatchEtcd()) {
    health_.OnMeters(member.node, member.meters);
    const bool is_fit = health_.IsFit(PeerOfNode(member.node.name()), kLeadEtcd);
    if (!is_fit && (member.leads || member.in_use)) waits_for_slow_member = true;
    if (!member.could_lead) continue;
    candidates.push_back(member.node.name());
    if (is_fit && member.leads) fit_leader = member.node.name();
  }
  if (!waits_for_slow_member) return;
  if (fit_leader) candidates = {*fit_leader};
  const std::optional<std::string> successor = Successor(std::move(candidates), kLeadEtcd);
  if (!successor) return;
  host_.Log(fmt::format("commits wait for a slow member of etcd, and now go to {}", *successor));
  host_.PreferEtcdMember(*successor);
}

std::optional<std::string> Leaders::Successor(std::vector<std::string> candidates, Duty duty) {
  std::erase_if(candidates,
                [&](const std::string& name) { return !health_.IsFit(PeerOfNode(name), duty); });
  Moves& moves = moves_[duty];
  if (candidates.empty() || moves.last > host_.Now() - timing::kShortestTerm) return std::nullopt;
  moves.last = host_.Now();
  return candidates[moves.count++ % candidates.size()];
}

}  // namespace paceline
