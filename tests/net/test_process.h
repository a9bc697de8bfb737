#pragma once

#include <gtest/gtest.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "runtime/net/network.h"
#include "support/cluster_test.h"

namespace paceline {

constexpr Duration kTestPatience = 30s;

inline Message Numbered(uint64_t number, Payload payload = {}) {
  Message message{.payload = std::move(payload)};
  message.envelope.mutable_read_request()->set_id(number);
  return message;
}

inline uint64_t NumberOf(const Message& message) { return message.envelope.read_request().id(); }

inline Bytes Noise(size_t size, uint64_t seed) {
  const Buffer buffer(size);
  for (size_t i = 0; i < size; ++i) buffer.data()[i] = static_cast<std::byte>(Mix(seed + i));
  return buffer.Share();
}

inline NetworkOptions NodeOptions(const Credentials& credentials, const std::string& name = "node",
                                  const std::string& listen = "127.0.0.1:0") {
  return {.credentials = credentials,
          .role = Role::kNode,
          .self = PeerOfNode(name),
          .listen = listen,
          .data_threads = 2};
}

inline NetworkOptions ClientOptions(const Credentials& credentials, Role role = Role::kWorker) {
  return {.credentials = credentials, .role = role, .self = PeerOfSession(RandomId())};
}

// A running network that keeps what it receives.
class TestProcess {
 public:
  struct Received {
    Sender from;
    Message message;
  };

  // `inspect` sees each message first, on the network's thread.
  explicit TestProcess(
      const NetworkOptions& options,
      std::function<void(const Received&)> inspect = [](const Received&) {})
      : peer(options.self), network(options) {
    network.Start({.on_message =
                       [this, inspect = std::move(inspect)](Sender from, Message message) {
                         Received received{from, std::move(message)};
                         inspect(received);
                         const std::scoped_lock lock(mutex_);
                         inbox_.push_back(std::move(received));
                         arrived_.notify_all();
                       },
                   .on_disconnect = [this](Peer) { ++disconnects; }});
  }
  ~TestProcess() { network.Stop(); }

  void Meet(const std::string& address, const std::string& name = "node") {
    pb::Node node;
    node.set_name(name);
    node.set_address(address);
    network.Introduce(node);
  }

  Received Next() {
    std::unique_lock lock(mutex_);
    if (!arrived_.wait_for(lock, kTestPatience, [&] { return !inbox_.empty(); })) {
      throw Unavailable("no message arrived");
    }
    Received received = std::move(inbox_.front());
    inbox_.pop_front();
    return received;
  }

  size_t unread() {
    const std::scoped_lock lock(mutex_);
    return inbox_.size();
  }

  // Sends to the node at `address`, and returns why that failed.
  Failure FailureAt(const std::string& address) {
    Meet(address);
    network.Send(PeerOfNode("node"), Numbered(1));
    EXPECT_TRUE(Eventually([&] { return disconnects > 0; }));
    return network.LastFailure(PeerOfNode("node")).value_or(Failure{});
  }

  const Peer peer;
  Network network;
  std::atomic<int> disconnects = 0;

 private:
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::deque<Received> inbox_;
};

}  // namespace paceline
