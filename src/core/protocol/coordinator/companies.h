#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "core/protocol/coordinator/client_roster.h"

namespace paceline {

// Which workers are connected, and which share each pass. Their beats say so, and a new coordinator
// learns it all again from them.
class Companies {
 public:
  Companies(const Ledger& ledger, ClientRoster& clients) : ledger_(ledger), clients_(clients) {}

  void FillView(const Client& client, pb::View::Fleet& fleet) const;
  // Whether a worker that is sought has been heard since `asked_at`. None while one may yet be.
  std::optional<bool> Seek(const pb::Command::Barrier& barrier, Time asked_at) const;

 private:
  template <typename Value>
  using ByName = absl::flat_hash_map<std::string, Value>;

  std::optional<bool> IsConnected(Peer session, Time asked_at) const;
  bool IsIdleTimeoutOver(Duration since) const;
  bool MayStillSpeak(const Client& client) const;
  uint32_t SharersOf(const std::string& pass) const;

  const Ledger& ledger_;
  ClientRoster& clients_;
  Duration began_at_ = clients_.hearing().now().listened;
  // Counted for each version, so that the view of a lockstep round has all who took part in it.
  mutable ByName<uint32_t> sharers_;
  mutable Version counted_at_ = 0;
};

}  // namespace paceline
