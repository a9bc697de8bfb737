#include "core/protocol/coordinator/resharder.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "core/protocol/ledger/resharding.h"
#include "core/protocol/timing/resharding.h"
#include "core/protocol/wire/capacity.h"

namespace paceline {
namespace {

constexpr int kMostSetbacks = 8;
// After so many, the job is held for a whole copy, since training is what fills the memory.
constexpr int kLossesBeforeHold = 2;

}  // namespace

void Resharder::Meet() {
  const pb::Layout& layout = tip_.state().resharding().layout();
  for (int shard = 0; shard < layout.shards_size(); ++shard) {
    for (const pb::Node& node : layout.shards(shard).replicas()) {
      host_.Introduce(node);
      servers_[PeerOfNode(node.name())] = {
          .name = node.name(),
          .shard = {static_cast<uint32_t>(shard), static_cast<uint32_t>(layout.shards_size())},
          .heard = host_.Now()};
    }
  }
  copied_at_ = host_.Now();
}

void Resharder::OnFilled(Peer from, const pb::Filled& filled) {
  const auto found = servers_.find(from);
  if (found == servers_.end()) return;
  Server& server = found->second;
  if (filled.shard() != server.shard.index || filled.shards() != server.shard.count ||
      filled.node().layout() != tip_.state().resharding().layout().number()) {
    return next_.set_reshard_failure(server.name + " has another job file than the command had");
  }
  // What has arrived must still be written, which may take longer than it did to fetch.
  if (holds() && losses_ >= kLossesBeforeHold && filled.bytes() > server.filled.bytes()) {
    held_until_ = host_.Now() + std::max(timing::kLeastHold, 2 * (host_.Now() - copied_at_));
  }
  server.filled = filled;
  server.heard = host_.Now();
  server.has_answered = true;
}

void Resharder::Review() {
  if (!tip_.state().has_resharding() || IsFenced(tip_.state())) return;
  if (servers_.empty()) Meet();
  if (host_.Now() - sent_at_ >= timing::kFillGap) SendFills();
  if (holds() && (host_.Now() > *held_until_ || FindSilent(timing::kSilenceInHold))) {
    held_until_.reset();
    next_.Clear();
    OnSetback("a new server was too slow for the job to wait for it");
  }
  if (!WantsRound()) Plan();
}

void Resharder::SendFills() {
  sent_at_ = host_.Now();
  Message brief;
  *brief.envelope.mutable_fill()->mutable_copy() = copy();
  brief.envelope.mutable_fill()->set_paced(!holds());
  Message full = brief;
  for (uint32_t index = 0; index < roster_.shards(); ++index) {
    pb::Placement::Shard& shard = *full.envelope.mutable_fill()->mutable_sources()->add_shards();
    for (const ReplicaRoster::Slot& slot : roster_.slots(index)) {
      if (roster_.Serving(slot)) shard.set_serving(shard.serving() | 1U << shard.replicas_size());
      *shard.add_replicas() = slot.node;
    }
  }
  for (const auto& [peer, server] : servers_)
    host_.Send(peer, server.filled.asked() == copy().round() ? brief : full);
}

void Resharder::Plan() {
  if (const Server* server = FindFailed(pb::Filled::IN_USE))
    return next_.set_reshard_failure(server->name + " has served a job before: empty its folder");
  if (const Server* server = FindFailed(pb::Filled::NO_ROOM)) {
    return next_.set_reshard_failure(fmt::format(
        "the tables have outgrown {}: use more shards, or give the servers more memory or disk",
        server->name));
  }
  if (const Server* server = FindSilent(timing::kSilenceInReshard))
    return next_.set_reshard_failure(server->name + " does not answer the coordinator");
  if (setbacks_ >= kMostSetbacks)
    return next_.set_reshard_failure(
        fmt::format("{} copies failed, the last as {}", setbacks_, setback_));
  if (tip_.restoring() || tip_.state().has_held()) return;
  if (!std::ranges::all_of(std::views::values(servers_), &Server::has_answered)) return;
  if (copy().round() == 0) return HasRoom() ? PlanCopy(/*whole=*/true, /*is_last=*/false) : void();

  if (FindFailed(pb::Filled::TOO_MANY_CHANGES)) {
    OnSetback("the changes did not fit the new servers' memory");
    ++losses_;
    return PlanCopy(/*whole=*/true, /*is_last=*/true);
  }
  if (const Server* server = FindFailed(pb::Filled::LOST)) {
    OnSetback(server->name + " or its sources had restarted, or lacked the memory for it");
    return PlanCopy(/*whole=*/true, /*is_last=*/++losses_ >= kLossesBeforeHold);
  }
  if (!AllHaveCopy() || FindSilent(timing::kSilenceInHold) || !HasRoom()) return;
  if (holds()) return next_.set_fence(true);
  // More copies help only while each is much shorter than the one before.
  const Duration took = host_.Now() - copied_at_;
  const bool is_last = took < timing::kQuickCopy || (last_copy_ && 4 * took > 3 * *last_copy_);
  last_copy_ = took;
  longest_copy_ = std::max(longest_copy_, took);
  PlanCopy(/*whole=*/false, is_last);
}

// If not, it plans to give up. The tables may grow while they are copied.
bool Resharder::HasRoom() {
  uint64_t capacity = UINT64_MAX;
  for (const auto& [peer, server] : servers_)
    capacity = std::min(capacity, LimitOf(server.filled.capacity()));
  uint64_t bytes = 0;
  for (uint32_t shard = 0; shard < roster_.shards(); ++shard) bytes += roster_.TableBytes(shard);
  const std::string error = ReshardError(tip_.state(), bytes, capacity);
  if (!error.empty()) next_.set_reshard_failure(error);
  return error.empty();
}

void Resharder::PlanCopy(bool whole, bool is_last) {
  held_until_.reset();
  next_.mutable_copy()->set_since(whole ? 0 : copy().round());
  next_is_last_ = is_last;
  if (whole) last_copy_.reset();
}

void Resharder::OnSetback(std::string cause) {
  host_.Log("the reshard copies again, as " + cause);
  ++setbacks_;
  setback_ = std::move(cause);
}

// Commands could change what the plan rests on. They wait for the next round.
void Resharder::Complete(pb::Manifest& manifest) const {
  if (!WantsRound()) return;
  if (next_.fence()) manifest.Clear();
  manifest.clear_commands();
  manifest.MergeFrom(next_);
}

void Resharder::OnCommit(const pb::Manifest& manifest) {
  held_until_.reset();
  // A copy that was planned while this round was on its way may have to wait for what it began.
  if (manifest.reshard_case() != pb::Manifest::RESHARD_NOT_SET || tip_.restoring() ||
      tip_.state().has_held()) {
    next_.Clear();
  }
  if (!tip_.state().has_resharding() ||
      std::ranges::any_of(manifest.commands(), &pb::Command::has_abandon_reshard)) {
    servers_.clear();
    next_.Clear();
    last_copy_.reset();
    setbacks_ = losses_ = 0;
  }
  if (!manifest.has_copy()) return;
  copied_at_ = host_.Now();
  if (next_is_last_)
    held_until_ = copied_at_ + std::max(timing::kLeastHold, 2 * last_copy_.value_or(longest_copy_));
  SendFills();
}

const Resharder::Server* Resharder::FindSilent(Duration silence) const {
  for (const auto& [peer, server] : servers_) {
    if (host_.Now() - server.heard > silence) return &server;
  }
  return nullptr;
}

const Resharder::Server* Resharder::FindFailed(pb::Filled::Failure failure) const {
  for (const auto& [peer, server] : servers_) {
    if (server.filled.failure() == failure && server.filled.asked() == copy().round())
      return &server;
  }
  return nullptr;
}

bool Resharder::AllHaveCopy() const {
  return std::ranges::all_of(std::views::values(servers_), [&](const Server& server) {
    return server.filled.round() == copy().round();
  });
}

std::string Resharder::Progress() const {
  const pb::Resharding& resharding = tip_.state().resharding();
  if (!tip_.state().has_resharding()) return "";
  if (resharding.fenced() || next_.fence()) return "handing over";
  if (const Server* server = FindSilent(timing::kSilenceInHold))
    return fmt::format("waiting for {} to answer", server->name);
  if (tip_.restoring()) return "waiting for a restore to finish";
  if (tip_.state().has_held()) return "waiting for an assignment to finish";
  if (copy().round() == 0) return "meeting the new servers";
  uint64_t bytes = 0;
  for (const auto& [peer, server] : servers_)
    bytes += server.filled.asked() == copy().round() ? server.filled.bytes() : 0;
  return fmt::format("copy {}, of {}{}: {} MB so far", resharding.copies(),
                     copy().since() == 0 ? "all rows" : "the changes",
                     copy().since() == 0 && holds() ? ", while the training waits" : "",
                     bytes / resharding.layout().shards(0).replicas_size() >> 20);
}

}  // namespace paceline
