#include "core/protocol/client/neighbours/neighbour.h"

#include <algorithm>

#include "core/model/joint_read.h"

namespace paceline {

Neighbour::Neighbour(Host& host, StewardHost* steward_host, const JobView& job, Stager& stager,
                     std::function<void()> beat)
    : host_(host),
      steward_host_(steward_host),
      job_(job),
      stager_(stager),
      stewards_(host, steward_host),
      offers_(host, steward_host, job, stager, stewards_, std::move(beat)) {}

bool Neighbour::IsShared(const std::vector<Payload>& slices) const {
  const BufferSource* memory = steward_host_->shared_memory();
  const auto is_shared = [&](const Bytes& part) { return !memory || memory->Holds(part.data()); };
  return !std::ranges::all_of(slices, &Payload::empty) &&
         std::ranges::all_of(
             slices, [&](const Payload& slice) { return std::ranges::all_of(slice, is_shared); });
}

void Neighbour::Add(Key key, std::vector<Payload> slices) {
  const bool is_shared = offers_.Open() && IsShared(slices);
  offers_.Add(key, std::move(slices), is_shared);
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
                                             Clock clock) {
  const Peer steward = stewards_.Best();
  const bool of_rows = tables.front().spec->dim() > 0;
  if (steward == 0 || (of_rows && host_.Now() < rows_rest_until_)) return std::nullopt;
  Message message;
  pb::CopyRequest& request = *message.envelope.mutable_copy_request();
  request.set_id(++last_copy_);
  request.set_seen_version(job_.ledger.version());
  request.set_member(member);
  request.set_clock(clock);
  const BufferScope scope(steward_host_->shared_memory());
  size_t floats = 0;
  for (const TableKeys& table : tables) {
    *request.add_tables() = ShapeOf(*table.spec);
    floats += FloatsOf(table);
    if (!of_rows) continue;
    const Buffer keys(table.keys.size_bytes());
    std::ranges::copy(table.keys, keys.As<uint64_t>().begin());
    message.payload.push_back(keys.Share());
  }
  copies_[last_copy_] = {stewards_.WaitFor(steward, floats * sizeof(float))};
  host_.Send(steward, std::move(message));
  return last_copy_;
}

void Neighbour::OnCopy(Peer from, Message message) {
  stewards_.OnHeard(from);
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

void Neighbour::OnSteward(Peer steward, size_t rank) {
  stewards_.OnFound(rank, steward);
  offers_.Dispatch();
}

void Neighbour::OnSummed(Peer from, const pb::Summed& summed) {
  stewards_.OnHeard(from);
  offers_.OnSummed(from, summed);
}

void Neighbour::OnDisconnect(Peer peer) {
  stewards_.OnGone(peer);
  StopWaitingFor(peer);
}

void Neighbour::StopWaitingFor(Peer steward) {
  offers_.OnStewardLost(steward);
  for (auto& [id, copy] : copies_) {
    if (!copy.answer && copy.wait.steward == steward) copy.answer = SharedCopy{};
  }
}

void Neighbour::Tick() {
  stewards_.Tick();
  std::optional<StewardList::Wait> overdue = offers_.FindOverdue();
  for (const auto& [id, copy] : copies_) {
    if (!copy.answer && stewards_.HasRunOut(copy.wait)) overdue = copy.wait;
  }
  if (overdue) {
    host_.Log("the host group's steward is late, so this worker does without it for a while");
    stewards_.OnLate(*overdue);
    StopWaitingFor(overdue->steward);
  }
  offers_.Dispatch();
}

}  // namespace paceline
