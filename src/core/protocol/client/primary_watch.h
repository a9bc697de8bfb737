#pragma once

#include <optional>
#include <vector>

#include "core/protocol/host.h"
#include "core/protocol/timing/staging.h"

namespace paceline {

// Tells a client which primaries owe it an answer and show no progress.
class PrimaryWatch {
 public:
  PrimaryWatch(Host& host, uint32_t shards) : host_(host), primaries_(shards) {}

  void Restart(uint32_t shards) { primaries_.assign(shards, {}); }
  void OnNewTerm(uint32_t shard, Peer peer);
  void OnAsked(uint32_t shard);
  void OnAnswer(uint32_t shard);
  // Another client on the same link finds it silent. True if it has let this one wait too.
  bool OnHearsay(uint32_t shard);
  void Tick();

  bool Owes(uint32_t shard) const { return primaries_[shard].quiet_since.has_value(); }
  bool HasAnswered(uint32_t shard) const { return primaries_[shard].has_answered; }
  bool PingIsDue(uint32_t shard) const;
  // When bytes were last seen on their way to it or from it.
  Time moved(uint32_t shard) const { return primaries_[shard].moved; }
  bool IsSilent(Peer peer) const;
  std::vector<uint32_t> Silent() const;

 private:
  struct Primary {
    Peer peer = 0;
    bool has_answered = false;     // It, or an earlier primary of its shard.
    bool presumed_silent = false;  // It has not answered, and nor does it answer a neighbour.
    bool ignores_packets = false;  // Its machine has, since it was last heard.
    std::optional<Time> quiet_since;
    Time asked;
    Time moved;
  };

  void Hear(Primary& primary, Time heard);
  // The longest that any primary has been quiet lately, and was then heard in time.
  Duration Slowness() const;
  Duration Patience(const Primary& primary) const;
  bool IsSilent(const Primary& primary) const;

  Host& host_;
  std::vector<Primary> primaries_;
  struct {
    Duration took{};
    Time at;
  } slowest_answer_;
};

}  // namespace paceline
