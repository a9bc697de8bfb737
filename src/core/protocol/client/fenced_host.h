#pragma once

#include "core/protocol/client/seen_history.h"
#include "core/protocol/host.h"
#include "core/protocol/ledger/fence.h"

namespace paceline {

// Names the client's history on all that it sends. See ledger/fence.h.
class FencedHost final : public Host {
 public:
  FencedHost(Host& host, const SeenHistory& seen) : host_(host), seen_(seen) {}

  void Send(Peer to, Message message) override { host_.Send(to, Marked(std::move(message))); }
  void SendSoon(Peer to, Message message) override {
    host_.SendSoon(to, Marked(std::move(message)));
  }

  Time Now() const override { return host_.Now(); }
  void Introduce(const pb::Node& node) override { host_.Introduce(node); }
  void Disconnect(Peer peer) override { host_.Disconnect(peer); }
  size_t Backlog(Peer to) const override { return host_.Backlog(to); }
  Progress ProgressWith(Peer peer) const override { return host_.ProgressWith(peer); }
  void Log(std::string_view text) override { host_.Log(text); }

 private:
  Message Marked(Message message) const {
    if (seen_.terms().empty()) return message;
    *message.envelope.mutable_seen() = SeenAt(seen_.version(), seen_.terms());
    return message;
  }

  Host& host_;
  const SeenHistory& seen_;
};

}  // namespace paceline
