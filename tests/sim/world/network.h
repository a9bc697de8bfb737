#pragma once

#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "core/protocol/progress.h"
#include "core/protocol/wire/message.h"
#include "sim/world/wires.h"
#include "sim/world/world.h"

namespace paceline::sim {

class Process;

// What may happen to any message.
struct Weather {
  Duration latency = 500us;  // At most. Messages pass each other freely.
  uint64_t lost_percent = 0;
  uint64_t repeated_percent = 0;
  uint64_t late_percent = 0;
  Duration lateness = 2s;
};

class Network {
 public:
  enum class Verdict : uint8_t { kPass, kDrop, kHold };
  using Tap = std::function<void(const Process& from, const Process& to, const Message&)>;
  using Filter = std::function<Verdict(const Process& from, const Process& to, const Message&)>;

  explicit Network(World& world);

  void Attach(Process& process);
  void Send(Process& from, Peer to, Message message);
  size_t Backlog(const Process& from, Peer to) const;
  // What `from` sees of the messages that it sends.
  Progress Outgoing(const Process& from, Peer to) const;
  void OnStopped(const Process& process);
  // Tells `process`, a little later, that its connection to `peer` broke.
  void Disconnect(Process& process, Peer peer);
  // Ends a connection, with what was queued on it.
  void Break(Process& process, Peer peer);
  void DisconnectAllFrom(const Process& process);

  void set_weather(const Weather& weather) { weather_ = weather; }
  // For every machine that has none of its own, or for the machine of one process.
  void set_bandwidth(const Bandwidth& bandwidth) { wires_.Limit(bandwidth); }
  void set_bandwidth(const Process& process, const Bandwidth& bandwidth) {
    wires_.Limit(process, bandwidth);
  }
  void ResetBandwidth(const Process& process) { wires_.ResetLimit(process); }
  // Each process has a machine to itself until this moves it. It then shares that machine's link.
  void ShareMachine(const Process& process, const Process& with) {
    wires_.ShareMachine(process, with);
  }

  // Cuts count, so two overlapping ones must both be mended.
  void Cut(const Process& from, const Process& to);
  void Mend(const Process& from, const Process& to);
  // Both ways, between all processes of their two machines.
  void CutLink(const Process& one, const Process& other);
  void MendLink(const Process& one, const Process& other);
  void MendAll() { cuts_.clear(); }

  // Sees every message that is sent, whether or not it arrives.
  void set_tap(Tap tap) { tap_ = std::move(tap); }
  // For scripts: decides each message's fate. Held messages wait for ReleaseHeld.
  void set_filter(Filter filter) { filter_ = std::move(filter); }
  void ReleaseHeld();

 private:
  using Link = std::pair<Peer, Peer>;
  struct Held {
    Process* from;
    Process* to;
    Message message;
  };

  Verdict Judge(const Process& from, const Process& to, const Message& message);
  bool IsCut(const Process& from, const Process& to) const;
  std::vector<std::pair<Process*, Process*>> WaysBetween(const Process& one,
                                                         const Process& other) const;
  void Carry(Process& from, Process& to, Message message);

  World& world_;
  Wires wires_;
  Weather weather_;
  std::map<Peer, Process*> processes_;
  std::multiset<Link> cuts_;
  std::map<Link, size_t> bytes_in_flight_;
  std::map<Link, Duration> ignored_since_;
  Tap tap_;
  Filter filter_;
  std::vector<Held> held_;
};

}  // namespace paceline::sim
