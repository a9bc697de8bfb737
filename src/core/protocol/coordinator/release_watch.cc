#include "core/protocol/coordinator/release_watch.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "core/protocol/ledger/early_releases.h"

namespace paceline {
namespace {

bool AreSame(const Releases& some, const Releases& others) {
  const auto bytes = [](const pb::Release& release) { return release.SerializeAsString(); };
  return std::ranges::equal(some, others, {}, bytes, bytes);
}

}  // namespace

pb::Release& EntryOf(const std::string& name, Releases& releases) {
  const auto found = std::ranges::find(releases, name, &pb::Release::name);
  pb::Release& release = found != releases.end() ? *found : *releases.Add();
  release.set_name(name);
  return release;
}

ReleaseWatch::ReleaseWatch(const CoordinatorConfig& config, const ReplicaRoster& roster,
                           RecordKeeper& keeper, EventLog& event_log,
                           std::vector<pb::Release> given_up)
    : config_(config),
      roster_(roster),
      keeper_(keeper),
      event_log_(event_log),
      given_up_(std::move(given_up)) {}

void ReleaseWatch::RecordGivenUp(Version version) { GiveUp(std::exchange(given_up_, {}), version); }

void ReleaseWatch::GiveUpSilent(const pb::GoOn& consent, Version version) {
  std::vector<pb::Release> silent;
  for (const std::string& name : consent.without()) {
    const auto known = std::ranges::find(keeper_.releases(), name, &pb::Release::name);
    const bool is_listed = known != keeper_.releases().end();
    const bool is_silent = IsServer(name) && !roster_.CanAnswer(name);
    if (is_listed ? known->away() || !is_silent : !is_silent && !IsSpareMember(name)) continue;
    silent.emplace_back().set_name(name);
    silent.back().set_away(true);
  }
  GiveUp(silent, version);
}

bool ReleaseWatch::AreLoggedIn(const pb::LedgerState& ledger) const {
  return AreSame(keeper_.releases(), ledger.slot_map().releases());
}

bool ReleaseWatch::AwaitRound(const pb::LedgerState& ledger) const {
  const pb::SlotMap& recorded = keeper_.record().slot_map();
  return recorded.stamp() != ledger.slot_map().stamp() &&
         !AreSame(recorded.releases(), ledger.slot_map().releases());
}

void ReleaseWatch::GiveUp(const std::vector<pb::Release>& servers, Version version) {
  if (servers.empty()) return;
  Releases releases = keeper_.releases();
  std::vector<std::string> names;
  for (const pb::Release& server : servers) {
    names.push_back(server.name());
    const bool was_listed = std::ranges::count(releases, server.name(), &pb::Release::name) > 0;
    pb::Release& release = EntryOf(server.name(), releases);
    release.set_also_vacated(was_listed && IsVacated(release));
    release.set_given_up_at(version);
    release.set_away(server.away());
  }
  keeper_.Release(std::move(releases));
  event_log_.Note("recovery", fmt::format("the job goes on without what {:.200} may hold",
                                          fmt::to_string(fmt::join(names, ", "))));
}

void ReleaseWatch::Inherit(const pb::LedgerState& ledger) {
  if (ledger.slot_map().stamp() != keeper_.record().slot_map().stamp()) return;
  Releases releases = keeper_.releases();
  for (const std::string& name : EarlyReleases(ledger))
    EntryOf(name, releases).set_away(!roster_.Reaches(name));
  keeper_.Release(std::move(releases));
}

void ReleaseWatch::OnVacate(const pb::MoveRequest& request) {
  Releases releases = keeper_.releases();
  for (const std::string& name : request.vacate()) {
    if (!IsServer(name) && !IsSpareMember(name)) continue;
    pb::Release& release = EntryOf(name, releases);
    release.set_also_vacated(release.given_up_at() != 0);
  }
  keeper_.Release(std::move(releases));
}

void ReleaseWatch::Review() {
  if (keeper_.releases().empty()) return;
  Releases releases;
  for (pb::Release release : keeper_.releases()) {
    if (IsSpareMember(release.name())) {
      *releases.Add() = std::move(release);
      continue;
    }
    const bool is_vacated = IsVacated(release) && !IsIncoming(release.name());
    if (Serves(release.name())) release.clear_given_up_at();
    release.set_also_vacated(is_vacated && release.given_up_at() != 0);
    const bool has_rejoined = !is_vacated && release.given_up_at() == 0;
    const bool away = !has_rejoined && IsAway(release);
    if (away != release.away()) {
      event_log_.Note("recovery",
                      release.name() + (away ? " has left, and no recovery will wait for it"
                                             : " is back, and a recovery will wait for it"));
    }
    release.set_away(away);
    if (!has_rejoined) *releases.Add() = std::move(release);
  }
  keeper_.Release(std::move(releases));
}

// The roster has no server without a slot that this coordinator has never heard.
bool ReleaseWatch::IsServer(const std::string& name) const {
  const auto is_it = [&](const pb::Node& node) { return node.name() == name; };
  return roster_.FindServer(name) != nullptr || std::ranges::any_of(config_.spares, is_it) ||
         std::ranges::any_of(std::views::join(config_.shards), is_it) ||
         std::ranges::any_of(keeper_.assignments(), is_it, &pb::Assignment::node);
}

bool ReleaseWatch::IsSpareMember(const std::string& name) const {
  const auto& members = config_.etcd_members;
  const auto member = std::ranges::find(members, name, [](auto& one) { return one.node.name(); });
  if (member == members.end()) return false;
  const EtcdSeats seats = SeatsOf(members, keeper_.successions());
  return !seats.empty() && seats[member - members.begin()] == EtcdSeat::kSpare;
}

bool ReleaseWatch::Serves(const std::string& name) const {
  const auto at = roster_.Find(PeerOfNode(name));
  return at && roster_.Serving(roster_.slot(*at)) && roster_.CanAnswer(name);
}

bool ReleaseWatch::IsIncoming(const std::string& name) const {
  return std::ranges::any_of(keeper_.assignments(), [&](const pb::Assignment& entry) {
    return entry.node().name() == name && entry.stage() == pb::Assignment::INCOMING;
  });
}

bool ReleaseWatch::IsAway(const pb::Release& release) const {
  if (release.retired()) return true;
  if (roster_.CanAnswer(release.name())) return false;
  return release.away() || (!roster_.Find(PeerOfNode(release.name())) && roster_.HasMetAll());
}

}  // namespace paceline
