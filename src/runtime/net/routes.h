#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "runtime/net/address.h"
#include "runtime/net/connection.h"
#include "runtime/net/network.h"

namespace paceline {

// Knows which connection leads to each peer, and when to ask for a new one. Thread-safe.
class Routes {
 public:
  // Must not block. Its outcome is reported through Attach or DialFailed.
  using Dial = std::function<void(Peer node, const Address& address, Duration delay)>;

  Routes(size_t max_backlog_bytes, Dial dial)
      : max_backlog_bytes_(max_backlog_bytes), dial_(std::move(dial)) {}

  void Introduce(const pb::Node& node);
  void Send(Peer to, Payload frame, bool urgent = false);
  // Keeps the frame for the next Send to that peer, or for Flush. True if a Flush is now due.
  bool Defer(Peer to, Payload frame, bool urgent);
  void Flush();
  void Disconnect(Peer peer);

  // Its address is known.
  void DialBegun(Peer node);
  // Its machine has taken the dial, so a wait is no sign of a cut link, unless the last one failed.
  void DialReached(Peer node);
  // Its process has answered. If `is_patient`, a wait for the rest is no such sign either.
  void DialGreeted(Peer node, bool is_patient);
  void Attach(const std::shared_ptr<Connection>& connection, bool dialled);
  // Each returns whether the peer has lost the way that its messages were taking.
  bool Detach(const Connection& connection, const std::string& reason);
  bool DialFailed(Peer node, const Failure& failure);
  void Clear();

  size_t Backlog(Peer to) const;
  Progress ProgressWith(Peer peer) const;
  Time DueSince(Peer node) const;
  std::optional<Failure> LastFailure(Peer node) const;
  std::string Describe(Peer peer) const;

 private:
  struct Node {
    std::string name;
    Address address;
    bool dialling = false;
    Duration backoff{};
    Time next_dial;
    Payload waiting;  // For the dial.
    size_t waiting_bytes = 0;
    std::optional<Time> wanted_since;  // The first message since it last had a connection.
    bool shaking_hands = false;
    std::optional<Time> due_since = Time();  // None amid a lookup.
    std::optional<Failure> failure;
  };

  struct Deferred {
    Payload frames;
    bool urgent = true;  // All of them.
  };

  static std::string Describe(const Node& node);
  static void NoteFailure(Node& node, const Failure& failure);
  void Hold(Peer to, Payload frame);

  const size_t max_backlog_bytes_;
  const Dial dial_;

  mutable std::mutex mutex_;
  absl::flat_hash_map<Peer, Node> nodes_;
  absl::flat_hash_map<Peer, Deferred> deferred_;
  bool flush_due_ = false;
  // The last is the newest, which is used: an older one may lead to a process that is gone.
  absl::flat_hash_map<Peer, std::vector<std::shared_ptr<Connection>>> connections_;
};

}  // namespace paceline
