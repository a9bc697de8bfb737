#pragma once

#include <optional>
#include <set>

#include "core/protocol/ledger/ledger.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// Decides which of the clients' joins and commands go into a round, and which are answered without.
// A refusal without a round must hold at every later version, or a successor could still commit the
// command. Any other is left to the ledger.
class CommandFilter {
 public:
  explicit CommandFilter(const Ledger& ledger) : ledger_(ledger) {}

  // The join that the beat asks for, if the ledger would admit it now.
  std::optional<pb::Join> JoinOf(Peer session, const pb::ClientBeat& beat) const;
  // For a session whose join the ledger failed on.
  void BarFromJoining(Peer session) { barred_.insert(session); }

  bool NeedsRound(Role role, const pb::Command& command) const;
  // None if the command needs a round, has had one, or must be sent again.
  std::optional<pb::Outcome> AnswerWithoutRound(Role role, const pb::Command& command) const;

  std::optional<std::string> ErrorWithoutRound(Role role, const pb::Command& command) const;
  bool JoinsFinishedPass(const pb::Command& command) const;

 private:
  bool IsOpen(const pb::Command& command) const;
  std::optional<pb::Outcome> AnswerToJoinPass(const pb::Command::JoinPass& join) const;

  const Ledger& ledger_;
  std::set<Peer> barred_;
};

// Leaves out the commands that must wait for a later round, and what the ledger knows already.
void ThinCommands(const Ledger& ledger, pb::Manifest& manifest);

// Leaves out the assignments that would take a round past `most_bytes`, but never the oldest.
void LimitAssignments(uint64_t most_bytes, pb::Manifest& manifest);

}  // namespace paceline
