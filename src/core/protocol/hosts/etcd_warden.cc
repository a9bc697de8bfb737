#include "core/protocol/hosts/etcd_warden.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace paceline {

EtcdDecision EtcdWarden::Decide(Survey survey, Time now) {
  std::vector<EtcdStanding> heard;
  for (size_t i = 0; i < survey.size(); ++i) {
    if (const auto standing = i == member_ ? own_ : survey[i]) heard.push_back(*standing);
  }
  const auto led = std::ranges::find_if(heard, &EtcdStanding::led);
  const bool all_heard = heard.size() == survey.size();
  if (led != heard.end() || !all_heard) awaited_founding_ = 0;

  if (consented_founding_ > own_.founding) return {EtcdDecision::kFound, consented_founding_};
  const uint64_t latest = std::ranges::max(heard, {}, &EtcdStanding::founding).founding;
  if (own_.voting && own_.founding == (led != heard.end() ? led->founding : latest))
    return {running_ ? EtcdDecision::kWait : EtcdDecision::kRun};
  if (led != heard.end()) return {EtcdDecision::kJoin, led->founding};
  // A silent host may hold the only copy of the last commits.
  if (!all_heard) return {EtcdDecision::kWait};
  return DecideWithAllHeard(heard, now);
}

EtcdDecision EtcdWarden::DecideWithAllHeard(std::span<const EtcdStanding> all, Time now) {
  const uint64_t latest = std::ranges::max(all, {}, &EtcdStanding::founding).founding;
  if (latest == 0) return {EtcdDecision::kFound, 1};
  const bool holds_latest = own_.founding == latest;
  const bool established = std::ranges::any_of(all, [&](const EtcdStanding& other) {
    return other.founding == latest && other.established;
  });
  if (!established) {
    return holds_latest ? EtcdDecision{EtcdDecision::kRun}
                        : EtcdDecision{EtcdDecision::kFound, latest};
  }
  const size_t holders = std::ranges::count(all, latest, &EtcdStanding::founding);
  if (std::exchange(awaited_founding_, latest) != latest) awaited_since_ = now;
  if (2 * holders <= all.size() || now - awaited_since_ > kLongestElection)
    return {EtcdDecision::kFound, latest + 1};
  return {holds_latest && IsNextToStart(all) ? EtcdDecision::kRun : EtcdDecision::kWait};
}

// A bare majority starts, which takes in the longest log. So nobody is elected without its vote.
bool EtcdWarden::IsNextToStart(std::span<const EtcdStanding> all) const {
  size_t ahead = 0;
  for (size_t i = 0; i < all.size(); ++i) {
    if (all[i].founding != own_.founding) continue;
    if (all[i].voting || std::pair(all[i].log, i) > std::pair(own_.log, member_)) ++ahead;
  }
  return ahead <= all.size() / 2;
}

void EtcdWarden::OnStarted(const EtcdDecision& decision) {
  if (decision.action != EtcdDecision::kRun) {
    own_ = {decision.founding, decision.action == EtcdDecision::kJoin};
    failed_starts_ = 0;
  }
  own_.voting = running_ = true;
  consented_founding_ = awaited_founding_ = 0;
}

void EtcdWarden::OnHealth(bool has_leader) {
  own_.led = has_leader;
  if (!has_leader) return;
  own_.established = true;
  failed_starts_ = 0;
  consented_founding_ = 0;
}

// Its host has stayed up, so the data is the member's own, and it may go on voting.
void EtcdWarden::OnEnded(bool has_data) {
  own_.led = running_ = false;
  if (!has_data || ++failed_starts_ >= kMostFailedStarts) own_ = {};
}

}  // namespace paceline
