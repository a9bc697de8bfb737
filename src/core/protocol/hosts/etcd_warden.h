// How hosts agree, with no etcd to agree through, on when each may run its etcd member.
//
// An old disk looks like a clean reboot, and its member has forgotten votes and commits. So no
// member ever runs from what it finds on disk. Each process starts empty, under an identity that is
// used once: a working majority adds it, or else the hosts found a new cluster, and carry the
// highest commit record that they can read over into it. See journal/hosts.md.
#pragma once

#include <optional>
#include <span>

#include "core/base/time.h"
#include "core/protocol/hosts/etcd_standing.h"

namespace paceline {

struct EtcdDecision {
  enum Action : uint8_t { kWait, kJoin, kFound };

  Action action = kWait;
  uint64_t founding = 0;  // To join or to found.
  Founders founders;
  RecordFloor floor;  // The highest that was heard of, for a new cluster.
};

// Decides for one member, from its host's start to its end.
class EtcdWarden {
 public:
  // By member. None for one whose host does not answer. The entry for itself is ignored.
  using Survey = std::span<const std::optional<EtcdStanding>>;

  // An ordinary election is over before a running member offers to found a new cluster.
  static constexpr Duration kUsualElection = std::chrono::seconds(1);
  // Members that run elect a leader in much less, unless they cannot reach each other. It doubles
  // with each start that finds none, in case the machines are merely slow.
  static constexpr Duration kLongestElection = std::chrono::seconds(5);
  static constexpr Duration kConsentLasts = std::chrono::seconds(60);

  explicit EtcdWarden(size_t member) : member_(member) {}

  const EtcdStanding& standing() const { return own_; }
  void set_roster(uint64_t roster) { own_.roster = roster; }

  // If so, read the member's files and call Offer.
  bool ShouldOffer(Time now) const;
  void Offer(uint64_t ticket, RecordFloor on_disk);
  EtcdDecision Decide(Survey survey, Time now);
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
  EtcdDecision DecideWithLeader(std::span<const EtcdStanding> all, uint64_t founding, Time now);
  EtcdDecision DecideWithoutLeader(std::span<const EtcdStanding> all, Time now);
  // Whether this has been the case at each call, for as long as an election may take.
  bool HasLasted(std::optional<Time>& since, bool holds, Time now) const;

  size_t member_;
  EtcdStanding own_;
  Time well_at_;  // When its process started, or was last led.
  int vain_starts_ = 0;
  bool files_lost_ = false;
  std::optional<Time> consent_ends_;
  std::optional<Time> left_out_since_;
  std::optional<Time> leaderless_since_;
};

}  // namespace paceline
