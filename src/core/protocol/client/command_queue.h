#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/protocol/client/archive_lookup.h"
#include "core/protocol/client/stager.h"

namespace paceline {

// A client's commands, from when they are submitted until their outcomes are taken.
class CommandQueue {
 public:
  CommandQueue(const JobView& job, Stager& stager, Reader& reader)
      : job_(job), stager_(stager), reader_(reader) {}

  // Returns the command's id, which is its first sequence number.
  uint64_t Submit(pb::Command command, std::vector<Payload> upload);
  std::optional<pb::Outcome> TakeOutcome(uint64_t id);

  void OnOutcome(const pb::Outcome& outcome);
  // Ends the commands whose uploads a primary refused.
  void OnReceipts();
  // True if a command has come back from the archive, and should be sent again.
  bool AdvanceLookups();
  void FillBeat(pb::ClientBeat& beat);

 private:
  struct Pending {
    uint64_t id = 0;
    pb::Command command;
    std::unique_ptr<ArchiveLookup> lookup;
  };

  const JobView& job_;
  Stager& stager_;
  Reader& reader_;
  uint64_t last_sequence_ = 0;
  std::map<uint64_t, Pending> pending_;  // By sequence number.
  std::vector<Pending> looking_up_;
  std::map<uint64_t, pb::Outcome> outcomes_;  // By id.
};

}  // namespace paceline
