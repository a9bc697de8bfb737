#include "protocol/client/neighbours/sum_steward.h"

#include <algorithm>
#include <numeric>

#include "model/bf16.h"
#include "model/summer.h"
#include "protocol/timing/staging.h"
#include "protocol/wire/staging_key.h"

namespace paceline {

SumSteward::SumSteward(Host& host, StewardHost& steward_host, const JobView& job,
                       const Catalog& catalog, Stager& stager)
    : host_(host), steward_host_(steward_host), job_(job), catalog_(catalog), stager_(stager) {}

pb::Group SumSteward::Batch::group() const {
  pb::Group group;
  group.set_member(steps.front().key.first);
  group.set_clock(steps.front().key.second);
  group.set_size(steps.size());
  return group;
}

// About what it would take to send the step, or a small part of what it took to compute.
Duration SumSteward::Window(size_t bytes) const {
  const Duration worth = std::max(Duration(bytes), FromSeconds(job_.pace_seconds) / 4);
  return std::clamp(worth, timing::kShortestSumWindow, timing::kLongestSumWindow);
}

void SumSteward::OnOffer(Peer from, Message message) {
  const pb::Offer& offer = message.envelope.offer();
  if (std::cmp_not_equal(offer.parts_size(), job_.shards) ||
      std::accumulate(offer.parts().begin(), offer.parts().end(), size_t{0}) !=
          message.payload.size()) {
    throw InvalidArgument("an offer does not have a slice for each shard");
  }
  // A step in two groups could give two sums one key.
  const Stager::Key key{offer.member(), offer.clock()};
  if (key <= offerers_[from].last) return;
  offerers_[from] = {key,
                     host_.Now() + timing::kOfferExpectedFor + 2 * FromSeconds(job_.pace_seconds)};

  if (!open_) {
    open_ = std::make_shared<Batch>();
    open_->slices.resize(job_.shards);
    steward_host_.Schedule(Window(SizeOf(message.payload)), [this, batch = std::weak_ptr(open_)] {
      if (open_ && batch.lock() == open_) Close();
    });
  }
  open_->steps.push_back({from, key});
  open_->seen_version = std::max(open_->seen_version, offer.seen_version());
  auto part = message.payload.begin();
  for (int shard = 0; shard < offer.parts_size(); part += offer.parts(shard++)) {
    open_->slices[shard].emplace_back(part, part + offer.parts(shard));
  }
  if (AllHaveOffered()) Close();
}

bool SumSteward::AllHaveOffered() const {
  return std::ranges::all_of(offerers_, [&, now = host_.Now()](const auto& offerer) {
    return offerer.second.expected_until < now ||
           std::ranges::count(open_->steps, offerer.first, &Step::from) > 0;
  });
}

// A group with a step of a worker that is gone might never be whole.
void SumSteward::OnDisconnect(Peer peer) {
  const auto offerer = offerers_.find(peer);
  if (offerer == offerers_.end()) return;
  offerer->second.expected_until = {};
  if (open_ && std::ranges::count(open_->steps, peer, &Step::from) > 0) {
    Answer(*std::exchange(open_, nullptr), /*staged=*/false);
  }
}

void SumSteward::Close() {
  const std::shared_ptr<Batch> batch = std::exchange(open_, nullptr);
  for (const auto& [id, spec] : catalog_) {
    if (spec.bf16()) batch->bf16.insert(id);
  }
  batch->counted = CountedTables(catalog_);
  if (batch->steps.size() == 1 && batch->bf16.empty()) return Answer(*batch, /*staged=*/false);
  batch->sums.resize(job_.shards);
  batch->unsummed = job_.shards;
  const auto stage = [this, batch] {
    if (--batch->unsummed > 0) return;
    batch->moved = host_.Now();
    stager_.Add(KeyOf(batch->group()), std::move(batch->sums), {}, batch->seen_version);
    staging_.push_back(batch);
  };
  for (uint32_t index = 0; index < job_.shards; ++index) {
    const auto sum = [batch, shard = ShardIndex{index, job_.shards},
                      parallel = steward_host_.parallel()] {
      const std::vector<Payload> slices = std::move(batch->slices[shard.index]);
      Summer summer(shard, parallel);
      summer.Add(slices, batch->counted);
      batch->sums[shard.index] =
          NarrowSlice(summer.Finish(), [&](TableId id) { return batch->bf16.contains(id); });
    };
    steward_host_.Run(sum, stage);
  }
}

void SumSteward::Review() {
  std::erase_if(staging_, [&](const std::shared_ptr<Batch>& batch) {
    const Stager::Key key = KeyOf(batch->group());
    const bool staged = stager_.Staged(key);
    // After a refusal each worker sends its own slices, and so learns whether they were the cause.
    const bool failed =
        !stager_.Refusal(key).empty() || host_.Now() - batch->moved > timing::kStewardGivesUp;
    if (!staged && !failed) {
      if (host_.Now() - batch->moved < timing::kStewardNotice || !stager_.Uploading()) return false;
      batch->moved = host_.Now();
      pb::Summed notice;
      notice.set_pending(true);
      Tell(*batch, std::move(notice));
      return false;
    }
    stager_.Remove(key);
    Answer(*batch, staged);
    return true;
  });
}

void SumSteward::Answer(const Batch& batch, bool staged) {
  pb::Summed summed;
  if (staged) *summed.mutable_group() = batch.group();
  summed.set_placement_epoch(job_.placement.epoch());
  Tell(batch, std::move(summed));
}

void SumSteward::Tell(const Batch& batch, pb::Summed summed) {
  for (const Step& step : batch.steps) {
    summed.set_member(step.key.first);
    summed.set_clock(step.key.second);
    Message message;
    *message.envelope.mutable_summed() = summed;
    host_.Send(step.from, std::move(message));
  }
}

}  // namespace paceline
