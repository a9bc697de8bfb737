#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "runtime/net/address.h"
#include "runtime/net/credentials.h"
#include "runtime/net/io_thread.h"

namespace paceline {

// Throws InvalidArgument if the host is beyond loopback, with no TLS and no trust in the network.
void CheckMayListen(const Address& address, const Credentials& credentials);

// Accepts connections, and limits how many of them have not yet authenticated.
class Listener {
 public:
  struct Handlers {
    // `patience` is its time to speak up. Call Settled once it is a stranger no more, or gone.
    std::function<void(Socket socket, Endpoint from, Duration patience)> on_accept;
    std::function<void(const std::string&)> on_error;
  };

  // Throws Error if it cannot listen.
  Listener(IoThread& thread, const Address& address, Handlers handlers);

  void Settled() { --strangers_; }
  bool IsFull() const { return strangers_ >= MostStrangers(); }
  static size_t MostStrangers();
  const Address& address() const { return address_; }

 private:
  void Accept();

  IoThread& thread_;
  Handlers handlers_;
  Socket socket_;
  Readiness readiness_;
  Address address_;
  std::atomic<size_t> strangers_ = 0;
};

}  // namespace paceline
