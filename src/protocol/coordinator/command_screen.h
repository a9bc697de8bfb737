#pragma once

#include <optional>
#include <string>

#include "protocol/ledger/ledger.h"
#include "protocol/wire/message.h"

namespace paceline {

// Decides which of the clients' joins and commands go into a round, and which are answered without.
class CommandScreen {
 public:
  explicit CommandScreen(const Ledger& ledger) : ledger_(ledger) {}

  // The join that the beat asks for, if the ledger would admit it now.
  std::optional<pb::Join> JoinOf(Peer session, const pb::ClientBeat& beat) const;
  bool NeedsRound(Role role, const pb::Command& command) const;

  // The outcome of a command that needs no round; none if it needs one, or has had one.
  std::optional<std::string> ErrorWithoutRound(Role role, const pb::Command& command) const;
  // A restarted worker goes through every finished pass, and holds the fleet's clock meanwhile. So
  // such a join gets no round, unless the worker has items of another pass to give back.
  bool JoinsFinishedPass(const pb::Command& command) const;

 private:
  const Ledger& ledger_;
};

}  // namespace paceline
