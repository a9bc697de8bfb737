#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/protocol/client/command_queue.h"

namespace paceline {

// The pass that a worker draws on: joining it, and cutting its share of the items into batches.
class PassShare {
 public:
  // What the worker's unsaved steps do to the share that the ledger shows.
  struct Unsaved {
    size_t steps = 0;
    uint64_t items_used = 0;
    uint64_t examples = 0;
    bool releases = false;
  };
  // Of a step whose items are not examples. Otherwise both are 0.
  struct Examples {
    uint64_t taken = 0;
    uint64_t of_batch = 0;
  };

  // `member` is the worker's latest incarnation.
  PassShare(const JobView& job, CommandQueue& commands, const MemberId& member)
      : job_(job), commands_(commands), member_(member) {}

  // False if it is the pass already. A growing pass has a `listing`, whose hash `pass` gives.
  // `pass.want` is how many items to hold ahead of the steps, while there are enough for all.
  bool Choose(pb::Command::JoinPass pass, uint64_t batch,
              std::shared_ptr<const pb::Listing> listing);
  // Makes the following steps draw on no pass. The first of them gives back any items still held.
  void Leave();
  // As Leave, for steps in the middle of a pass. The worker is not late for it when it comes back.
  void Interrupt();
  // Takes the ledger's answer, and asks it if this incarnation has not yet. True if it asked.
  bool Pursue(bool may_ask);

  bool chosen() const { return !join_.name().empty(); }
  const std::string& name() const { return join_.name(); }
  // Why the ledger refused the pass, if it did.
  const std::string& error() const { return error_; }
  // Whether every item of the pass is saved, it has the steps that the loop ends at, or a rollback
  // has outdated its listing.
  bool Done() const;
  // The ledger's answer, if the pass was done before this worker came to it.
  const std::optional<pb::Outcome>& finished_earlier() const { return finished_earlier_; }
  // Whether the pass that it last asked for was so, even if it has left that one.
  bool came_late() const { return came_late_; }
  // Of a growing pass: the parts that the held items lie in, and perhaps others.
  const google::protobuf::RepeatedPtrField<pb::Part>& parts() const { return parts_; }
  // How many this worker's listing added.
  uint64_t new_parts() const { return new_parts_; }
  // What the ledger had to say about that listing, once.
  std::string TakeNotice() { return std::exchange(notice_, {}); }
  // Whether all that is left for the loop is in other workers' hands.
  bool OutOfItems() const;

  // False if the worker should wait for a commit, which may bring it more items.
  bool PrepareOffer(const Unsaved& unsaved);
  // Up to a batch of items for the open step, unless it was extended.
  const std::vector<pb::Range>& offer() const { return offer_; }
  // The offer, and the items of the share that follow it.
  const std::vector<pb::Range>& held() const { return held_; }
  // False while the ledger is being asked for more.
  bool TryExtendOffer(uint64_t items, const Unsaved& unsaved, bool may_ask);
  uint64_t OfferedItems() const;
  // In batches, as of the offer: what the fleet has trained, with this worker's unsaved steps.
  double TrainedBatches(uint64_t batch_examples) const;
  // These two are estimates if items are not examples.
  double batches_left() const { return InBatches(items_ - saved_ - unsaved_.items_used); }
  double all_batches() const { return InBatches(items_); }
  // Once it is done: all that its steps have counted.
  uint64_t FinalExamples() const;
  // Of the open step's items.
  void SetAside(pb::SetAside aside) { set_aside_.push_back(std::move(aside)); }
  // Whether the pass has unsaved items besides the offer, as of that.
  bool HasMoreThanOffer() const { return items_ > saved_ + unsaved_.items_used + OfferedItems(); }
  // If the open step uses none of its offer, that is to go to a worker that has more.
  void Decline() { declines_ = true; }
  // The worker looks at its next step's items. Out of lockstep, it then holds those too.
  void LookAhead() { looks_ahead_ = true; }
  // That of a step on the offer; none outside a pass.
  std::optional<pb::WorkerBeat::StepKind> StepKind() const;
  // How much of a whole batch that is; 1 outside a pass.
  double PartOfBatch(uint64_t items_used) const;
  // Writes into the step what it used, wants and gives back.
  void FillStep(pb::Step& step, uint64_t items_used, size_t unsaved_steps, bool lagging) const;
  void CountExamples(pb::Step& step, Examples examples) const;

 private:
  double InBatches(uint64_t items) const {
    return static_cast<double>(items) / static_cast<double>(batch_);
  }
  void SeekUsers();
  bool Joined() const;
  bool IsAtLimit() const;
  bool IsOutOfPermits() const;  // Its workers hold all that the limit leaves.
  bool ListingIsOutdated() const;
  bool AwaitsExtension();
  void Offer(uint64_t items, const Unsaved& unsaved);

  const JobView& job_;
  CommandQueue& commands_;
  const MemberId& member_;

  std::string choice_;  // The pass as it was named to Choose.
  pb::Command::JoinPass join_;
  uint64_t batch_ = 0;
  uint64_t ahead_ = 0;
  bool looks_ahead_ = false;
  uint64_t saved_ = 0;  // These four are as of the offer.
  std::optional<uint64_t> saved_examples_;
  Unsaved unsaved_;
  uint64_t items_ = 0;
  uint64_t command_ = 0;    // Set while the ledger is being asked.
  uint64_t extension_ = 0;  // Likewise, for more items.
  std::string error_;
  std::string notice_;
  bool admitted_ = false;    // In this incarnation or an earlier one.
  Version finished_at_ = 0;  // Set if it was when this incarnation asked.
  uint64_t finished_examples_ = 0;
  std::shared_ptr<const pb::Listing> listing_;
  Version listed_after_ = 0;  // The latest rollback when it was chosen.
  bool listing_wanted_ = false;
  bool is_seeking_ = false;  // `command_` asks whether any of the pass's workers is connected.
  bool has_sought_ = false;
  bool came_late_ = false;
  bool declines_ = false;
  std::string interrupted_;  // A pass's name.
  bool resumed_ = false;
  uint64_t new_parts_ = 0;
  std::optional<pb::Outcome> finished_earlier_;
  std::vector<pb::Range> offer_;
  std::vector<pb::Range> held_;
  std::vector<pb::SetAside> set_aside_;
  google::protobuf::RepeatedPtrField<pb::Part> parts_;
};

}  // namespace paceline
