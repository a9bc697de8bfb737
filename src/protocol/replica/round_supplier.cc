#include "protocol/replica/round_supplier.h"

#include <algorithm>

namespace paceline {
namespace {

constexpr size_t kFetchBytes = size_t{16} << 20;
// Freeing gigabytes in one go would hold up the heartbeat.
constexpr size_t kMostFreedAtOnce = size_t{64} << 20;
constexpr Duration kStragglerSilence = 30s;

}  // namespace

void RoundSupplier::Broadcast(const RoundPtr& round) {
  Message prepare;
  pb::Rounds& rounds = *prepare.envelope.mutable_rounds();
  rounds.set_shard(config_.shard.index);
  rounds.set_committed_round(tree_.root());
  EncodeRounds({&round, 1}, *rounds.mutable_rounds(), prepare.payload);
  for (const Peer peer : peers_) {
    if (stragglers_.contains(peer) || host_.Backlog(peer) >= config_.max_backlog_bytes) continue;
    host_.Send(peer, prepare);
  }
}

void RoundSupplier::OnFetch(Peer from, const pb::Fetch& fetch) {
  if (fetch.later()) return OnStraggler(from, fetch.have_version());
  if (AnswerMayBeQueued(from, fetch.have_version())) return;
  Message message;
  pb::Rounds& reply = *message.envelope.mutable_rounds();
  reply.set_shard(config_.shard.index);
  reply.set_fetched(true);
  if (!tree_.HasAllAfter(fetch.have_version())) {
    OnStraggler(from, fetch.have_version());
    reply.set_too_old(true);
    return host_.Send(from, std::move(message));
  }
  std::vector<RoundPtr> rounds = tree_.RecentAfter(fetch.have_version(), kFetchBytes);
  last_answered_[from] = fetch.have_version();
  reply.set_committed_round(rounds.empty() ? tree_.root() : rounds.back()->id());
  reply.set_has_more(reply.committed_round() != tree_.root());
  if (reply.has_more()) {
    OnStraggler(from, fetch.have_version());
  } else {
    stragglers_.erase(from);
    // Lacking the round itself, it may still have a parent that the asker needs.
    for (const auto& [id, round] : tree_.above()) {
      const bool wanted = id <= fetch.want_round() && round->version() > fetch.have_version();
      if (wanted) rounds.push_back(round);
    }
  }
  EncodeRounds(rounds, *reply.mutable_rounds(), message.payload);
  host_.Send(from, std::move(message));
}

// A straggler is sent only what it asks for. Anyone else's queue may hold the newest rounds.
bool RoundSupplier::AnswerMayBeQueued(Peer to, Version have) const {
  if (host_.Backlog(to) == 0) return false;
  const auto last = last_answered_.find(to);
  return (last != last_answered_.end() && last->second == have) ||
         (!stragglers_.contains(to) && tree_.HasAllAfter(have));
}

void RoundSupplier::OnStraggler(Peer peer, Version version) {
  stragglers_[peer] = {version, host_.Now()};
}

void RoundSupplier::Trim(size_t table_bytes) {
  const Time expired = host_.Now() - kStragglerSilence;
  std::erase_if(stragglers_, [&](const auto& entry) { return entry.second.heard < expired; });
  Version needed_after = UINT64_MAX;
  for (const auto& [peer, straggler] : stragglers_) {
    if (tree_.HasAllAfter(straggler.version))
      needed_after = std::min(needed_after, straggler.version);
  }
  const size_t usual = std::clamp(table_bytes, config_.min_recent_bytes, config_.max_recent_bytes);
  const size_t held = tree_.recent_bytes();
  tree_.TrimRecent(std::max(usual, held - std::min(held, kMostFreedAtOnce)), needed_after);
  // A peer that takes bytes faster than the job writes them falls behind by less than the tables'
  // size while it downloads them, and as much again while it saves them.
  tree_.TrimRecent(std::max(config_.max_recent_bytes, 2 * table_bytes));
}

}  // namespace paceline
