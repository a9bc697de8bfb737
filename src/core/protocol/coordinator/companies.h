#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "core/protocol/coordinator/client_roster.h"

namespace paceline {

// Who works together: the workers that share each pass, and those that meet at each barrier.
// Their beats say so, and a new coordinator learns it all again from them.
class Companies {
 public:
  Companies(Host& host, const Ledger& ledger, ClientRoster& clients)
      : host_(host), ledger_(ledger), clients_(clients) {}

  // Every member must be in the roster.
  void Review();
  void FillView(const Client& client, pb::View::Fleet& fleet) const;
  // Such as "w3 to reach barrier 'epochs' 2"; empty if nobody waits at one.
  const std::string& waiting_for() const { return waiting_for_; }

 private:
  template <typename Value>
  using ByName = absl::flat_hash_map<std::string, Value>;

  // Of a worker that is still heard.
  struct Death {
    Time at;
    Client::Task task;
    bool went_on = false;  // Its own code has since left that task, so it does not hang there.
  };

  void NoteDeaths();
  bool MayMissSomebody() const;
  bool MayStillCome(const Client& client) const;
  uint32_t SharersOf(const std::string& pass) const;

  Host& host_;
  const Ledger& ledger_;
  ClientRoster& clients_;
  absl::flat_hash_map<Peer, Death> deaths_;
  ByName<uint64_t> reached_by_all_;
  std::string waiting_for_;
  Time began_at_ = host_.Now();
  // Counted for each version, so that the view of a lockstep round has all who took part in it.
  mutable ByName<uint32_t> sharers_;
  mutable Version counted_at_ = 0;
};

}  // namespace paceline
