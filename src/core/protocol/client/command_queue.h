#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/protocol/client/archive_lookup.h"
#include "core/protocol/client/stager.h"

namespace paceline {

// Of one command, and of all that one beat carries. A receiver takes a few megabytes more.
constexpr size_t kMaxCommandBytes = size_t{60} << 20;
// Empty if a beat can carry it.
std::string CommandSizeError(const pb::Command& command);

// A write waits for every earlier one whose caller has given up, so each caller's run in order.
// Other commands commute, or their senders order them.
bool IsWrite(const pb::Command& command);
// What tells the repeat of a write from another. 0 for any other command.
uint64_t FingerprintOf(const pb::Command& command, const std::vector<Payload>& upload);

// A client's commands, from when they are submitted until their outcomes are taken.
class CommandQueue {
 public:
  CommandQueue(const JobView& job, Stager& stager, Reader& reader)
      : job_(job), stager_(stager), reader_(reader) {}

  // Returns the command's id, which is its first sequence number. The repeat of an abandoned write
  // gets that one's id, and adds no command, unless that one ran before `undone_at`. An assignment
  // that may have been applied is taken up even then, since it is not harmless to run twice.
  uint64_t Submit(pb::Command command, std::vector<Payload> upload, uint64_t fingerprint = 0,
                  Version undone_at = 0);
  bool HasAbandoned(uint64_t fingerprint) const {
    return abandoned_ && abandoned_->fingerprint == fingerprint;
  }
  std::optional<pb::Outcome> TakeOutcome(uint64_t id);
  // Its caller waits no longer. False if the command has not run, and never will.
  bool Abandon(uint64_t id, uint64_t fingerprint, Time now);
  // The caller has gone on to something else, so an abandoned write will not be repeated.
  void Supersede();
  // Whether a superseded write may still be applied. What follows it must wait.
  bool Withdrawing() const;
  // Whether a write whose caller has given up may still take effect.
  bool HasStrayWrite() const;
  bool idle() const { return pending_.empty() && later_writes_.empty() && looking_up_.empty(); }
  // The latest request for a stop that is on its way, or null.
  const pb::Command::Stop* PendingStop() const;

  // True if a command that waited for this one should now be sent.
  bool OnOutcome(const pb::Outcome& outcome);
  // Ends the commands whose uploads a primary refused.
  void OnReceipts();
  // True if a command has come back from the archive, and should be sent again.
  bool AdvanceLookups();
  // The job had so many shards before.
  void OnLayout(uint32_t shards_before);
  void Tick(Time now);
  void FillBeat(pb::ClientBeat& beat);

 private:
  struct Pending {
    uint64_t id = 0;
    pb::Command command;
    std::vector<Payload> upload;  // Until it is started.
    Version submitted_at = 0;
    bool unwanted = false;  // Nobody will take its outcome.
    std::unique_ptr<ArchiveLookup> lookup;
  };
  struct AbandonedWrite {
    uint64_t id = 0;
    uint64_t fingerprint = 0;
    Time since;
  };

  bool RepeatsAbandoned(const pb::Command& command, uint64_t fingerprint, Version undone_at) const;
  bool RefuseIfTooLarge(uint64_t id, const pb::Command& command);
  void Start(Pending pending);

  const JobView& job_;
  Stager& stager_;
  Reader& reader_;
  uint64_t last_sequence_ = 0;
  std::map<uint64_t, Pending> pending_;  // By sequence number.
  std::vector<Pending> later_writes_;    // Behind one that was superseded.
  std::optional<AbandonedWrite> abandoned_;
  std::vector<Pending> looking_up_;
  std::map<uint64_t, pb::Outcome> outcomes_;  // By id.
};

}  // namespace paceline
