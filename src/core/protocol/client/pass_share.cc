#include "core/protocol/client/pass_share.h"

#include <algorithm>

#include "core/protocol/ledger/pass_limit.h"
#include "core/protocol/ledger/pass_queue.h"

namespace paceline {
namespace {

// More than this is worth sharing out again at the end of a pass.
constexpr uint64_t kMostBatchesLeftOver = 8;

uint64_t ItemsIn(const std::vector<pb::Range>& ranges) {
  uint64_t items = 0;
  for (const pb::Range& range : ranges) items += range.end() - range.begin();
  return items;
}

// Holding ahead must leave enough for the others.
uint64_t FairlyAhead(const JobView& job, uint64_t wanted) {
  const uint64_t workers = std::max<uint64_t>(job.ledger.live_workers(), 1);
  return std::min(wanted, job.ledger.pass_unclaimed() / (2 * workers));
}

// In lockstep a worker takes one step a round. If it held more steps than there are rounds left for
// all, the others would run out first, and the pass's last round would become two. So it holds
// whole steps, and only half of those that are safe, since the ledger may add a chunk.
uint64_t MostAheadInLockstep(const JobView& job, uint64_t step_items) {
  const uint64_t workers = job.ledger.live_workers();
  if (workers <= 1) return UINT64_MAX;
  const uint64_t whole_rounds = job.ledger.pass_unsaved() / workers / step_items;
  constexpr uint64_t kThisAndTheNext = 2;
  return (std::max(whole_rounds, kThisAndTheNext) - kThisAndTheNext) / 2 * step_items;
}

}  // namespace

bool PassShare::Choose(pb::Command::JoinPass pass, uint64_t batch,
                       std::shared_ptr<const pb::Listing> listing) {
  std::string choice = pass.SerializeAsString();
  // A listing that was made anew after a rollback may well name the same parts.
  const bool relisted = listing != listing_ && ListingIsOutdated();
  if (choice == choice_ && batch == batch_ && !relisted) return false;
  const bool resumes = pass.name() == interrupted_;
  Leave();
  resumed_ = resumes;
  choice_ = std::move(choice);
  join_ = std::move(pass);
  if (join_.chunk() == 0) join_.set_chunk(batch);
  join_.set_member(0);
  join_.set_batch(batch);
  batch_ = batch;
  ahead_ = join_.want();
  listing_ = std::move(listing);
  listed_after_ = job_.ledger.rolled_back_at();
  return true;
}

void PassShare::Interrupt() {
  std::string interrupted = admitted_ ? name() : interrupted_;
  Leave();
  interrupted_ = std::move(interrupted);
}

void PassShare::Leave() {
  choice_.clear();
  interrupted_.clear();
  join_.Clear();
  error_.clear();
  admitted_ = listing_wanted_ = has_sought_ = looks_ahead_ = false;
  finished_at_ = new_parts_ = 0;
  finished_earlier_.reset();
  offer_.clear();
  held_.clear();
}

bool PassShare::Pursue(bool may_ask) {
  bool asked = join_.member() == member_;
  if (command_ != 0) {
    const std::optional<pb::Outcome> outcome = commands_.TakeOutcome(command_);
    if (!outcome) return false;
    command_ = 0;
    if (!outcome->notice().empty()) notice_ = outcome->notice();
    listing_wanted_ = asked && outcome->wants_listing();
    const bool was_seeking = std::exchange(is_seeking_, false) && asked;
    if (was_seeking) {
      has_sought_ = true;
      join_.set_has_heard_user(outcome->sought_is_connected());
    }
    if (listing_wanted_ || was_seeking) {
      asked = false;
      join_.set_member(0);
    } else if (asked && outcome->wants_user() && !has_sought_) {
      SeekUsers();
      return true;
    } else if (asked) {
      error_ = outcome->error();
      finished_at_ = outcome->pass_finished() ? outcome->version() : 0;
      finished_examples_ = outcome->pass_examples();
      new_parts_ += outcome->new_parts();
      if (outcome->pass_finished() && !admitted_ && !resumed_) finished_earlier_ = outcome;
      came_late_ = finished_earlier_.has_value();
      admitted_ = error_.empty();
    }
  }
  if (!chosen() || asked || !may_ask || ListingIsOutdated()) return false;
  join_.set_member(member_);
  join_.set_want(batch_);
  pb::Command command;
  *command.mutable_join_pass() = join_;
  if (listing_wanted_) *command.mutable_join_pass()->mutable_listing() = *listing_;
  command_ = commands_.Submit(std::move(command), {});
  return true;
}

void PassShare::SeekUsers() {
  pb::Command command;
  command.mutable_barrier()->set_sought_in_pass(name());
  command_ = commands_.Submit(std::move(command), {});
  is_seeking_ = true;
}

bool PassShare::Joined() const {
  return chosen() && command_ == 0 && error_.empty() && join_.member() == member_ &&
         job_.ledger.worker().pass() == join_.name();
}

bool PassShare::IsAtLimit() const {
  return join_.until() > 0 && job_.ledger.pass_steps() >= join_.until();
}

bool PassShare::IsOutOfPermits() const {
  const pb::LedgerView& view = job_.ledger;
  return join_.until() > 0 &&
         FreePermits(join_.until(), view.pass_steps(), view.pass_permits()) == 0;
}

// It may name the very data that the rollback was to undo.
bool PassShare::ListingIsOutdated() const {
  return chosen() && listing_ != nullptr && job_.ledger.rolled_back_at() != listed_after_;
}

bool PassShare::Done() const {
  return ListingIsOutdated() || finished_at_ > job_.ledger.rolled_back_at() ||
         (Joined() && (job_.ledger.pass_unsaved() == 0 || IsAtLimit()));
}

bool PassShare::OutOfItems() const {
  const pb::LedgerView& view = job_.ledger;
  const bool in_pass = Joined() || (admitted_ && view.worker().state() == pb::WorkerRecord::PARKED);
  return in_pass && view.worker().share().empty() &&
         (view.pass_unclaimed() == 0 || IsOutOfPermits()) && view.pass_unsaved() > 0 &&
         !IsAtLimit();
}

bool PassShare::PrepareOffer(const Unsaved& unsaved) {
  offer_.clear();
  held_.clear();
  set_aside_.clear();
  declines_ = false;
  if (!chosen()) return true;
  if (!Joined() || unsaved.releases || AwaitsExtension()) return false;
  const Ranges& share = job_.ledger.worker().share();
  const uint64_t free = CountItems(share) - unsaved.items_used;
  // Even the pass's last short batch waits, since a laggard may yet give items back. An earlier
  // step's commit would then round this share up to whole batches, and leave two more short ones.
  if (unsaved.steps > 0 && free < batch_ + FairlyAhead(job_, ahead_)) return false;
  const bool may_lack_permit = join_.until() > 0 && job_.ledger.worker().permits() <= unsaved.steps;
  if (unsaved.steps > 0 && may_lack_permit) return false;
  Offer(batch_, unsaved);
  return true;
}

void PassShare::Offer(uint64_t items, const Unsaved& unsaved) {
  const Ranges& share = job_.ledger.worker().share();
  offer_ = PeekItems(share, unsaved.items_used, items);
  held_ = PeekItems(share, unsaved.items_used, UINT64_MAX);
  parts_ = job_.ledger.parts();
  saved_ = job_.ledger.pass_saved();
  saved_examples_.reset();
  if (job_.ledger.has_pass_examples()) saved_examples_ = job_.ledger.pass_examples();
  unsaved_ = unsaved;
  items_ = job_.ledger.pass_saved() + job_.ledger.pass_unsaved();
}

double PassShare::TrainedBatches(uint64_t batch_examples) const {
  if (batch_examples == 0) return InBatches(saved_ + unsaved_.items_used);
  const auto counted = static_cast<double>(saved_examples_.value_or(0) + unsaved_.examples);
  return (saved_examples_ ? 0 : InBatches(saved_)) + counted / static_cast<double>(batch_examples);
}

uint64_t PassShare::FinalExamples() const {
  if (ListingIsOutdated()) return 0;
  return finished_at_ > job_.ledger.rolled_back_at() ? finished_examples_
                                                     : job_.ledger.pass_examples();
}

bool PassShare::AwaitsExtension() {
  if (extension_ != 0 && commands_.TakeOutcome(extension_)) extension_ = 0;
  return extension_ != 0;
}

bool PassShare::TryExtendOffer(uint64_t items, const Unsaved& unsaved, bool may_ask) {
  const bool asked = extension_ != 0;
  if (AwaitsExtension()) return false;
  if (!may_ask || !Joined()) return true;
  const Ranges& share = job_.ledger.worker().share();
  const uint64_t offered = OfferedItems() + items;
  if (!asked && CountItems(share) < unsaved.items_used + offered &&
      job_.ledger.pass_unclaimed() > 0 && !(share.empty() && IsOutOfPermits())) {
    pb::Command command;
    pb::Command::JoinPass& join = *command.mutable_join_pass() = join_;
    join.set_extend(true);
    join.set_want(unsaved.items_used + offered);
    extension_ = commands_.Submit(std::move(command), {});
    return false;
  }
  Offer(offered, unsaved);
  return true;
}

uint64_t PassShare::OfferedItems() const { return ItemsIn(offer_); }

std::optional<pb::WorkerBeat::StepKind> PassShare::StepKind() const {
  if (!chosen()) return std::nullopt;
  return std::ranges::any_of(offer_, &pb::Range::slow) ? pb::WorkerBeat::RETRY
                                                       : pb::WorkerBeat::REDONE;
}

double PassShare::PartOfBatch(uint64_t items_used) const {
  if (!chosen()) return 1;
  return static_cast<double>(items_used) / static_cast<double>(std::max(batch_, OfferedItems()));
}

void PassShare::FillStep(pb::Step& step, uint64_t items_used, size_t unsaved_steps,
                         bool lagging) const {
  if (!chosen() && !job_.ledger.worker().share().empty()) step.mutable_pass()->set_release(true);
  if (!Joined()) return;
  pb::PassUse& use = *step.mutable_pass();
  use.set_used(items_used);
  use.set_batch(batch_);
  use.mutable_set_aside()->Assign(set_aside_.begin(), set_aside_.end());
  const uint64_t unclaimed = job_.ledger.pass_unclaimed();
  const uint64_t step_items = std::max(batch_, items_used);
  const bool holds_next = looks_ahead_ && step.bound() != kLockstep;
  const uint64_t ahead = FairlyAhead(job_, std::max(ahead_, holds_next ? batch_ : 0));
  // The share must last until this step's commit is seen.
  use.set_want(step.bound() == kLockstep
                   ? step_items + std::min(ahead, MostAheadInLockstep(job_, step_items))
                   : step_items * (unsaved_steps + 2) + ahead);
  if (join_.until() > 0) {
    use.set_until(join_.until());
    use.set_want_permits(step.bound() == kLockstep ? 1 : unsaved_steps + 2);
  }
  // It may have claimed ahead before the others came.
  const bool hoards = ahead_ > 0 && job_.ledger.live_workers() > 1 &&
                      ItemsIn(held_) > kMostBatchesLeftOver * batch_ + items_used;
  const bool declines = (listing_ != nullptr || declines_) && items_used == 0 && !offer_.empty();
  use.set_release(((lagging || hoards) && items_used > 0 && unclaimed == 0) ||
                  (lagging && items_used > 0 && IsOutOfPermits()) || (declines && unclaimed == 0));
}

void PassShare::CountExamples(pb::Step& step, Examples examples) const {
  if (!Joined()) return;
  step.mutable_pass()->set_examples(examples.taken);
  step.mutable_pass()->set_batch_examples(examples.of_batch);
}

}  // namespace paceline
