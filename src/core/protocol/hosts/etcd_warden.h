// How hosts agree, with no etcd to agree through, on when each may run its etcd member.
//
// An old disk looks like a clean reboot, and its member has forgotten votes and commits. So no
// member ever runs from what it finds on disk. Each process starts empty, under an identity that is
// used once: a working majority adds it, or else the hosts found a new cluster, and carry the
// highest commit record that they can read over into it. See journal/hosts.md.
//
// Majorities are those of the seated members. A spare's host only tells what its disk holds.
#pragma once

#include <optional>
#include <span>

#include "core/base/time.h"
#include "core/protocol/hosts/etcd_standing.h"

namespace paceline {

struct EtcdDecision {
  // With kStandAside a majority works without this member, which has no seat and may not run.
  enum Action : uint8_t { kWait, kJoin, kFound, kStandAside };

  Action action = kWait;
  uint64_t founding = 0;  // To join or to found.
  Founders founders;
  RecordFloor floor;  // The highest that was heard of, for a new cluster.
};

// Decides for one member, from its host's start to its end.
class EtcdWarden {
 public:
  using Survey = EtcdSurvey;  // The entry for itself is ignored.

  // An ordinary election is over before a running member offers to found a new cluster.
  static constexpr Duration kUsualElection = std::chrono::seconds(1);
  // Members that run elect a leader in much less, unless they cannot reach each other. It doubles
  // with each start that finds none, in case the machines are merely slow.
  static constexpr Duration kLongestElection = std::chrono::seconds(5);
  static constexpr Duration kConsentLasts = std::chrono::seconds(60);

  EtcdWarden(size_t member, std::vector<EtcdCandidate> members) {
    Follow(member, std::move(members), 0);
  }

  const EtcdStanding& standing() const { return own_; }
  // As of the last decision. Empty before the first, and if the job file lacks a seated member.
  const EtcdSeats& seats() const { return seats_; }
  // What the job file now says.
  void Follow(size_t member, std::vector<EtcdCandidate> members, uint64_t roster);

  // If so, read the member's files and call Offer.
  bool ShouldOffer(Time now) const;
  void Offer(uint64_t ticket, RecordFloor on_disk);
  EtcdDecision Decide(Survey survey, Time now);
  // What a founder starts with, given what its disk holds now that its process has ended. None if
  // that names other members: its etcd may have voted since it offered, so it must offer again.
  std::optional<RecordFloor> FloorOfFounder(const EtcdDecision& decision, RecordFloor on_disk);
  // After its first offer: whether a majority could run without it, and lack the record it holds.
  bool HasNews(Survey survey) const;

  // It is added afresh if the others can do without it.
  void OnFilesLost() { files_lost_ = true; }
  // The operator gives up on the hosts that do not answer.
  void GoOn(Time now) { consent_ends_ = now + kConsentLasts; }

  // The member's files hold nothing but `floor` from now on.
  void OnCleared(RecordFloor floor) { own_.floor = std::move(floor); }
  void OnStarted(const EtcdDecision& decision, uint64_t run, Time now);
  // With the record that it has read through a majority. None if it could not.
  void OnHealth(std::optional<RecordFloor> read, Time now);
  void OnEnded();

 private:
  struct Hearing {
    std::vector<EtcdStanding> seated;  // A silent host offers nothing.
    size_t own = 0;
    bool spares_have_offered = true;
    RecordFloor highest;
  };

  std::vector<std::optional<EtcdStanding>> WithOwn(Survey survey) const;
  std::optional<Hearing> Hear(Survey survey) const;
  EtcdDecision DecideWithLeader(const Hearing& heard, uint64_t founding, Time now);
  EtcdDecision DecideWithoutLeader(const Hearing& heard, Time now);
  // Whether this has been the case at each call, for as long as an election may take.
  bool HasLasted(std::optional<Time>& since, bool holds, Time now) const;

  size_t member_ = 0;
  std::vector<EtcdCandidate> members_;
  EtcdSeats seats_;
  EtcdStanding own_;
  Time well_at_;  // When its process started, or was last led.
  int vain_starts_ = 0;
  bool files_lost_ = false;
  std::optional<Time> consent_ends_;
  std::optional<Time> left_out_since_;
  std::optional<Time> leaderless_since_;
};

}  // namespace paceline
