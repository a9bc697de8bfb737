#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/protocol/ledger/ledger.h"
#include "core/protocol/replica/peer_watch.h"

namespace paceline {

// Asks a shard's other replicas for rounds that this one has missed.
class RoundFetcher {
 public:
  // `peers` has the primary first.
  RoundFetcher(Host& host, const Ledger& ledger, const std::vector<Peer>& peers,
               const PeerWatch& watch)
      : host_(host), ledger_(ledger), peers_(peers), watch_(watch) {}

  // Each peer in turn, of those that can be heard if any can. None before the first directive.
  std::optional<Peer> NextSource();

  // False while a missing round, or the answer to the last fetch, may be on its way.
  bool FetchIsDue(bool in_a_hurry);
  void Fetch(RoundId want, uint64_t era);
  // Call when a round is gained, or nothing is missing.
  void OnProgress();
  // `from` has sent a round that follows a missing one.
  void OnGap(Peer from);
  // Whether `from` has more rounds than it sent. If so it keeps them, and is asked first.
  void OnAnswer(Peer from, bool has_more);
  void ForgetLender() { lender_.reset(); }
  // Call when a peer no longer has the rounds. True if nobody will, so that an image is needed.
  bool OnRefusal(Peer from);

 private:
  Duration Patience(Duration when_idle) const { return when_idle + watch_.round_trip(); }

  Host& host_;
  const Ledger& ledger_;
  const std::vector<Peer>& peers_;
  const PeerWatch& watch_;
  std::optional<Peer> lender_;
  std::optional<Peer> asked_;
  bool gap_ = false;
  size_t unanswered_ = 0;
  std::optional<Time> fetch_at_;
  std::set<Peer> refusers_;
  Time first_refusal_;
};

}  // namespace paceline
