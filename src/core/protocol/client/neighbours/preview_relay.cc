#include "core/protocol/client/neighbours/preview_relay.h"

#include <algorithm>

#include "core/model/bf16.h"
#include "core/model/preview.h"
#include "core/protocol/client/neighbours/host_sum.h"
#include "core/protocol/timing/previews.h"
#include "core/protocol/wire/joined_slices.h"
#include "core/protocol/wire/packed_keys.h"

namespace paceline {

PreviewRelay::PreviewRelay(Host& host, AggregatorHost* aggregator_host, const JobView& job,
                           std::function<void(Message)> answer_self)
    : host_(host),
      aggregator_host_(aggregator_host),
      job_(job),
      answer_self_(std::move(answer_self)) {}

void PreviewRelay::OnHint(Peer from, Message message) {
  const pb::Preview::Hint& hint = message.envelope.preview().hint();
  if (hint.steps_size() != 1) throw InvalidArgument("a worker's hint is not of one step");
  std::vector<Payload> slices = SeparateSlices(message.payload, hint.parts(), job_.shards);
  // One name may stand for two tables in hints that differ in this.
  if (std::exchange(reshaped_at_, hint.reshaped_at()) != hint.reshaped_at()) hints_.clear();
  hints_[from] = {hint.steps(0), std::move(slices)};
  expected_.erase(from);
  if (expected_.empty()) SendHints();
}

void PreviewRelay::SendHints() {
  if (hints_.empty()) return;
  pb::Preview::Hint hint;
  hint.set_reshaped_at(reshaped_at_);
  HostSum sum;
  for (auto& [peer, each] : std::exchange(hints_, {})) {
    *hint.add_steps() = std::move(each.step);
    sum.steps.push_back(std::move(each.slices));
  }
  size_t bytes = 0;
  for (const Payload& slice : sum.steps.front()) bytes += SizeOf(slice);
  sum.is_bf16 = [narrow = IsWorthNarrowing(bytes)](TableId) { return narrow; };
  const auto send = [this, hint = std::move(hint)](std::vector<Payload> sums) {
    for (uint32_t shard = 0; shard < sums.size(); ++shard) {
      Message message{.payload = std::move(sums[shard])};
      *message.envelope.mutable_preview()->mutable_hint() = hint;
      PackKeys(message);
      if (const Peer primary = job_.PrimaryOf(shard)) host_.Send(primary, std::move(message));
    }
  };
  if (sum.steps.size() > 1) return SumOnHost(*aggregator_host_, std::move(sum), send);
  // A worker that is no aggregator has no threads for this.
  for (Payload& slice : sum.steps.front()) slice = NarrowSlice(slice, sum.is_bf16);
  send(std::move(sum.steps.front()));
}

void PreviewRelay::OnRequest(Peer from, const pb::Preview::Request& request) {
  // A step that missed its wave commits with it, so a later wave's sum must not hold it.
  if (!request.awaited()) hints_.erase(from);
  if (request.wave() > wave_) Ask(request);
  if (hints_.contains(from)) SendHints();
  expected_.insert(from);
  waiting_.push_back(from);
  Tick();
}

void PreviewRelay::Ask(const pb::Preview::Request& request) {
  SendHints();
  wave_ = request.wave();
  asked_ = host_.Now();
  deadline_ = asked_ + timing::PatienceFrom(request.patience());
  parts_.clear();
  expected_.clear();
  Message message{.urgent = true};
  message.envelope.mutable_preview()->mutable_request()->set_wave(wave_);
  for (uint32_t shard = 0; shard < job_.shards; ++shard) {
    if (const Peer primary = job_.PrimaryOf(shard)) host_.Send(primary, message);
  }
}

void PreviewRelay::OnReply(Peer from, Message message) {
  const pb::Preview::Reply& reply = message.envelope.preview().reply();
  if (reply.wave() < wave_ || reply.shards_size() != 1) return;
  const pb::Preview::Reply::Shard& shard = reply.shards(0);
  if (shard.index() >= job_.shards || job_.PrimaryOf(shard.index()) != from) return;
  UnpackKeys(message);
  parts_[shard.index()] = {shard, std::move(message.payload)};
  // Servers lag too, and the bound is their allowance as well.
  if (parts_.size() == (job_.shards + 1) / 2) {
    const Duration allowed =
        std::max(timing::kSlowestShardPerMedian * (host_.Now() - asked_), timing::kLeastShardWait);
    deadline_ = std::min(deadline_, asked_ + allowed);
  }
  Tick();
}

void PreviewRelay::Tick() {
  if (!waiting_.empty() && (parts_.size() == job_.shards || host_.Now() >= deadline_)) Answer();
}

void PreviewRelay::Answer() {
  const std::vector<Peer> askers = std::exchange(waiting_, {});
  const bool has_neighbours =
      std::ranges::any_of(askers, [&](Peer it) { return it != job_.session; });
  Message message;
  pb::Preview::Reply& reply = *message.envelope.mutable_preview()->mutable_reply();
  reply.set_wave(wave_);
  std::vector<Payload> slices;
  for (auto& [index, part] : parts_) {
    try {
      if (has_neighbours) Share(part.slice);
    } catch (const std::exception&) {
      continue;  // Out of shared memory.
    }
    *reply.add_shards() = part.shard;
    slices.push_back(part.slice);
  }
  message.payload = JoinSlices(slices, *reply.mutable_parts());
  for (const Peer asker : askers) {
    if (asker != job_.session) host_.Send(asker, message);
  }
  if (std::ranges::count(askers, job_.session) > 0) answer_self_(std::move(message));
}

void PreviewRelay::Share(Payload& slice) {
  BufferSource* memory = aggregator_host_->shared_memory();
  const BufferScope scope(memory);
  for (Bytes& bytes : slice) {
    if (memory == nullptr || memory->Holds(bytes.data())) continue;
    const Buffer copy(bytes.size());
    std::ranges::copy(bytes.As<std::byte>(), copy.data());
    bytes = copy.Share();
  }
}

}  // namespace paceline
