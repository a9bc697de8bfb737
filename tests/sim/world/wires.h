#pragma once

#include <deque>
#include <functional>
#include <map>
#include <utility>

#include "core/protocol/wire/message.h"
#include "sim/world/world.h"

namespace paceline::sim {

class Process;

// A machine's link, which carries this much each way. Simulated models are tiny, so only their data
// takes time. Other messages still wait in the link's queue, and are dropped from it.
struct Bandwidth {
  uint64_t bytes_per_second = 0;  // 0 for no limit.
  Duration queue = 50ms;          // Each busy connection keeps 2 ms in it. The rest is dropped.
  // Of the small packets that find the link busy. Each costs its connection a retransmission
  // timeout of 200 ms, doubled for each further loss.
  uint64_t loss_percent = 0;
};

// Connections that share their machines' links evenly, as TCP's do.
class Wires {
 public:
  struct Hooks {
    std::function<bool(const Process& from, const Process& to)> is_cut;
    std::function<void(Process& from, Process& to, Message)> on_carried;
  };
  struct Queue {
    size_t bytes = 0;
    Duration stalled{};
    Duration delay{};
  };

  Wires(World& world, Hooks hooks) : world_(world), hooks_(std::move(hooks)) {}

  void Limit(const Bandwidth& bandwidth) { usual_ = bandwidth; }
  void Limit(const Process& process, const Bandwidth& bandwidth);
  void ResetLimit(const Process& process) { own_.erase(MachineOf(process)); }
  void ShareMachine(const Process& process, const Process& with);
  Peer MachineOf(const Process& process) const;

  void Send(Process& from, Process& to, Message message);
  // Ends the connections of a process that has stopped.
  void Drop(const Process& process);
  void Drop(const Process& from, Process& to);
  Queue QueueOf(const Process& from, const Process& to) const;

 private:
  struct Parcel {
    Message message;
    size_t unsent = 0;
  };
  struct Connection {
    std::deque<Parcel> urgent;
    std::deque<Parcel> ordinary;
    size_t bytes = 0;
    bool busy = false;
    int timeouts = 0;
    uint64_t life = 0;
    Duration moved_at{};
    Duration delay{};
  };

  const Bandwidth& BandwidthOf(const Process& process) const;
  void Transmit(Process& from, Process& to);
  void Land(Process& from, Process& to, size_t bytes, size_t urgent, size_t ordinary);
  void TimeOut(Process& from, Process& to);
  void Later(Process& from, Process& to, Duration delay, std::function<void()> event);
  Connection& Between(const Process& from, const Process& to);

  World& world_;
  Hooks hooks_;
  Bandwidth usual_;
  std::map<Peer, Bandwidth> own_;
  std::map<Peer, Peer> machines_;
  std::map<Peer, Duration> sending_until_;
  std::map<Peer, Duration> receiving_until_;
  std::map<std::pair<Peer, Peer>, Connection> connections_;
};

}  // namespace paceline::sim
