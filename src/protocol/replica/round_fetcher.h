#pragma once

#include <optional>
#include <set>
#include <vector>

#include "protocol/ledger/ledger.h"
#include "protocol/replica/replica_host.h"

namespace paceline {

// Asks a shard's other replicas for rounds that this one has missed.
class RoundFetcher {
 public:
  // `peers` has the primary first.
  RoundFetcher(Host& host, const Ledger& ledger, const std::vector<Peer>& peers)
      : host_(host), ledger_(ledger), peers_(peers) {}

  // Each peer in turn. None before the first directive.
  std::optional<Peer> NextSource();

  // Whether a missing round has had time to arrive by itself, or the last fetch to be answered.
  bool FetchIsDue(bool in_a_hurry);
  void Fetch(RoundId want);
  // Call when something arrives, or nothing is missing. `bytes` is the size of the newest round.
  void OnProgress(size_t bytes);
  // Whether `from` has more rounds than it sent. If so it keeps them, and is asked first.
  void OnAnswer(Peer from, bool has_more);
  void ForgetLender() { lender_.reset(); }
  // Call when a peer no longer has the rounds. True if nobody will, so that an image is needed.
  bool OnRefusal(Peer from);

 private:
  Duration TimeInFlight() const;

  Host& host_;
  const Ledger& ledger_;
  const std::vector<Peer>& peers_;
  std::optional<Peer> lender_;
  size_t unanswered_ = 0;
  size_t round_bytes_ = 0;
  std::optional<Time> fetch_at_;
  std::set<Peer> refusers_;
  Time first_refusal_;
};

}  // namespace paceline
