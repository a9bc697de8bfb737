#include "protocol/client/pass_share.h"

#include "protocol/ledger/pass_queue.h"

namespace paceline {
namespace {

// A worker with nothing to train pushes empty steps, which claim whatever comes back to the queue.
constexpr Duration kIdleStep = 40ms;

}  // namespace

bool PassShare::Choose(std::string name, uint64_t items, uint64_t batch, uint64_t chunk) {
  if (name == join_.name() && items == join_.items() && batch == batch_) return false;
  join_.set_name(std::move(name));
  join_.set_items(items);
  join_.set_chunk(chunk == 0 ? batch : chunk);
  join_.set_member(0);
  batch_ = batch;
  error_.clear();
  finished_ = false;
  return true;
}

void PassShare::Leave() {
  join_.Clear();
  error_.clear();
  finished_ = false;
  offer_.clear();
}

bool PassShare::Pursue(bool may_ask) {
  const bool asked = join_.member() == member_;
  if (command_ != 0) {
    const std::optional<pb::Outcome> outcome = commands_.TakeOutcome(command_);
    if (!outcome) return false;
    command_ = 0;
    if (asked) {
      error_ = outcome->error();
      finished_ = outcome->pass_finished();
    }
  }
  if (!Chosen() || asked || !may_ask) return false;
  join_.set_member(member_);
  join_.set_want(batch_);
  pb::Command command;
  *command.mutable_join_pass() = join_;
  command_ = commands_.Submit(std::move(command), {});
  return true;
}

bool PassShare::Joined() const {
  return Chosen() && command_ == 0 && error_.empty() && join_.member() == member_ &&
         job_.ledger.worker().pass() == join_.name();
}

bool PassShare::Done() const { return finished_ || (Joined() && job_.ledger.pass_unsaved() == 0); }

bool PassShare::PrepareOffer(int64_t bound, const Unsaved& unsaved, Duration since_push) {
  offer_.clear();
  if (!Chosen()) return true;
  if (!Joined() || unsaved.releases) return false;
  const Ranges& share = job_.ledger.worker().share();
  const uint64_t free = CountItems(share) - unsaved.items_used;
  const bool more_to_come = job_.ledger.pass_unclaimed() > 0;
  if (unsaved.steps > 0 && free < (more_to_come ? batch_ : 1)) return false;
  const bool idle = free == 0 && !more_to_come && bound != kLockstep;
  if (idle && since_push < kIdleStep) return false;
  offer_ = PeekItems(share, unsaved.items_used, batch_);
  return true;
}

double PassShare::PartOfBatch(uint64_t items_used) const {
  return Chosen() ? static_cast<double>(items_used) / static_cast<double>(batch_) : 1;
}

void PassShare::FillStep(pb::Step& step, uint64_t items_used, size_t unsaved_steps,
                         bool lagging) const {
  if (!Chosen() && !job_.ledger.worker().share().empty()) step.mutable_pass()->set_release(true);
  if (!Joined()) return;
  pb::PassUse& use = *step.mutable_pass();
  use.set_used(items_used);
  // The share must last until this step's commit is seen.
  use.set_want(batch_ * (step.bound() == kLockstep ? 1 : unsaved_steps + 2));
  use.set_release(lagging && items_used > 0 && job_.ledger.pass_unclaimed() == 0);
}

}  // namespace paceline
