#pragma once

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <utility>

#include "core/protocol/host.h"
#include "runtime/net/network.h"

namespace paceline {

// The part of a Host that every process shares: the real clock, the network and the log.
// `Interface` is Host, or a class that extends it.
template <typename Interface = Host>
class NetworkHost : public Interface {
 public:
  explicit NetworkHost(const NetworkOptions& options) : network_(options) {}

  Time Now() const override { return std::chrono::steady_clock::now(); }
  void Introduce(const pb::Node& node) override { network_.Introduce(node); }
  void Send(Peer to, Message message) override { network_.Send(to, std::move(message)); }
  void SendSoon(Peer to, Message message) override { network_.SendSoon(to, std::move(message)); }
  void Disconnect(Peer peer) override { network_.Disconnect(peer); }
  size_t Backlog(Peer to) const override { return network_.Backlog(to); }
  Progress ProgressWith(Peer peer) const override { return network_.ProgressWith(peer); }
  int64_t CertificatesEnd() const override { return certificates_end_; }
  void Log(std::string_view text) override { spdlog::info("{}", text); }

  void SetCertificatesEnd(int64_t end) { certificates_end_ = end; }

  // Its owner must Stop it before destroying what the handlers use.
  Network& network() { return network_; }
  const Network& network() const { return network_; }

 private:
  Network network_;
  std::atomic<int64_t> certificates_end_ = 0;
};

// A message holds the mutex for less time than a thread takes to sleep and wake.
inline std::unique_lock<std::mutex> SpinThenLock(std::mutex& mutex) {
  constexpr Duration kLongestSpin = 80us;
  std::unique_lock lock(mutex, std::try_to_lock);
  if (lock) return lock;
  const Time until = Time::clock::now() + kLongestSpin;
  while (!lock.try_lock()) {
    if (Time::clock::now() < until) continue;
    lock.lock();
    break;
  }
  return lock;
}

// Handlers that hand each event to a state machine, one at a time, under `mutex`.
template <typename Machine>
NetworkHandlers HandlersFor(Machine& machine, std::mutex& mutex) {
  return {.on_message =
              [&](Sender from, Message message) {
                const std::unique_lock lock = SpinThenLock(mutex);
                machine.OnMessage(from, std::move(message));
              },
          .on_disconnect =
              [&](Peer peer) {
                const std::scoped_lock lock(mutex);
                machine.OnDisconnect(peer);
              },
          .on_tick =
              [&] {
                const std::scoped_lock lock(mutex);
                machine.Tick();
              }};
}

}  // namespace paceline
