#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "runtime/net/handshake.h"
#include "runtime/net/io_thread.h"
#include "runtime/net/network.h"
#include "runtime/net/stream.h"

namespace paceline {

// A connection on its way to being authenticated. It reads nothing but greetings, into a fixed
// space, and has a deadline. It lives on one thread, and keeps itself alive until it is done.
class Opening : public std::enable_shared_from_this<Opening> {
 public:
  struct Setup {
    IoThread& thread;
    const Identity& self;
    const TlsContext* tls = nullptr;
    Duration time_for_hello = 5s;
    std::function<void()> on_reached;  // Optional: the machine that was dialled has answered.
    std::function<void()> on_greeted;  // Optional: so has the process.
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
  void Accepted();
  void Connect();
  void Connected();
  void SendHello();
  void AwaitHello();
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
  Endpoint endpoint_;
  Stream stream_;
  std::optional<Readiness> readiness_;
  Greeting incoming_;
  size_t received_ = 0;
  bool finished_ = false;
};

}  // namespace paceline
