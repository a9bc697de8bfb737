#include "core/protocol/client/neighbours/neighbour.h"

#include <algorithm>

#include "core/model/joint_read.h"

namespace paceline {

Neighbour::Neighbour(Host& host, AggregatorHost* aggregator_host, const JobView& job,
                     Stager& stager, std::function<void()> beat)
    : host_(host),
      aggregator_host_(aggregator_host),
      job_(job),
      stager_(stager),
      aggregators_(host, aggregator_host),
      offers_(host, aggregator_host, job, stager, aggregators_, std::move(beat)) {}

bool Neighbour::IsShared(const std::vector<Payload>& slices) const {
  return !std::ranges::all_of(slices, &Payload::empty) &&
         LieIn(aggregator_host_->shared_memory(), slices);
}

Peer Neighbour::AggregatorFor(const std::vector<Payload>& slices) const {
  const Peer aggregator = aggregators_.Best();
  return aggregator != 0 && IsShared(slices) ? aggregator : 0;
}

void Neighbour::Add(Key key, StepParts parts, pb::Offer timing) {
  const bool is_shared = offers_.Open() && IsShared(parts.AllSlices());
  offers_.Add(key, std::move(parts), is_shared, std::move(timing));
}

void Neighbour::Remove(Key key) {
  offers_.Remove(key);
  stager_.Remove(key);
}

bool Neighbour::Staged(Key key) const {
  return offers_.Holds(key) ? GroupOf(key) != nullptr : stager_.Staged(key);
}

std::string Neighbour::Refusal(Key key) const {
  return offers_.Holds(key) ? "" : stager_.Refusal(key);
}

bool Neighbour::Transferring() const {
  return offers_.Transferring() ||
         std::ranges::any_of(copies_, [](const auto& copy) { return !copy.second.answer; });
}

std::optional<uint64_t> Neighbour::StartCopy(std::span<const TableKeys> tables, MemberId member,
                                             Clock clock, const pb::Cohort& cohort) {
  const Peer aggregator = aggregators_.Best();
  size_t key_bytes = 0;
  for (const TableKeys& table : tables) key_bytes += table.keys.size_bytes();
  const bool of_rows = key_bytes > 0;
  if (!Copies(of_rows)) return std::nullopt;
  Message message;
  pb::CopyRequest& request = *message.envelope.mutable_copy_request();
  request.set_id(++last_copy_);
  request.set_seen_version(job_.ledger.version());
  request.set_member(member);
  request.set_clock(clock);
  *request.mutable_cohort() = cohort;
  const BufferScope scope(aggregator_host_->shared_memory());
  const Buffer keys(key_bytes);
  size_t offset = 0;
  size_t floats = 0;
  for (const TableKeys& table : tables) {
    *request.add_tables() = ShapeOf(*table.spec);
    request.add_coarsest(static_cast<uint32_t>(table.coarsest));
    floats += FloatsOf(table);
    if (!of_rows) continue;
    // Even an empty part must lie inside shared memory.
    const Buffer part = keys.Slice(table.keys.empty() ? 0 : offset, table.keys.size_bytes());
    std::ranges::copy(table.keys, part.As<uint64_t>().begin());
    message.payload.push_back(part.Share());
    offset += part.size();
  }
  copies_[last_copy_] = {aggregators_.WaitFor(aggregator, floats * sizeof(float))};
  host_.Send(aggregator, std::move(message));
  return last_copy_;
}

void Neighbour::OnCopy(Peer from, Message message) {
  aggregators_.OnHeard(from);
  const pb::CopyReply& reply = message.envelope.copy_reply();
  const auto found = copies_.find(reply.id());
  if (found == copies_.end()) return;
  found->second.wait.since = host_.Now();
  if (reply.pending()) return;
  if (reply.rest_seconds() > 0) rows_rest_until_ = host_.Now() + FromSeconds(reply.rest_seconds());
  found->second.answer = {std::move(message.payload),
                          {reply.replies().begin(), reply.replies().end()}};
}

std::optional<SharedCopy> Neighbour::TakeCopy(uint64_t id) {
  if (!copies_.at(id).answer) return std::nullopt;
  return std::move(copies_.extract(id).mapped().answer);
}

void Neighbour::OnAggregator(Peer aggregator, size_t rank) {
  aggregators_.OnFound(rank, aggregator);
  offers_.Dispatch();
}

void Neighbour::OnSummed(Peer from, const pb::Summed& summed) {
  aggregators_.OnHeard(from);
  offers_.OnSummed(from, summed);
}

void Neighbour::OnDisconnect(Peer peer) {
  aggregators_.OnGone(peer);
  StopWaitingFor(peer);
}

void Neighbour::StopWaitingFor(Peer aggregator) {
  offers_.OnAggregatorLost(aggregator);
  for (auto& [id, copy] : copies_) {
    if (!copy.answer && copy.wait.aggregator == aggregator) copy.answer = SharedCopy{};
  }
}

void Neighbour::Tick() {
  aggregators_.Tick();
  std::optional<AggregatorList::Wait> overdue = offers_.FindOverdue();
  for (const auto& [id, copy] : copies_) {
    if (!copy.answer && aggregators_.HasRunOut(copy.wait)) overdue = copy.wait;
  }
  if (overdue) {
    host_.Log("the host group's aggregator is late, so this worker does without it for a while");
    aggregators_.OnLate(*overdue);
    StopWaitingFor(overdue->aggregator);
  }
  offers_.Dispatch();
}

}  // namespace paceline
