#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "core/protocol/timing/replication.h"
#include "runtime/net/handshake.h"
#include "runtime/net/io_thread.h"
#include "runtime/net/network.h"
#include "runtime/net/stream.h"

namespace paceline {

// Begins one handshake's TLS in each turn of its thread, so that those under way end first.
class Greeter {
 public:
  IoThread& thread() { return thread_; }
  // Only on that thread.
  void BeginInTurn(std::function<void()> begin);

 private:
  void BeginNext();

  IoThread thread_;
  std::deque<std::function<void()>> waiting_;
};

// A connection on its way to being authenticated. It reads nothing but greetings, into a fixed
// space, and has a deadline. It lives on one thread, and keeps itself alive until it is done.
class Opening : public std::enable_shared_from_this<Opening> {
 public:
  struct Setup {
    IoThread& thread;
    const Identity& self;
    const TlsContext* tls = nullptr;
    Greeter* greeter = nullptr;  // That of the thread, with TLS.
    Duration time_for_hello = timing::kLongestStall;
    std::function<bool()> place_is_wanted;  // Optional: others cannot begin until this one ends.
    std::function<void()> on_reached;       // Optional: the machine that was dialled has answered.
    std::function<void()> on_greeted;       // Optional: so has the process.
    // Exactly one of these two is called.
    std::function<void(Stream, Sender)> on_open;
    std::function<void(Failure)> on_failure;
  };

  // Dial must be called on the thread of the setup.
  static void Dial(Setup setup, Peer node, const Endpoint& endpoint);
  static void Answer(Setup setup, Socket socket);

  Opening(Setup setup, std::optional<Peer> dialled);

 private:
  using Step = void (Opening::*)();

  void SetDeadline(Duration patience);
  void OnDeadline(Duration patience);
  void Accepted();
  void Connect();
  void Connected();
  void AwaitHello();
  void AwaitTurn();
  void BeginTls();
  void Negotiate();
  void AwaitProof();

  void Run(Step step);
  void RunWhenReadable(Step step);
  void Send(Greeting greeting) const;
  std::optional<Greeting> Receive();
  std::string Fingerprint() const;
  void Fail(Failure failure);
  void Finish();

  Setup setup_;
  Handshake handshake_;
  asio::steady_timer deadline_;
  const Time begun_ = Time::clock::now();
  Endpoint endpoint_;
  Stream stream_;
  std::optional<Readiness> readiness_;
  Greeting incoming_;
  size_t received_ = 0;
  bool greeted_ = false;
  bool finished_ = false;
};

}  // namespace paceline
