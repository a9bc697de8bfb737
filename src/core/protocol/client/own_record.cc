#include "core/protocol/client/own_record.h"

#include <algorithm>

#include "core/protocol/ledger/ledger.h"

namespace paceline {
namespace {

pb::WorkerRecord Ended(pb::WorkerRecord record) {
  if (HasGone(record)) return record;
  record.set_state(pb::WorkerRecord::DEAD);
  record.set_fate_unknown(true);
  record.clear_pass();
  record.clear_share();
  return record;
}

}  // namespace

bool OwnRecord::Complete(pb::LedgerView& view) {
  const pb::WorkerRecord& last = job_.ledger.worker();
  if (default_name_ && last.member() != 0 && (members_.empty() || members_.back() != last.member()))
    members_.push_back(last.member());
  if (view.has_worker() || view.forgotten_since() == 0) {
    if (lookup_) lookup_->Cancel();
    lookup_.reset();
    recollection_.reset();
    return true;
  }
  rolled_back_ = view.rolled_back_at() > job_.ledger.rolled_back_at();
  if (!recollection_ || recollection_->absent_at() < view.forgotten_since()) {
    if (lookup_) return false;
    if (!default_name_) {
      lookup_.emplace(reader_, KeyOfWorker(name_), view.version());
      return false;
    }
    // Nobody else uses a default name, so the archive can only tell how this worker's last turn
    // ended, or where a rollback has put it.
    if (last.member() != 0 && (rolled_back_ || !HasGone(last))) {
      LookUpMember(members_.size() - 1, view.version());
      return false;
    }
    Recollect(view.version(), std::nullopt);
  }
  if (recollection_->has_record()) *view.mutable_worker() = recollection_->record();
  if (view.has_worker()) view.mutable_worker()->clear_attendance();  // Only the ledger has seats.
  return true;
}

bool OwnRecord::Advance() {
  if (!lookup_ || !lookup_->Advance()) return false;
  std::optional<pb::WorkerRecord> found = lookup_->Found<pb::WorkerRecord>(name_);
  // Members share a default name's key.
  if (default_name_ && found && found->member() != members_[sought_]) found.reset();
  // A checkpoint has the name under the member that it was then.
  if (default_name_ && !found && rolled_back_ && sought_ > 0) {
    LookUpMember(sought_ - 1, lookup_->absent_at());
    return false;
  }
  Recollect(lookup_->absent_at(), std::move(found));
  lookup_.reset();
  return true;
}

void OwnRecord::LookUpMember(size_t index, Version absent_at) {
  sought_ = index;
  lookup_.emplace(reader_, KeyOfDefaultName(members_[index]), absent_at);
}

void OwnRecord::Recollect(Version absent_at, std::optional<pb::WorkerRecord> found) {
  const pb::WorkerRecord& last = job_.ledger.worker();
  // After a rollback the archive is a checkpoint's. It knows the name's position, but not this
  // worker's last turn.
  const bool predates = found && last.session() == job_.session &&
                        (found->session() == 0 || found->member() < last.member());
  if (predates || (!found && job_.ledger.has_worker())) {
    const pb::WorkerRecord position = found.value_or(rolled_back_ ? pb::WorkerRecord() : last);
    found = Ended(last);
    found->clear_cursor();
    if (position.has_cursor()) found->set_cursor(position.cursor());
    found->set_trained_below(position.trained_below());
    found->set_trained_by(position.trained_by());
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
