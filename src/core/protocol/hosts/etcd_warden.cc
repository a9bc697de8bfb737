#include "core/protocol/hosts/etcd_warden.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "core/base/hash.h"

namespace paceline {
namespace {

using Standings = std::span<const EtcdStanding>;

template <typename Condition>
bool IsMajority(Standings all, Condition holds) {
  return 2 * static_cast<size_t>(std::ranges::count_if(all, holds)) > all.size();
}

bool Invites(const EtcdStanding& founder, Standings all, size_t member) {
  return all[member].ticket != 0 && founder.founders.size() == all.size() &&
         founder.founders[member] == all[member].ticket;
}

// Whether a majority runs in one cluster, or is about to.
bool MayElect(Standings all) {
  return std::ranges::any_of(all, [&](const EtcdStanding& one) {
    return one.founding != 0 && IsMajority(all, [&](const EtcdStanding& other) {
             return other.founding == one.founding || Invites(one, all, &other - all.data());
           });
  });
}

EtcdDecision Found(Founders founders, const RecordFloor& floor) {
  uint64_t founding = 0;
  for (const uint64_t ticket : founders) founding = Mix(founding + ticket + 1);
  return {EtcdDecision::kFound, founding, std::move(founders), floor};
}

}  // namespace

void EtcdWarden::Follow(size_t member, std::vector<EtcdCandidate> members, uint64_t roster) {
  member_ = member;
  members_ = std::move(members);
  if (std::exchange(own_.roster, roster) != roster) seats_.clear();
}

bool EtcdWarden::ShouldOffer(Time now) const {
  return own_.ticket == 0 && !own_.led && (own_.run == 0 || now - well_at_ >= kUsualElection);
}

void EtcdWarden::Offer(uint64_t ticket, RecordFloor on_disk) {
  own_.ticket = ticket;
  if (IsAhead(own_.floor, on_disk)) {
    own_.unbroken = false;
  } else {
    own_.floor = std::move(on_disk);
  }
}

std::vector<std::optional<EtcdStanding>> EtcdWarden::WithOwn(Survey survey) const {
  std::vector all(survey.begin(), survey.end());
  all.at(member_) = own_;
  return all;
}

// None if the job files differ.
std::optional<EtcdWarden::Hearing> EtcdWarden::Hear(Survey survey) const {
  Hearing heard;
  heard.highest = HighestFloorIn(survey);
  for (size_t i = 0; i < survey.size(); ++i) {
    EtcdStanding one = survey[i].value_or(EtcdStanding{.roster = own_.roster});
    if (seats_[i] == EtcdSeat::kSpare && (one.ticket == 0 || one.roster != own_.roster) &&
        (survey[i] || !IsAway(members_[i].node.name(), heard.highest)))
      heard.spares_have_offered = false;
    if (seats_[i] != EtcdSeat::kSeated) continue;
    // With an outdated job file, it would evict the member that has replaced another.
    if (one.roster != own_.roster) return std::nullopt;
    // Its cluster would have other members than this host's.
    if (!one.founders.empty() && SeatsOf(members_, one.floor) != seats_) one.founders.clear();
    if (i == member_) heard.own = heard.seated.size();
    heard.seated.push_back(std::move(one));
  }
  return heard;
}

EtcdDecision EtcdWarden::Decide(Survey survey, Time now) {
  const auto answers = WithOwn(survey);
  seats_ = SeatsIn(answers, members_);
  if (seats_.empty()) return {};
  const auto led = std::ranges::find_if(answers, [](const auto& one) { return one && one->led; });
  if (seats_[member_] != EtcdSeat::kSeated) {
    if (led == answers.end()) return {};
    own_.unbroken = false;
    return {EtcdDecision::kStandAside};
  }
  const std::optional<Hearing> heard = Hear(answers);
  if (!heard) return {};
  if (led == answers.end()) {
    files_lost_ = false;
    left_out_since_.reset();
    return DecideWithoutLeader(*heard, now);
  }
  leaderless_since_.reset();
  return DecideWithLeader(*heard, led->value().founding, now);
}

std::optional<RecordFloor> EtcdWarden::FloorOfFounder(const EtcdDecision& decision,
                                                      RecordFloor on_disk) {
  RecordFloor floor = HighestFloor(std::array{decision.floor, std::move(on_disk)});
  if (SeatsOf(members_, floor) == seats_) return floor;
  OnEnded();
  return std::nullopt;
}

// A host that has only just started takes part in no founding without this host's offer.
bool EtcdWarden::HasNews(Survey survey) const {
  const EtcdSeats seats = SeatsIn(WithOwn(survey), members_);
  size_t unaware = 0;
  for (size_t i = 0; i < seats.size(); ++i) {
    const std::optional<EtcdStanding>& other = survey[i];
    if (i == member_ || seats[i] != EtcdSeat::kSeated) continue;
    if (other && other->run == 0 && !other->unbroken) continue;
    if (IsAhead(own_.floor, other ? other->floor : RecordFloor())) ++unaware;
  }
  return seats.empty() ||
         std::cmp_greater(2 * unaware, std::ranges::count(seats, EtcdSeat::kSeated));
}

EtcdDecision EtcdWarden::DecideWithLeader(const Hearing& heard, uint64_t founding, Time now) {
  const Standings all = heard.seated;
  if (!own_.led && own_.founding != founding) return {EtcdDecision::kJoin, founding};
  const bool can_be_spared = IsMajority(all, [&](const EtcdStanding& other) {
    return &other != &all[heard.own] && other.led && other.founding == founding;
  });
  const bool left_out = HasLasted(left_out_since_, can_be_spared && !own_.led, now);
  if ((std::exchange(files_lost_, false) && can_be_spared) || left_out)
    return {EtcdDecision::kJoin, founding};
  return {};
}

// Two clusters cannot both have a majority, since each host runs one process at a time.
EtcdDecision EtcdWarden::DecideWithoutLeader(const Hearing& heard, Time now) {
  const Standings all = heard.seated;
  // One host that hears the two others is enough: they need not hear each other.
  for (const EtcdStanding& other : all) {
    if (Invites(other, all, heard.own)) return Found(other.founders, heard.highest);
  }
  const auto offers = [](const EtcdStanding& one) { return one.ticket != 0; };
  const auto vouches = [](const EtcdStanding& one) { return one.ticket != 0 && one.unbroken; };
  // A silent host may hold the only record of the last commits, even a spare's: if these
  // disks are all old, they do not know that it has been seated since.
  const bool enough_heard = (std::ranges::all_of(all, offers) && heard.spares_have_offered) ||
                            IsMajority(all, vouches) ||
                            (consent_ends_ > now && IsMajority(all, offers));
  const bool may_found = enough_heard && offers(own_);
  const bool overdue = HasLasted(leaderless_since_, may_found, now);
  if (!may_found || (MayElect(all) && !overdue)) return {};
  Founders founders(all.size());
  std::ranges::transform(all, founders.begin(), &EtcdStanding::ticket);
  return Found(std::move(founders), heard.highest);
}

bool EtcdWarden::HasLasted(std::optional<Time>& since, bool holds, Time now) const {
  constexpr int kMostDoublings = 4;
  since = holds ? since.value_or(now) : std::optional<Time>();
  const int doublings = std::clamp(vain_starts_ - 1, 0, kMostDoublings);
  return since && now - *since >= kLongestElection * (1 << doublings);
}

void EtcdWarden::OnStarted(const EtcdDecision& decision, uint64_t run, Time now) {
  own_.run = run;
  own_.founding = decision.founding;
  own_.founders = decision.founders;
  own_.ticket = 0;
  well_at_ = now;
  ++vain_starts_;
  left_out_since_ = leaderless_since_ = std::nullopt;
}

void EtcdWarden::OnHealth(std::optional<RecordFloor> read, Time now) {
  own_.led = read.has_value();
  if (!read) return;
  own_.unbroken = true;
  own_.ticket = 0;
  own_.founders.clear();
  own_.floor = *std::move(read);
  well_at_ = now;
  vain_starts_ = 0;
  consent_ends_.reset();
}

// Its log may have grown since it made its offer.
void EtcdWarden::OnEnded() {
  own_.led = false;
  own_.run = own_.founding = own_.ticket = 0;
  own_.founders.clear();
}

}  // namespace paceline
