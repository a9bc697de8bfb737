#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/protocol/client/archive_lookup.h"
#include "core/protocol/client/job_view.h"

namespace paceline {

// Puts a worker's record back into views that lack it because the ledger has forgotten its name. So
// the rest of the client need not know that the ledger forgets.
class OwnRecord {
 public:
  OwnRecord(std::string name, bool default_name, const JobView& job, Reader& reader)
      : name_(std::move(name)), default_name_(default_name), job_(job), reader_(reader) {}

  // False if the view must wait for a look-up.
  bool Complete(pb::LedgerView& view);
  // True if a look-up has just ended.
  bool Advance();
  // After the worker's part of the beat.
  void FillBeat(pb::ClientBeat& beat) const;

 private:
  void LookUpMember(size_t index, Version absent_at);
  void Recollect(Version absent_at, std::optional<pb::WorkerRecord> found);

  std::string name_;
  bool default_name_;
  const JobView& job_;
  Reader& reader_;
  bool rolled_back_ = false;       // Since the last whole view.
  std::vector<MemberId> members_;  // Those that a default name has been, in order.
  size_t sought_ = 0;              // Which of them `lookup_` is for.
  std::optional<ArchiveLookup> lookup_;
  std::optional<pb::Recollection> recollection_;
};

}  // namespace paceline
