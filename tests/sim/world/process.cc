#include "sim/world/process.h"

#include <algorithm>
#include <utility>

namespace paceline::sim {

Process::Process(World& world, Network& network, std::string name, Sender sender, Duration tick)
    : world_(world), network_(network), name_(std::move(name)), sender_(sender), tick_(tick) {
  network_.Attach(*this);
}

void Process::Start() {
  if (running_) return;
  world_.Trace(name_, "starts");
  running_ = true;
  // A machine that has just booted has a steady clock close to zero.
  epoch_ = Time(random().OneIn(4) ? -world_.now() : random().Between(0s, 1000h));
  Boot();
  ScheduleTick();
}

void Process::Kill() {
  if (!running_) return;
  world_.Trace(name_, "is killed");
  Stop(/*refuses_connections=*/true);
  network_.DisconnectAllFrom(*this);
}

void Process::CutPower() {
  if (!running_) return;
  world_.Trace(name_, "loses power");
  Stop(/*refuses_connections=*/false);
}

void Process::Stop(bool refuses_connections) {
  running_ = false;
  paused_ = false;
  refuses_connections_ = refuses_connections;
  ++life_;
  known_.clear();
  incoming_.clear();
  network_.OnStopped(*this);
  deferred_.clear();
  Halt();
}

void Process::Pause() {
  if (!running_ || paused_) return;
  world_.Trace(name_, "is paused");
  paused_ = true;
  paused_at_ = world_.now();
}

void Process::Resume() {
  if (!paused_) return;
  world_.Trace(name_, "resumes");
  paused_ = false;
  time_paused_ += world_.now() - paused_at_;
  // Sockets, timers and threads wake in no particular order.
  for (auto& event : std::exchange(deferred_, {})) {
    After(random().Between(0us, 500us), std::move(event));
  }
}

void Process::After(Duration delay, std::function<void()> event) {
  if (!running_) return;
  world_.After(delay, [this, life = life_, event = std::move(event)]() mutable {
    if (life != life_) return;
    if (paused_) {
      deferred_.push_back(std::move(event));
    } else {
      event();
    }
  });
}

void Process::Receive(Sender from, Message message) {
  if (paused_) {
    deferred_.emplace_back([this, from, message = std::move(message)]() mutable {
      Receive(from, std::move(message));
    });
    return;
  }
  known_.insert(from.peer);
  Incoming& incoming = incoming_[from.peer];
  incoming.heard = epoch_ + world_.now();
  const uint64_t counted = std::min(incoming.early_bytes, SizeOf(message.payload));
  incoming.early_bytes -= counted;
  incoming.bytes += SizeOf(message.payload) - counted;
  OnMessage(from, std::move(message));
}

void Process::OnSegment(Peer from, size_t bytes, bool in_part) {
  if (!running_) return;
  Incoming& incoming = incoming_[from];
  incoming.bytes += bytes;
  incoming.early_bytes += bytes;
  incoming.in_part = in_part;
  if (bytes > 0 && !paused_) incoming.heard = epoch_ + world_.now();
}

Progress Process::ProgressOf(Peer peer) const {
  Progress progress = network_.Outgoing(*this, peer);
  if (const auto found = incoming_.find(peer); found != incoming_.end()) {
    progress.heard = found->second.heard;
    progress.received_bytes = found->second.bytes;
    progress.receiving = found->second.in_part;
  }
  return progress;
}

void Process::LoseConnection(Peer peer) {
  OnSegment(peer, 0, /*in_part=*/false);
  OnDisconnect(peer);
}

void Process::ScheduleTick() {
  After(random().Between(tick_, tick_ * 5 / 4), [this] {
    OnTick();
    ScheduleTick();
  });
}

}  // namespace paceline::sim
