#include "core/protocol/replica/round_fetcher.h"

#include <algorithm>
#include <utility>

#include "core/protocol/timing/replication.h"

namespace paceline {
namespace {

constexpr size_t kTurnsAmongTheHeard = 4;

}  // namespace

std::optional<Peer> RoundFetcher::NextSource() {
  if (peers_.empty()) return std::nullopt;
  const size_t first = lender_ ? std::ranges::find(peers_, *lender_) - peers_.begin() : 0;
  // One that has restarted sends no pulse until a coordinator reaches it, and may have the only
  // copy.
  const bool asks_anyone = !watch_.HearsAny() || unanswered_ >= kTurnsAmongTheHeard * peers_.size();
  while (true) {
    const Peer peer = peers_[(first + unanswered_++) % peers_.size()];
    if (asks_anyone || watch_.Hears(peer)) return peer;
  }
}

bool RoundFetcher::FetchIsDue(bool in_a_hurry) {
  if (peers_.empty()) return false;
  const Peer awaited = asked_.value_or(peers_.front());
  if (!fetch_at_) {
    const bool may_arrive = !in_a_hurry && !lender_ && watch_.Hears(awaited);
    fetch_at_ = host_.Now() + (may_arrive ? Patience(timing::kRoundArrival) : 0s);
  }
  if (host_.Now() < *fetch_at_) return false;
  if (gap_) return true;
  // However slowly its bytes come, a second copy would only share their link.
  const Progress progress = host_.ProgressWith(awaited);
  return !progress.receiving || host_.Now() - progress.heard.value_or(Time()) >
                                    timing::StretchedBy(watch_.round_trip(), timing::kFetchSilence);
}

void RoundFetcher::Fetch(RoundId want, uint64_t era) {
  const bool gap = std::exchange(gap_, false);
  asked_ = NextSource();
  if (!asked_) return;
  Message message{.urgent = true};
  pb::Fetch& fetch = *message.envelope.mutable_fetch();
  fetch.set_have_version(ledger_.version());
  fetch.set_want_round(want);
  fetch.set_gap(gap);
  fetch.set_era(era);
  host_.Send(*asked_, std::move(message));
  fetch_at_ = host_.Now() + Patience(timing::kFetchSilence);
}

void RoundFetcher::OnProgress() {
  fetch_at_.reset();
  asked_.reset();
  gap_ = false;
  unanswered_ = 0;
  refusers_.clear();
}

// Its bytes are then no sign that the missing round is coming. It stops them once it is asked.
void RoundFetcher::OnGap(Peer from) {
  if (asked_.value_or(from) == from) gap_ = true;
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
  const Duration wait = lender_ ? timing::kRefusalWaitWithLender
                                : timing::StretchedBy(watch_.round_trip(), timing::kRefusalWait);
  return std::ranges::all_of(peers_, [&](Peer peer) { return refusers_.contains(peer); }) ||
         host_.Now() - first_refusal_ > wait;
}

}  // namespace paceline
