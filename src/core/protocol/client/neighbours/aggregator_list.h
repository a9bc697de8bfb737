#pragma once

#include <array>

#include "core/protocol/client/neighbours/aggregator_host.h"
#include "core/protocol/host.h"

namespace paceline {

// The aggregators that a worker knows. It uses the first that is well, and has another found if
// none is.
class AggregatorList {
 public:
  // A wait for an aggregator, which runs out unless the aggregator renews it.
  struct Wait {
    Peer aggregator = 0;
    Time since;
    Duration patience{};
  };

  AggregatorList(Host& host, AggregatorHost* aggregator_host)
      : host_(host), aggregator_host_(aggregator_host) {}

  // 0 if none is well.
  Peer Best() const;
  // That one, if it has ever answered this worker.
  Peer InUse() const;
  // Whether one is likely to be found in a moment.
  bool Seeking() const { return host_.Now() < seeking_until_; }
  Wait WaitFor(Peer aggregator, size_t bytes) const;
  // Call it on each tick, before HasRunOut.
  void Tick();
  bool HasRunOut(const Wait& wait) const;

  void OnFound(size_t rank, Peer aggregator);
  void OnHeard(Peer aggregator);
  void OnLate(const Wait& wait);
  void OnGone(Peer aggregator);

 private:
  struct Aggregator {
    Peer peer = 0;
    bool owes = false;  // A wait ran out, and it has not been heard since.
    Time shunned_until;
    bool has_answered = false;
  };

  Host& host_;
  AggregatorHost* aggregator_host_;
  std::array<Aggregator, kAggregatorRanks> aggregators_;
  Time seeking_until_;
  Time ticked_;
  Time woken_;
};

}  // namespace paceline
