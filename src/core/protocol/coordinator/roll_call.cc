#include "core/protocol/coordinator/roll_call.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

namespace paceline {
namespace {

bool IsEmpty(const pb::PromiseReply& reply) {
  return reply.applied().round() == 0 && reply.logged().empty();
}

std::string MachineOf(const pb::Node& node) {
  return node.address().substr(0, node.address().rfind(':'));
}

}  // namespace

bool RollCall::RecordVouches() const {
  const auto is_ahead = [this](const auto& reply) { return reply.applied().round() > recorded_; };
  return recorded_ != 0 && std::ranges::none_of(std::views::values(replies_), is_ahead);
}

bool RollCall::HasMajorityWithData(uint32_t shard) const {
  return roster_.Majority(shard, [this](const ReplicaRoster::Slot& slot) {
    const auto reply = replies_.find(slot.peer);
    return reply != replies_.end() && !IsEmpty(reply->second);
  });
}

std::vector<const pb::Node*> RollCall::Awaited() const {
  const bool vouches = RecordVouches();
  std::vector<const pb::Node*> awaited;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) {
    if (vouches && (!config_.record_may_be_old || HasMajorityWithData(shard))) continue;
    for (const auto& slot : std::span(roster_.slots(shard)).first(roster_.voters())) {
      const bool excused = std::ranges::count(consent_.without(), slot.node.name()) > 0;
      if (!excused && !replies_.contains(slot.peer)) awaited.push_back(&slot.node);
    }
  }
  return awaited;
}

bool RollCall::AllAreEmpty() const {
  return recorded_ == 0 && std::ranges::all_of(std::views::values(replies_), IsEmpty);
}

pb::PromiseReply::Founding RollCall::Founding() const {
  // Those that are left out may hold the whole job.
  auto founding =
      consent_.without().empty() ? pb::PromiseReply::UNFOUNDED : pb::PromiseReply::UNKNOWN;
  for (const auto& [peer, reply] : replies_) founding = std::max(founding, reply.founding());
  return founding;
}

bool RollCall::JobIsLost() const {
  return AllAreEmpty() && Founding() == pb::PromiseReply::FOUNDED && Awaited().empty();
}

std::string RollCall::Objection() const {
  if (const auto awaited = Awaited(); !awaited.empty()) {
    std::set<std::string> machines;
    for (const pb::Node* node : awaited) machines.insert(MachineOf(*node));
    const bool may_be_new = AllAreEmpty() && Founding() != pb::PromiseReply::FOUNDED;
    return fmt::format(
        "every replica to answer, since {}. Start {}{} on {:.200}, or see `paceline {} --help`",
        may_be_new ? "none that has answered holds the job" : "etcd's commit record may be behind",
        awaited.front()->name(), awaited.size() > 1 ? " and the others" : "",
        fmt::to_string(fmt::join(machines, ", ")), may_be_new ? "found" : "go-on");
  }
  if (JobIsLost()) {
    return "a disk that holds the job: it has run before, and every replica is empty. If none is "
           "left, restore a checkpoint into a new job";
  }
  if (AllAreEmpty() && Founding() == pb::PromiseReply::UNKNOWN && !consent_.found()) {
    return "`paceline found`, if the job is new: every replica is empty. If it has run before, "
           "restore a checkpoint into a new job";
  }
  return "";
}

}  // namespace paceline
