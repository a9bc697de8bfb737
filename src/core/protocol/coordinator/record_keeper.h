#pragma once

#include <optional>
#include <string>

#include "core/protocol/coordinator/coordinator_host.h"
#include "core/protocol/fading_peak.h"
#include "core/protocol/ledger/lineage.h"
#include "core/protocol/timing/replication.h"

namespace paceline {

using Assignments = google::protobuf::RepeatedPtrField<pb::Assignment>;
using Releases = google::protobuf::RepeatedPtrField<pb::Release>;

// A coordinator's dealings with the commit record. A standby watches it, and swaps in a new
// generation once the holder has stopped writing, or has written that it is cut off. The holder
// commits rounds by swapping it.
class RecordKeeper {
 public:
  // In format 1, etcd held the slot map inside the record. Before 3 a record had no provenance,
  // and before 4 no successions.
  static constexpr uint32_t kFormat = 4;

  // `changed` is called after each answer from etcd.
  RecordKeeper(const CoordinatorConfig& config, CoordinatorHost& host,
               std::function<void()> changed);

  // How well placed this coordinator is to run the job.
  struct Standing {
    bool cut_off = true;  // It reaches no majority of some shard.
    size_t live_workers = 0;
    size_t stray_workers = 0;
    std::optional<Time> holder_heard;  // By any replica.
    bool hears_cut_replica = false;    // A replica that the holder does not reach.
    Peer awaited = 0;                  // A silent server that its own recovery waits for.
  };

  void Tick(const Standing& standing);
  // What a standby tells the holder, each time that it reads the record.
  void set_standby_beat(pb::StandbyBeat beat) { standby_beat_ = std::move(beat); }
  void OnDisconnect(Peer peer);
  // Its holder has given this generation up, so there is no need to wait for its silence.
  void OnFarewell(uint64_t generation);

  // Tells the other coordinators to take the record's generation over at once.
  void SayFarewell();
  // Tells only this one. The holder goes on if it does not take over.
  void GiveWayTo(const std::string& standby);

  // The generation that this coordinator holds; 0 while it stands by.
  uint64_t generation() const { return holding_ ? record_.generation() : 0; }
  // The holder's stamps lie above this. Another history may use the same generation, but not them.
  Stamp first_stamp() const;
  // As last read or written.
  const pb::CommitRecord& record() const { return record_; }
  // Whether etcd has run without a break since it took the commit. If not, that is only a floor.
  bool Proved() const { return life_ != 0 && record_.provenance().life() == life_; }
  // How long etcd has left a request unanswered.
  Duration Silence() const;

  // Done once record() shows the round. It cannot be taken back.
  void Commit(const pb::Manifest& manifest, Terms terms_before, uint64_t era);
  // What the holder's next write will say. Done once record() shows it.
  const Assignments& assignments() const { return slot_map_.assignments(); }
  void Assign(Assignments assignments);
  const Releases& releases() const { return slot_map_.releases(); }
  void Release(Releases releases);
  const Successions& successions() const { return successions_; }
  void Add(pb::Succession succession) { *successions_.Add() = std::move(succession); }
  // Names the layout that the ledger is moving to, with the commit as it is.
  void MoveTo(const pb::LedgerState& ledger);
  // Drops a slot map from before the config's layout. The new servers' ledger has theirs.
  void ForgetEarlierLayout();
  // Puts back the commit and the slot map that `record` has, and etcd has forgotten.
  void Reinstate(const pb::CommitRecord& record);
  bool Reinstating() const { return !Confirmed(reinstatement_); }
  // Stands by, and tries for a generation above this one at once if nobody else has the record.
  void Resign(uint64_t generation_seen);

  // Passed once a write that began after the call has succeeded: the generation was current then.
  uint64_t RequestConfirmation();
  bool Confirmed(uint64_t ticket) const { return writes_done_ >= ticket; }

 private:
  struct Commitment {
    Version version = 0;
    RoundId round = 0;
    pb::Provenance provenance;
  };

  void Restamp(const std::string& slot_map_before);
  bool MayHaveBeenPutBack() const;
  void Watch();
  void OnRead(Time asked, RecordAnswer answer);
  void WriteIfDue();
  void Write(pb::CommitRecord desired);
  void Swap(const pb::CommitRecord& desired);
  void Learn(std::string value);
  void DiscountSlowRead(Duration took, bool answered);
  void NoteWriteGap();
  bool HeldByNamesake() const;
  bool TwinLeads() const;
  void UnseatTwin();
  void SendFarewell(const std::string& coordinator);
  bool HolderIsHeard() const;
  bool BetterPlaced() const;
  bool ShouldClaim(Time asked) const;

  const CoordinatorConfig& config_;
  CoordinatorHost& host_;
  std::function<void()> changed_;
  int rank_ = 0;

  std::string value_;
  pb::CommitRecord record_;
  uint64_t life_ = 0;
  bool holding_ = false;
  bool busy_ = false;
  Standing standing_;
  pb::StandbyBeat standby_beat_;
  Time generation_since_;
  Time asked_at_;
  Time answered_at_;
  std::optional<Time> gave_way_at_;
  uint64_t highest_generation_ = 0;

  std::optional<Time> unchanged_since_;
  Time changed_at_;
  FadingPeak round_trip_{timing::kRoundTripHalfLife};  // To the holder.
  bool holder_stalled_ = false;
  std::optional<Time> holder_lost_at_;
  std::optional<uint64_t> given_up_;
  std::optional<Time> better_placed_since_;
  int vain_terms_ = 0;   // Its own, since the job last committed.
  int writes_seen_ = 0;  // In this generation, counted as far as TwinLeads needs.
  std::optional<Time> twin_unseated_at_;

  std::optional<Commitment> to_commit_;
  pb::SlotMap slot_map_;
  Successions successions_;
  uint64_t writes_begun_ = 0;
  uint64_t writes_done_ = 0;
  uint64_t writes_wanted_ = 0;
  uint64_t reinstatement_ = 0;  // A ticket.
};

}  // namespace paceline
