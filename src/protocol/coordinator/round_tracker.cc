#include "protocol/coordinator/round_tracker.h"

#include <algorithm>

#include "protocol/wire/seal.h"

namespace paceline {
namespace {

constexpr Duration kResend = 120ms;
constexpr Duration kSlowSum = 2s;
constexpr Duration kSlowStream = 450ms;
constexpr Duration kSlowestByte = 50ns;
constexpr int kPatienceInOverload = 4;

}  // namespace

RoundTracker::RoundTracker(Host& host, const ReplicaRoster& roster, const Primaries& primaries)
    : host_(host), roster_(roster), primaries_(primaries), shards_(roster.shards()) {}

void RoundTracker::Open(const pb::Manifest& manifest) {
  round_ = {manifest.round(), MakeSeal(manifest), host_.Now(), shards_.size()};
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    shards_[index] = {.sealed_at = round_->since};
    SendSeal(index);
  }
}

RoundId RoundTracker::SummedRound(uint32_t shard) const {
  return round_ && shards_[shard].summed_at ? round_->id : 0;
}

bool RoundTracker::OnPrimaryBeat(uint32_t index, const pb::ReplicaBeat& beat) {
  Shard& shard = shards_[index];
  if (!round_ || shard.prepared) return true;
  if (beat.received_round() == round_->id && !shard.summed_at) shard.summed_at = host_.Now();
  return beat.missing_round() != round_->id;
}

void RoundTracker::CountVotes(uint32_t shard, bool moving) {
  if (!round_ || shards_[shard].prepared) return;
  for (const ReplicaRoster::Seat& voter : roster_.seats(shard)) {
    const auto agrees = [&](const ReplicaRoster::Seat& seat) {
      return seat.beat.prepared_round() == round_->id &&
             seat.beat.prepared_digest() == voter.beat.prepared_digest();
    };
    if (!roster_.Majority(shard, agrees)) continue;
    if (moving && !roster_.MajorityOnceMoved(shard, agrees)) return;
    shards_[shard].with_newcomer = moving;
    shards_[shard].prepared = true;
    if (--round_->shards_left == 0) usual_round_ = std::max(Age(), usual_round_ * 7 / 8);
    return;
  }
}

void RoundTracker::VoidVotes(uint32_t shard) {
  if (round_ && std::exchange(shards_[shard].prepared, false)) ++round_->shards_left;
}

bool RoundTracker::Review(uint32_t index) {
  Shard& shard = shards_[index];
  if (!round_ || shard.prepared || !primaries_.of(index)) return false;
  // A later primary would sum in another order, and one round must never have two deltas.
  if (!roster_.HasMajority(index) || primaries_.term(index) > round_->id) {
    Close();
    return false;
  }
  if (host_.Now() - shard.sealed_at <= kResend) return false;
  shard.sealed_at = host_.Now();
  if (PrimaryOf(index).beat.sealing_round() < round_->id) SendSeal(index);
  return shard.summed_at.has_value();
}

std::vector<RoundTracker::Straggler> RoundTracker::Stragglers() const {
  std::vector<Straggler> stragglers;
  if (!round_ || Age() <= kSlowStream) return stragglers;
  // If most shards are slow, so is whatever they share, and new primaries would only add to it.
  const bool overload = round_->shards_left > std::max<size_t>(2, shards_.size() / 2);
  for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const int patience = (overload ? kPatienceInOverload : 1) * primaries_.Patience(shard);
    if (const auto why = WhyStraggling(shard, patience)) stragglers.push_back({shard, *why});
  }
  return stragglers;
}

std::optional<std::string_view> RoundTracker::WhyStraggling(uint32_t index, int patience) const {
  const Shard& shard = shards_[index];
  if (shard.prepared || !primaries_.of(index)) return std::nullopt;
  if (!shard.summed_at) {
    if (Age() <= (kSlowSum + 4 * usual_round_) * patience) return std::nullopt;
    return "is slow";
  }
  const auto received = [round = round_.value().id](const ReplicaRoster::Seat& seat) {
    return seat.beat.received_round() == round;
  };
  const auto bytes = static_cast<int64_t>(PrimaryOf(index).beat.received_bytes());
  const Duration limit = std::max(kSlowStream, 2 * usual_round_) + kSlowestByte * bytes;
  if (roster_.Majority(index, received) || host_.Now() - *shard.summed_at <= limit * patience) {
    return std::nullopt;
  }
  return "cannot reach its backups";
}

const ReplicaRoster::Seat& RoundTracker::PrimaryOf(uint32_t shard) const {
  return roster_.seat({shard, primaries_.of(shard).value()});
}

void RoundTracker::SendSeal(uint32_t shard) {
  const ReplicaRoster::Seat& primary = PrimaryOf(shard);
  Message message = round_.value().seal;
  message.envelope.mutable_seal()->set_boot(primary.beat.boot());
  host_.Send(primary.peer, std::move(message));
}

}  // namespace paceline
