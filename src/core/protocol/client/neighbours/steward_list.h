#pragma once

#include <array>

#include "core/protocol/client/neighbours/steward_host.h"
#include "core/protocol/host.h"

namespace paceline {

// The stewards that a worker knows. It uses the first that is well, and has another found if none
// is.
class StewardList {
 public:
  // A wait for a steward, which runs out unless the steward renews it.
  struct Wait {
    Peer steward = 0;
    Time since;
    Duration patience{};
  };

  StewardList(Host& host, StewardHost* steward_host) : host_(host), steward_host_(steward_host) {}

  // 0 if none is well.
  Peer Best() const;
  // Whether one is likely to be found in a moment.
  bool Seeking() const { return host_.Now() < seeking_until_; }
  Wait WaitFor(Peer steward, size_t bytes) const;
  // Call it on each tick, before HasRunOut.
  void Tick();
  bool HasRunOut(const Wait& wait) const;

  void OnFound(size_t rank, Peer steward);
  void OnHeard(Peer steward);
  void OnLate(const Wait& wait);
  void OnGone(Peer steward);

 private:
  struct Steward {
    Peer peer = 0;
    bool owes = false;  // A wait ran out, and it has not been heard since.
    Time shunned_until;
  };

  Host& host_;
  StewardHost* steward_host_;
  std::array<Steward, kStewardRanks> stewards_;
  Time seeking_until_;
  Time ticked_;
  Time woken_;
};

}  // namespace paceline
