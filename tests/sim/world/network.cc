#include "sim/world/network.h"

#include "core/protocol/wire/seal.h"
#include "sim/world/process.h"

namespace paceline::sim {
namespace {

std::string Describe(const Message& message) {
  std::string text = message.envelope.ShortDebugString();
  if (message.envelope.has_seal()) {
    text += " " + Parse<pb::Manifest>(ManifestIn(message)).ShortDebugString();
  } else if (message.envelope.has_view() && !message.payload.empty()) {
    text += " " + Parse<pb::Placement>(message.payload[0]).ShortDebugString();
  } else if (!message.payload.empty()) {
    text += fmt::format(" +{} bytes", SizeOf(message.payload));
  }
  return text;
}

}  // namespace

Network::Network(World& world)
    : world_(world),
      wires_(world, {.is_cut = std::bind_front(&Network::IsCut, this),
                     .on_carried = std::bind_front(&Network::Carry, this)}) {}

void Network::Attach(Process& process) { processes_[process.peer()] = &process; }

void Network::Send(Process& from, Peer to, Message message) {
  Process& receiver = *processes_.at(to);
  if (tap_) tap_(from, receiver, message);
  const Verdict verdict = Judge(from, receiver, message);
  if (world_.tracing()) {
    const char* arrow = verdict == Verdict::kPass ? "->" : verdict == Verdict::kDrop ? "-x" : "-|";
    world_.Trace(from.name(), "{} {} {}", arrow, receiver.name(), Describe(message));
  }
  if (IsCut(from, receiver) || !receiver.running()) {
    ignored_since_.try_emplace({from.peer(), to}, world_.now());
  } else if (!ignored_since_.empty()) {
    ignored_since_.erase({from.peer(), to});
  }
  if (verdict == Verdict::kHold) {
    held_.push_back({&from, &receiver, std::move(message)});
  } else if (verdict == Verdict::kPass) {
    if (world_.random().Percent(weather_.repeated_percent)) wires_.Send(from, receiver, message);
    wires_.Send(from, receiver, std::move(message));
  }
}

bool Network::IsCut(const Process& from, const Process& to) const {
  return cuts_.contains({from.peer(), to.peer()});
}

Network::Verdict Network::Judge(const Process& from, const Process& to, const Message& message) {
  if (IsCut(from, to)) return Verdict::kDrop;
  if (world_.random().Percent(weather_.lost_percent)) return Verdict::kDrop;
  return filter_ ? filter_(from, to, message) : Verdict::kPass;
}

void Network::Carry(Process& from, Process& to, Message message) {
  Random& random = world_.random();
  Duration delay = random.Between(weather_.latency / 10, weather_.latency);
  if (random.Percent(weather_.late_percent)) {
    delay += random.Skewed(weather_.lateness);
    world_.Trace(from.name(), "   (late: arrives at {:.6f})", ToSeconds(world_.now() + delay));
  }
  const size_t bytes = SizeOf(message.payload);
  size_t* in_flight = bytes > 0 ? &bytes_in_flight_[{from.peer(), to.peer()}] : nullptr;
  if (in_flight != nullptr) *in_flight += bytes;

  world_.After(delay, [this, &from, &to, bytes, in_flight, message = std::move(message)]() mutable {
    if (in_flight != nullptr) *in_flight -= bytes;
    if (to.running()) {
      to.Receive(from.sender(), std::move(message));
    } else if (to.refuses_connections()) {
      Disconnect(from, to.peer());
    }
  });
}

size_t Network::Backlog(const Process& from, Peer to) const {
  const auto found = bytes_in_flight_.find({from.peer(), to});
  const auto receiver = processes_.find(to);
  if (receiver == processes_.end()) return 0;
  return wires_.QueueOf(from, *receiver->second).bytes +
         (found == bytes_in_flight_.end() ? 0 : found->second);
}

Progress Network::Outgoing(const Process& from, Peer to) const {
  const auto found = processes_.find(to);
  if (found == processes_.end()) return {};
  const Process& receiver = *found->second;
  const Wires::Queue queue = wires_.QueueOf(from, receiver);
  Progress progress{.undelivered_bytes = Backlog(from, to),
                    .stalled = queue.stalled,
                    .round_trip = weather_.latency + queue.delay};
  const auto ignored = ignored_since_.find({from.peer(), to});
  if (ignored != ignored_since_.end() && (IsCut(from, receiver) || !receiver.running())) {
    progress.stalled = std::max(progress.stalled, world_.now() - ignored->second);
  }
  if (progress.stalled > 0s) {
    progress.undelivered_bytes = std::max<uint64_t>(progress.undelivered_bytes, 1);
  }
  return progress;
}

void Network::Disconnect(Process& process, Peer peer) {
  if (cuts_.contains({peer, process.peer()})) return;
  process.After(world_.random().Between(0ns, weather_.latency),
                [&process, peer] { process.LoseConnection(peer); });
}

void Network::OnStopped(const Process& process) {
  wires_.Drop(process);
  // Its next life's messages must not pass for the rest of one that was cut short.
  for (const auto& [peer, other] : processes_) other->OnSegment(process.peer(), 0, false);
}

void Network::Break(Process& process, Peer peer) {
  Process& other = *processes_.at(peer);
  wires_.Drop(process, other);
  wires_.Drop(other, process);
  Disconnect(process, peer);
  Disconnect(other, process.peer());
}

void Network::DisconnectAllFrom(const Process& process) {
  for (const auto& [peer, other] : processes_) {
    if (other->Knows(process.peer())) Disconnect(*other, process.peer());
  }
}

void Network::Cut(const Process& from, const Process& to) { cuts_.emplace(from.peer(), to.peer()); }

void Network::Mend(const Process& from, const Process& to) {
  const auto found = cuts_.find({from.peer(), to.peer()});
  if (found != cuts_.end()) cuts_.erase(found);
}

std::vector<std::pair<Process*, Process*>> Network::WaysBetween(const Process& one,
                                                                const Process& other) const {
  std::vector<std::pair<Process*, Process*>> ways;
  for (const auto& [near_peer, near] : processes_) {
    if (wires_.MachineOf(*near) != wires_.MachineOf(one)) continue;
    for (const auto& [far_peer, far] : processes_) {
      if (wires_.MachineOf(*far) != wires_.MachineOf(other)) continue;
      ways.insert(ways.end(), {{near, far}, {far, near}});
    }
  }
  return ways;
}

void Network::CutLink(const Process& one, const Process& other) {
  for (const auto& [from, to] : WaysBetween(one, other)) Cut(*from, *to);
}

void Network::MendLink(const Process& one, const Process& other) {
  for (const auto& [from, to] : WaysBetween(one, other)) Mend(*from, *to);
}

void Network::ReleaseHeld() {
  for (Held& held : std::exchange(held_, {})) Carry(*held.from, *held.to, std::move(held.message));
}

}  // namespace paceline::sim
