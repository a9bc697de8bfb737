#include "protocol/client/own_record.h"

#include "protocol/ledger/ledger.h"

namespace paceline {

bool OwnRecord::Complete(pb::LedgerView& view) {
  if (view.has_worker() || view.forgotten_since() == 0) {
    lookup_.reset();
    recollection_.reset();
    return true;
  }
  if (!recollection_ || recollection_->absent_at() < view.forgotten_since()) {
    const pb::WorkerRecord& last = job_.ledger.worker();
    // Nobody else uses a default name, so the archive can only tell how this worker's last turn
    // ended.
    if (!default_name_ || (last.member() != 0 && !HasGone(last))) {
      const ArchiveKey key = default_name_ ? KeyOfDefaultName(last.member()) : KeyOfWorker(name_);
      if (!lookup_) lookup_.emplace(reader_, job_.shards, key, view.version());
      return false;
    }
    Recollect(view.version(), std::nullopt);
  }
  if (recollection_->has_record()) *view.mutable_worker() = recollection_->record();
  return true;
}

bool OwnRecord::Advance() {
  if (!lookup_ || !lookup_->Advance()) return false;
  std::optional<pb::WorkerRecord> found = lookup_->Found<pb::WorkerRecord>(name_);
  // Members share a default name's key.
  if (default_name_ && found && found->member() != job_.ledger.worker().member()) found.reset();
  Recollect(lookup_->absent_at(), std::move(found));
  lookup_.reset();
  return true;
}

void OwnRecord::Recollect(Version absent_at, std::optional<pb::WorkerRecord> found) {
  if (!found && job_.ledger.has_worker()) {
    found = job_.ledger.worker();
    if (!HasGone(*found)) {
      found->set_state(pb::WorkerRecord::DEAD);
      found->set_fate_unknown(true);
      found->clear_pass();
      found->clear_share();
    }
  }
  pb::Recollection& recollection = recollection_.emplace();
  recollection.set_absent_at(absent_at);
  if (found) *recollection.mutable_record() = *std::move(found);
}

void OwnRecord::FillBeat(pb::ClientBeat& beat) const {
  beat.set_default_name(default_name_);
  if (recollection_ && beat.worker().has_join_replacing()) {
    beat.set_recollection(recollection_->SerializeAsString());
  }
}

}  // namespace paceline
