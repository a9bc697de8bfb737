#pragma once

#include "core/protocol/host.h"

namespace paceline::sim {

// For one part of the protocol by itself. Its messages go nowhere.
struct IdleHost : Host {
  Time Now() const override { return now; }
  void Introduce(const pb::Node&) override {}
  void Send(Peer, Message) override {}
  size_t Backlog(Peer) const override { return 0; }
  Progress ProgressWith(Peer) const override { return progress; }
  void Log(std::string_view) override {}

  Time now;
  Progress progress;  // With every peer.
};

}  // namespace paceline::sim
