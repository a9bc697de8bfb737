#include "sim/world/wires.h"

#include <algorithm>

#include "sim/world/process.h"

namespace paceline::sim {
namespace {

constexpr Duration kSegmentTime = 2ms;
constexpr Duration kRetransmission = 200ms;
constexpr int kMostDoublings = 2;
constexpr Duration kWindowProbe = 10ms;

size_t DataIn(const Message& message) {
  const pb::Envelope& envelope = message.envelope;
  const bool is_control = envelope.has_seal() || envelope.has_relay() || envelope.has_view() ||
                          envelope.has_ledger_reply();
  return is_control ? 0 : SizeOf(message.payload);
}

Duration TimeFor(size_t bytes, const Bandwidth& link) {
  if (link.bytes_per_second == 0) return 0s;
  return Duration(1s) * static_cast<int64_t>(bytes) / static_cast<int64_t>(link.bytes_per_second);
}

size_t SegmentBytes(const Bandwidth& link) {
  if (link.bytes_per_second == 0) return SIZE_MAX;
  return std::max<size_t>(link.bytes_per_second / (1s / kSegmentTime), 1);
}

}  // namespace

void Wires::Limit(const Process& process, const Bandwidth& bandwidth) {
  own_[MachineOf(process)] = bandwidth;
}

void Wires::ShareMachine(const Process& process, const Process& with) {
  machines_[process.peer()] = MachineOf(with);
}

Peer Wires::MachineOf(const Process& process) const {
  const auto shared = machines_.find(process.peer());
  return shared == machines_.end() ? process.peer() : shared->second;
}

const Bandwidth& Wires::BandwidthOf(const Process& process) const {
  const auto own = own_.find(MachineOf(process));
  return own == own_.end() ? usual_ : own->second;
}

Wires::Connection& Wires::Between(const Process& from, const Process& to) {
  return connections_[{from.peer(), to.peer()}];
}

void Wires::Send(Process& from, Process& to, Message message) {
  const bool limited = BandwidthOf(from).bytes_per_second + BandwidthOf(to).bytes_per_second > 0;
  if (!limited || MachineOf(from) == MachineOf(to)) {
    return hooks_.on_carried(from, to, std::move(message));
  }
  Connection& connection = Between(from, to);
  const size_t bytes = DataIn(message);
  connection.bytes += bytes;
  auto& parcels = message.urgent ? connection.urgent : connection.ordinary;
  parcels.push_back({std::move(message), bytes});
  if (std::exchange(connection.busy, true)) return;
  connection.moved_at = world_.now();
  Transmit(from, to);
}

void Wires::Transmit(Process& from, Process& to) {
  Connection& connection = Between(from, to);
  const Bandwidth& up = BandwidthOf(from);
  const Bandwidth& down = BandwidthOf(to);
  const size_t bytes = std::min({connection.bytes, SegmentBytes(up), SegmentBytes(down)});
  if (bytes > 0 && (from.paused() || to.paused())) {
    return Later(from, to, kWindowProbe, [this, &from, &to] { Transmit(from, to); });
  }
  const Duration now = world_.now();
  Duration& sent = sending_until_[MachineOf(from)];
  Duration& received = receiving_until_[MachineOf(to)];
  // A loss among many packets is repaired at once.
  const auto drops = [&](const Bandwidth& link, Duration until) {
    return until - now > link.queue ||
           (bytes == 0 && until > now && world_.random().Percent(link.loss_percent));
  };
  const bool silent = !to.running() && !to.refuses_connections();
  if (silent || hooks_.is_cut(from, to) || drops(up, sent) || drops(down, received)) {
    return TimeOut(from, to);
  }
  sent = std::max(sent, now) + TimeFor(bytes, up);
  received = std::max(received, now) + TimeFor(bytes, down);
  connection.delay = std::max(sent, received) - now;
  Later(from, to, connection.delay,
        [this, &from, &to, bytes, urgent = connection.urgent.size(),
         ordinary = connection.ordinary.size()] { Land(from, to, bytes, urgent, ordinary); });
}

// The segment holds `bytes` of the first `urgent` and `ordinary` parcels.
void Wires::Land(Process& from, Process& to, size_t bytes, size_t urgent, size_t ordinary) {
  Connection& connection = Between(from, to);
  connection.timeouts = 0;
  connection.moved_at = world_.now();
  connection.bytes -= bytes;
  bool in_part = false;
  const auto unload = [&](std::deque<Parcel>& parcels, size_t count) {
    for (; count > 0; --count) {
      Parcel& parcel = parcels.front();
      const size_t taken = std::min(bytes, parcel.unsent);
      bytes -= taken;
      parcel.unsent -= taken;
      if (parcel.unsent > 0) {
        in_part = in_part || parcel.unsent < DataIn(parcel.message);
        return;
      }
      hooks_.on_carried(from, to, std::move(parcel.message));
      parcels.pop_front();
    }
  };
  const size_t landed = bytes;
  unload(connection.urgent, urgent);
  unload(connection.ordinary, ordinary);
  to.OnSegment(from.peer(), landed, in_part);
  connection.busy = !connection.urgent.empty() || !connection.ordinary.empty();
  if (connection.busy) Transmit(from, to);
}

void Wires::TimeOut(Process& from, Process& to) {
  world_.Count("retransmission timeout");
  world_.Trace(from.name(), "loses a packet to {}", to.name());
  const int doublings = Between(from, to).timeouts++;
  if (doublings > kMostDoublings) {
    world_.Trace(from.name(), "gives up its connection to {}", to.name());
    return Drop(from, to);
  }
  Later(from, to, kRetransmission * (1 << doublings), [this, &from, &to] { Transmit(from, to); });
}

void Wires::Later(Process& from, Process& to, Duration delay, std::function<void()> event) {
  Connection& connection = Between(from, to);
  world_.After(delay, [&connection, life = connection.life, event = std::move(event)] {
    if (connection.life == life) event();
  });
}

void Wires::Drop(const Process& process) {
  for (auto& [ends, connection] : connections_) {
    if (ends.first != process.peer() && ends.second != process.peer()) continue;
    connection = {.life = connection.life + 1};
  }
}

void Wires::Drop(const Process& from, Process& to) {
  Connection& connection = Between(from, to);
  connection = {.life = connection.life + 1};
  to.OnSegment(from.peer(), 0, /*in_part=*/false);
}

Wires::Queue Wires::QueueOf(const Process& from, const Process& to) const {
  const auto found = connections_.find({from.peer(), to.peer()});
  if (found == connections_.end()) return {};
  const Connection& connection = found->second;
  return {connection.bytes, connection.busy ? world_.now() - connection.moved_at : 0s,
          connection.delay};
}

}  // namespace paceline::sim
