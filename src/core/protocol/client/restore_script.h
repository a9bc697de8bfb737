#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "core/model/slice_format.h"
#include "core/protocol/ledger/archive_rows.h"

namespace paceline {

// The commands that load a checkpoint into a job. Rows are overwritten, not added, so it does no
// harm if an earlier try has sent some.
class RestoreScript {
 public:
  using Visitor = std::function<void(const Section&)>;
  struct Source {
    uint64_t id = 0;
    const pb::LedgerState& ledger;
    uint64_t shard_bytes = 0;  // What its tables take on the target's fullest shard.
    // It may call the visitors on several threads at once, which then call the sink's `send`.
    std::function<void(const Visitor& tables, const Visitor& archive)> for_each_section;
  };
  struct Target {
    uint32_t shards = 1;
    bool replace = false;
    size_t round_bytes = size_t{32} << 20;
    Version keeps_through = 0;  // These two are as in the command.
    bool undo_ended = false;
  };
  struct Sink {
    std::function<void(pb::Command, std::vector<Payload> upload)> send;
    // All that was sent must commit before any later command. Otherwise the order is free.
    std::function<void()> settle;
  };

  RestoreScript(Source source, Target target);
  // Empty if a checkpoint with this ledger could be sent to a job.
  static std::string SizeError(const pb::LedgerState& ledger);

  const pb::Command& first_command() const { return first_; }
  // Takes the outcome of the first.
  void SendTheRest(const pb::Outcome& begun, const Sink& sink) const;

 private:
  Source source_;
  Target target_;
  pb::Command first_;
  std::vector<ArchiveEntry> overflow_;  // Of the saved ledger, which may be larger than a message.
};

}  // namespace paceline
