#include "core/protocol/client/neighbours/push_aggregator.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "core/model/bf16.h"
#include "core/model/slice_format.h"
#include "core/model/summer.h"
#include "core/protocol/ledger/settings.h"
#include "core/protocol/timing/host_groups.h"
#include "core/protocol/wire/staging_key.h"

namespace paceline {
namespace {

size_t KeyedBytes(const Payload& slice) {
  size_t bytes = 0;
  for (const Section& section : DecodeSlice(slice)) {
    if (section.kind == SectionKind::kSparse) bytes += section.bytes();
  }
  return bytes;
}

}  // namespace

PushAggregator::PushAggregator(Host& host, AggregatorHost& aggregator_host, const JobView& job,
                               const Catalog& catalog, Stager& stager)
    : host_(host),
      aggregator_host_(aggregator_host),
      job_(job),
      catalog_(catalog),
      stager_(stager),
      gathering_(host, aggregator_host, job, [this] { Close(); }) {}

void PushAggregator::OnOffer(Peer from, Message message) {
  const pb::Offer& offer = message.envelope.offer();
  const OfferId id{{offer.member(), offer.clock()}, offer.attempt()};
  const bool is_new = IsNew(from, id);
  if (offer.end() != pb::Offer::OPEN) {
    return Remove([&](const Step& step) { return step.id == id; },
                  offer.end() == pb::Offer::WITHDRAWN);
  }
  if (is_new) Accept(from, id, std::move(message));
}

// An offer in two groups could give two sums one key.
bool PushAggregator::IsNew(Peer from, OfferId id) {
  Offerer& offerer = offerers_[from];
  offerer.gone.reset();
  if (!offerer.seen.insert(id).second) return false;
  if (std::cmp_less_equal(offerer.seen.size(), kOffersOfOneStep * kMaxWindow)) return true;
  return offerer.seen.extract(offerer.seen.begin()).value() != id;
}

void PushAggregator::Accept(Peer from, OfferId id, Message message) {
  const pb::Offer& offer = message.envelope.offer();
  if (std::cmp_not_equal(offer.parts_size(), job_.shards) ||
      std::accumulate(offer.parts().begin(), offer.parts().end(), size_t{0}) !=
          message.payload.size()) {
    throw InvalidArgument("an offer does not have a slice for each shard");
  }
  Step step{from, id, offer.seen_version(), offer.reshaped_at()};
  size_t keyed_bytes = 0;
  auto part = message.payload.begin();
  for (int shard = 0; shard < offer.parts_size(); part += offer.parts(shard++)) {
    keyed_bytes += KeyedBytes(step.slices.emplace_back(part, part + offer.parts(shard)));
  }
  // Batches are staged in order, so none may hold a step that has to wait for this one.
  const auto overtook = [&](const Step& other) {
    return other.id.first.first == id.first.first && other.id.first > id.first;
  };
  for (auto next = batches_.begin(); next != batches_.end();) {
    next = std::ranges::any_of((*next)->steps, overtook) ? Disband(next) : std::next(next);
  }
  open_.push_back(std::move(step));
  gathering_.Add(from, offer.clock(), keyed_bytes, /*again=*/offer.attempt() > 0);
}

// If the coordinator has not heard of a step that goes, the rest of its group can never be sealed.
void PushAggregator::Remove(const std::function<bool(const Step&)>& which, bool breaks_group) {
  std::erase_if(open_, which);
  for (auto next = batches_.begin(); next != batches_.end();) {
    Batch& batch = **next;
    const bool broken = std::erase_if(batch.steps, which) > 0 && (breaks_group || !batch.announced);
    next = broken || batch.steps.empty() ? Disband(next) : std::next(next);
  }
}

void PushAggregator::OnDisconnect(Peer peer) {
  const auto offerer = offerers_.find(peer);
  if (offerer == offerers_.end()) return;
  offerer->second.gone = host_.Now();
  Remove([&](const Step& step) { return step.from == peer; }, /*breaks_group=*/false);
  gathering_.OnGone(peer);
}

void PushAggregator::Close() {
  // One name may stand for two tables in these, even of different shapes. Each goes alone.
  if (std::ranges::adjacent_find(open_, std::not_equal_to(), &Step::reshaped_at) != open_.end()) {
    Tell(std::exchange(open_, {}), {});
  }
  if (open_.empty()) return gathering_.OnAbandoned();
  const auto batch = std::make_shared<Batch>();
  batch->steps = std::exchange(open_, {});
  batch->since = host_.Now();
  // The sum takes its rank from its name.
  const auto clock = [](const Step& step) { return step.id.first.second; };
  const auto [first, attempt] = std::ranges::min_element(batch->steps, {}, clock)->id;
  batch->group.set_member(first.first);
  batch->group.set_clock(first.second);
  batch->group.set_attempt(attempt);
  batch->group.set_size(batch->steps.size());
  std::vector<std::vector<Payload>> by_shard(job_.shards);
  for (Step& step : batch->steps) {
    batch->seen_version = std::max(batch->seen_version, step.seen_version);
    std::vector<Payload> slices = std::exchange(step.slices, {});
    for (uint32_t shard = 0; shard < job_.shards; ++shard) {
      batch->offered_bytes += SizeOf(slices[shard]);
      by_shard[shard].push_back(std::move(slices[shard]));
    }
  }
  batches_.push_back(batch);
  Sum(batch, std::move(by_shard));
}

void PushAggregator::Sum(const std::shared_ptr<Batch>& batch,
                         std::vector<std::vector<Payload>> by_shard) {
  struct Work {
    std::vector<std::vector<Payload>> by_shard;
    std::set<TableId> counted;
    std::vector<Payload> sums;
    size_t unsummed = 0;
    std::set<TableId> bf16;
    std::atomic<bool> failed = false;
  };
  const auto work = std::make_shared<Work>();
  work->by_shard = std::move(by_shard);
  work->counted = CountedTables(catalog_);
  work->sums.resize(job_.shards);
  work->unsummed = job_.shards;
  for (const auto& [id, spec] : catalog_) {
    if (spec.bf16()) work->bf16.insert(id);
  }
  const auto stage = [this, work, wanted = std::weak_ptr(batch)] {
    const std::shared_ptr<Batch> batch = wanted.lock();
    if (--work->unsummed > 0 || !batch) return;
    if (work->failed) {
      Tell(batch->steps, {});
      Drop(std::ranges::find(batches_, batch));
      return Review();
    }
    for (const Payload& sum : work->sums) batch->sum_bytes += SizeOf(sum);
    batch->sums = std::move(work->sums);
    Review();
  };
  for (uint32_t index = 0; index < job_.shards; ++index) {
    const auto sum = [work, shard = ShardIndex{index, job_.shards},
                      parallel = aggregator_host_.parallel()] {
      std::vector<Payload> slices = std::move(work->by_shard[shard.index]);
      try {
        if (slices.size() > 1) {
          Summer summer(shard, parallel);
          summer.Add(slices, work->counted);
          slices = {summer.Finish()};
        }
        work->sums[shard.index] =
            NarrowSlice(slices[0], [&](TableId id) { return work->bf16.contains(id); });
      } catch (const std::exception&) {
        work->failed = true;  // They do not fit together, or in memory. Each goes alone.
      }
    };
    aggregator_host_.Run(sum, stage);
  }
}

void PushAggregator::Review() {
  const Time now = host_.Now();
  // In order, since a step is not ready before its worker's earlier ones, and would hold its group.
  bool earlier_staged = true;
  for (auto next = batches_.begin(); next != batches_.end();) {
    Batch& batch = **next;
    const Stager::Key key = KeyOf(batch.group);
    if (!batch.sums.empty()) {
      stager_.Add(key, std::exchange(batch.sums, {}), {}, batch.seen_version);
      batch.is_with_stager = true;
    }
    if (!batch.is_with_stager) break;
    // After a refusal each worker sends its own slices, and so learns whether they were the cause.
    const bool refused = !stager_.Refusal(key).empty();
    if (refused) Tell(batch.steps, {});
    earlier_staged = earlier_staged && stager_.Staged(key);
    if (earlier_staged && batch.announced != job_.placement.epoch()) Announce(batch);
    const bool forgotten = earlier_staged && now - batch.since > timing::kAggregatorForgets;
    next = refused || forgotten ? Drop(next) : std::next(next);
  }
  if (now - noticed_ < timing::kAggregatorNotice) return;
  noticed_ = now;
  SendNotices();
  std::erase_if(offerers_, [&](const auto& offerer) {
    return offerer.second.gone && now - *offerer.second.gone > timing::kAggregatorForgets;
  });
}

void PushAggregator::Announce(Batch& batch) {
  if (!batch.announced) {
    gathering_.OnFinished(host_.Now() - batch.since, batch.offered_bytes, batch.sum_bytes);
  }
  batch.announced = job_.placement.epoch();
  batch.since = host_.Now();
  pb::Summed summed;
  *summed.mutable_group() = batch.group;
  summed.set_placement_epoch(job_.placement.epoch());
  summed.set_rest_seconds(gathering_.RestSeconds());
  Tell(batch.steps, std::move(summed));
}

PushAggregator::Batches::iterator PushAggregator::Disband(Batches::iterator batch) {
  pb::Summed summed;
  summed.set_disbanded(true);
  Tell((*batch)->steps, std::move(summed));
  // Its workers will withdraw their later steps, but one that has stopped would spoil a group
  // again.
  std::erase_if(open_, [&](const Step& later) {
    return std::ranges::any_of((*batch)->steps, [&](const Step& step) {
      return step.from == later.from && step.id.first < later.id.first;
    });
  });
  return Drop(batch);
}

PushAggregator::Batches::iterator PushAggregator::Drop(Batches::iterator batch) {
  if (!(*batch)->announced) gathering_.OnAbandoned();
  stager_.Remove(KeyOf((*batch)->group));
  return batches_.erase(batch);
}

void PushAggregator::SendNotices() {
  if (open_.empty() && batches_.empty()) return;
  pb::Summed notice;
  notice.set_pending(true);
  notice.set_placement_epoch(job_.placement.epoch());
  for (const uint32_t shard : stager_.SilentShards()) notice.add_silent_shards(shard);
  Tell(open_, notice);
  for (const std::shared_ptr<Batch>& batch : batches_) {
    if (batch->announced != job_.placement.epoch()) Tell(batch->steps, notice);
  }
}

void PushAggregator::Tell(const std::vector<Step>& steps, pb::Summed summed) {
  for (const Step& step : steps) {
    summed.set_member(step.id.first.first);
    summed.set_clock(step.id.first.second);
    summed.set_attempt(step.id.second);
    Message message;
    *message.envelope.mutable_summed() = summed;
    host_.Send(step.from, std::move(message));
  }
}

}  // namespace paceline
