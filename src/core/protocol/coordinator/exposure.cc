#include "core/protocol/coordinator/exposure.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/host_name.h"

namespace paceline {
namespace {

bool IsOnOneHost(const CoordinatorConfig& config) {
  const auto is_there = [&](const pb::Node& node) {
    return OnOneHost(node.address(), config.shards[0][0].address());
  };
  return std::ranges::all_of(config.coordinators, is_there) &&
         std::ranges::all_of(std::views::join(config.shards), is_there);
}

bool IsBareMajority(size_t present, size_t all) { return present < all && present == all / 2 + 1; }

std::string WithHost(const pb::Node& node) {
  return fmt::format("{} on {}", node.name(), HostOf(node.address()));
}

}  // namespace

Exposure::Exposure(const CoordinatorConfig& config, CoordinatorHost& host,
                   const ReplicaRoster& roster, const RecordKeeper& keeper)
    : config_(config),
      host_(host),
      roster_(roster),
      keeper_(keeper),
      began_(host.Now()),
      is_on_one_host_(IsOnOneHost(config)),
      had_slack_(roster.shards(), began_) {}

void Exposure::Review() {
  const Time now = host_.Now();
  worked_[PeerOfNode(config_.name)] = now;
  if (is_on_one_host_) return;
  for (const EtcdMemberReport& member : host_.WatchEtcd()) {
    if (member.votes) worked_[PeerOfNode(member.node.name())] = now;
  }
  const EtcdSeats seats = SeatsOf(config_.etcd_members, keeper_.record().successions());
  for (size_t i = 0; i < seats.size(); ++i) {
    if (seats[i] == EtcdSeat::kSpare)
      stood_by_[PeerOfNode(config_.etcd_members[i].node.name())] = now;
  }
  const auto serves = std::bind_front(&ReplicaRoster::Serving, &roster_);
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    const auto voters = std::span(roster_.slots(shard)).first(roster_.voters());
    if (!IsBareMajority(std::ranges::count_if(voters, serves), voters.size()))
      had_slack_[shard] = now;
  }
}

// This process may have been stopped, with all the others.
Duration Exposure::ReviewPatience(Duration replace_timeout) {
  const Time now = host_.Now();
  const Duration gap = std::max(now - std::exchange(patience_reviewed_, now), keeper_.Silence());
  if (gap < timing::kLongestStall && !roster_.CutOff()) last_well_ = now;
  excused_until_ = std::max(excused_until_, now + std::min(now - last_well_, replace_timeout));
  return now < excused_until_ ? Duration::max() : replace_timeout;
}

Duration Exposure::Absence(const pb::Node& node) const {
  for (const auto* times : {&worked_, &stood_by_}) {
    const auto found = times->find(PeerOfNode(node.name()));
    if (found != times->end()) return host_.Now() - found->second;
  }
  return host_.Now() - began_;
}

bool Exposure::HasJustWorked(const pb::Node& node) const {
  return worked_.contains(PeerOfNode(node.name())) && Absence(node) < timing::kLongestStall;
}

bool Exposure::HearsHostOf(const pb::Node& node) const {
  return std::ranges::any_of(config_.coordinators, [&](const pb::Node& coordinator) {
    return OnOneHost(coordinator.address(), node.address()) && HasJustWorked(coordinator);
  });
}

bool Exposure::HasLostHostOf(const pb::Node& node) const {
  return !HearsHostOf(node) && host_.Now() - began_ > timing::kLongestStall;
}

std::optional<Duration> Exposure::AbsenceOfHostOf(const pb::Node& node) const {
  std::optional<Duration> least;
  for (const pb::Node& coordinator : config_.coordinators) {
    if (OnOneHost(coordinator.address(), node.address()))
      least = std::min(least.value_or(Duration::max()), Absence(coordinator));
  }
  return least;
}

std::vector<std::string> Exposure::Warnings() const {
  std::vector<std::string> warnings;
  if (is_on_one_host_) return warnings;
  for (const std::string& cause : {OfEtcd(), OfCoordinators(), OfShards()}) {
    if (!cause.empty()) warnings.push_back("one more loss would stop the job: " + cause);
  }
  return warnings;
}

std::string Exposure::OfEtcd() const {
  if (host_.Now() - began_ < timing::kLongestStall) return "";
  const EtcdSeats seats = SeatsOf(config_.etcd_members, keeper_.record().successions());
  std::vector<std::string> absent;
  for (size_t i = 0; i < seats.size(); ++i) {
    const pb::Node& node = config_.etcd_members[i].node;
    if (seats[i] == EtcdSeat::kSeated && !HasJustWorked(node)) absent.push_back(WithHost(node));
  }
  const size_t seated = std::ranges::count(seats, EtcdSeat::kSeated);
  if (!IsBareMajority(seated - absent.size(), seated)) return "";
  return fmt::format("etcd lacks {}", fmt::join(absent, " and "));
}

std::string Exposure::OfCoordinators() const {
  const auto is_heard = [this](const pb::Node& node) {
    return Absence(node) <= timing::kLongestStall;
  };
  if (config_.coordinators.size() == 1 || std::ranges::count_if(config_.coordinators, is_heard) > 1)
    return "";
  return fmt::format("no coordinator stands by for {}", config_.name);
}

std::string Exposure::OfShards() const {
  const auto is_exposed = [this](Time had_slack) {
    return host_.Now() - had_slack > timing::kLongestStall;
  };
  const auto first = std::ranges::find_if(had_slack_, is_exposed);
  if (first == had_slack_.end()) return "";
  const auto shard = static_cast<uint32_t>(first - had_slack_.begin());
  std::vector<std::string> absent;
  for (const ReplicaRoster::Slot& slot : std::span(roster_.slots(shard)).first(roster_.voters())) {
    if (!roster_.Serving(slot)) absent.push_back(WithHost(slot.node));
  }
  if (absent.empty()) return "";
  const auto shards = std::ranges::count_if(had_slack_, is_exposed);
  return fmt::format("shard {} lacks {}{}", shard, fmt::join(absent, " and "),
                     shards > 1 ? fmt::format(", and {} shards in all are short", shards) : "");
}

}  // namespace paceline
