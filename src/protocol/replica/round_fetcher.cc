#include "protocol/replica/round_fetcher.h"

#include <algorithm>

namespace paceline {
namespace {

constexpr Duration kArrivalPatience = 25ms;
constexpr Duration kFetchPatience = 150ms;
constexpr Duration kSlowestByte = 20ns;
// For a silent peer, once another has refused. A lender is known to have the rounds.
constexpr Duration kPeerPatience = 500ms;
constexpr Duration kLenderPatience = 5s;

}  // namespace

std::optional<Peer> RoundFetcher::NextSource() {
  if (peers_.empty()) return std::nullopt;
  const size_t first = lender_ ? std::ranges::find(peers_, *lender_) - peers_.begin() : 0;
  return peers_[(first + unanswered_++) % peers_.size()];
}

Duration RoundFetcher::TimeInFlight() const {
  return kSlowestByte * static_cast<int64_t>(round_bytes_);
}

bool RoundFetcher::FetchIsDue(bool in_a_hurry) {
  const bool may_arrive = !in_a_hurry && !lender_;
  if (!fetch_at_) fetch_at_ = host_.Now() + (may_arrive ? kArrivalPatience + TimeInFlight() : 0s);
  return host_.Now() >= *fetch_at_;
}

void RoundFetcher::Fetch(RoundId want) {
  const std::optional<Peer> source = NextSource();
  if (!source) return;
  Message message;
  message.envelope.mutable_fetch()->set_have_version(ledger_.version());
  message.envelope.mutable_fetch()->set_want_round(want);
  host_.Send(*source, std::move(message));
  fetch_at_ = host_.Now() + kFetchPatience + TimeInFlight();
}

void RoundFetcher::OnProgress(size_t bytes) {
  fetch_at_.reset();
  unanswered_ = 0;
  round_bytes_ = bytes;
  refusers_.clear();
}

void RoundFetcher::OnAnswer(Peer from, bool has_more) {
  if (has_more) {
    lender_ = from;
  } else if (lender_ == from) {
    lender_.reset();
  }
}

bool RoundFetcher::OnRefusal(Peer from) {
  OnAnswer(from, /*has_more=*/false);
  if (refusers_.empty()) first_refusal_ = host_.Now();
  if (refusers_.insert(from).second) fetch_at_ = host_.Now();
  return std::ranges::all_of(peers_, [&](Peer peer) { return refusers_.contains(peer); }) ||
         host_.Now() - first_refusal_ > (lender_ ? kLenderPatience : kPeerPatience);
}

}  // namespace paceline
