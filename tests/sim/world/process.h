#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <string>
#include <vector>

#include "core/protocol/host.h"
#include "sim/world/network.h"

namespace paceline::sim {

// A program. It can be started, paused and killed many times.
class Process {
 public:
  Process(World& world, Network& network, std::string name, Sender sender, Duration tick);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  virtual ~Process() = default;

  const std::string& name() const { return name_; }
  Sender sender() const { return sender_; }
  Peer peer() const { return sender_.peer; }
  bool running() const { return running_; }
  bool paused() const { return paused_; }
  bool refuses_connections() const { return refuses_connections_; }
  bool Knows(Peer peer) const { return known_.contains(peer); }

  // Each does nothing if the process is already in that state.
  void Start();
  void Kill();      // Peers see their connections break.
  void CutPower();  // Peers see only silence.
  void Pause();
  void Resume();
  // Its clock then moves within an event too, as a real one does.
  void set_time_between_looks(Duration time) { time_between_looks_ = time; }

  // Runs `event` in this life of the process, and not while it is paused.
  void After(Duration delay, std::function<void()> event);
  void Receive(Sender from, Message message);
  // Bytes have come over a link of finite bandwidth, and may have left a message `in_part`.
  void OnSegment(Peer from, size_t bytes, bool in_part);
  void LoseConnection(Peer peer);

 protected:
  virtual void Boot() = 0;
  virtual void Halt() = 0;
  virtual void OnMessage(Sender from, Message message) = 0;
  virtual void OnDisconnect(Peer peer) = 0;
  virtual void OnTick() = 0;

  void Meet(Peer peer) { known_.insert(peer); }
  World& world() const { return world_; }
  Random& random() const { return world_.random(); }

 private:
  template <typename Interface>
  friend class Hosted;

  Progress ProgressOf(Peer peer) const;
  void Stop(bool refuses_connections);
  void ScheduleTick();

  World& world_;
  Network& network_;
  const std::string name_;
  const Sender sender_;
  const Duration tick_;

  bool running_ = false;
  bool paused_ = false;
  Duration paused_at_{};
  Duration time_paused_{};
  bool refuses_connections_ = true;
  uint64_t life_ = 0;
  Time epoch_;  // No two machines' clocks agree.
  Duration time_between_looks_{};
  mutable Duration last_look_{};
  absl::flat_hash_set<Peer> known_;
  struct Incoming {
    std::optional<Time> heard;
    uint64_t bytes = 0;
    uint64_t early_bytes = 0;  // Counted before their message was whole.
    bool in_part = false;
  };
  absl::flat_hash_map<Peer, Incoming> incoming_;
  std::vector<std::function<void()>> deferred_;
};

// A process that is the host of a state machine.
template <typename Interface>
class Hosted : public Process, public Interface {
 public:
  using Process::Process;

  Time Now() const override {
    last_look_ = std::max(last_look_ + time_between_looks_, world_.now());
    return epoch_ + last_look_;
  }
  void Introduce(const pb::Node& node) override { known_.insert(PeerOfNode(node.name())); }
  void Send(Peer to, Message message) override {
    Require(Knows(to), "{} sent to a peer whose address it never learned", name());
    network_.Send(*this, to, std::move(message));
  }
  void Disconnect(Peer peer) override { network_.Break(*this, peer); }
  size_t Backlog(Peer to) const override { return network_.Backlog(*this, to); }
  Progress ProgressWith(Peer peer) const override { return ProgressOf(peer); }
  Duration TimeStalled() const override { return time_paused_; }
  void Log(std::string_view text) override { world_.Trace(name(), "says: {}", text); }
};

}  // namespace paceline::sim
