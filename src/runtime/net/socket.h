#pragma once

#include <sys/uio.h>

#include <asio/ip/tcp.hpp>
#include <span>
#include <string>
#include <utility>

#include "core/base/time.h"
#include "paceline/errors.h"
#include "runtime/net/descriptor.h"

namespace paceline {

using Endpoint = asio::ip::tcp::endpoint;

// A connection ended, or could not be made.
struct Broken : Error {
  using Error::Error;
};

// The text for an errno value, with the limit to raise if one is the cause.
std::string DescribeSocketError(int error);

// A non-blocking TCP socket. Asio's own are inherited by child processes, and belong to one thread.
// Failures throw Broken.
class Socket {
 public:
  Socket() = default;

  static Socket Listen(const Endpoint& endpoint);
  // Closed if nobody is waiting.
  Socket Accept(Endpoint& from) const;
  // Once the socket is writable, call FinishConnect.
  static Socket Connect(const Endpoint& endpoint);
  void FinishConnect() const;

  // Both return 0 if they would block.
  size_t Read(std::span<iovec> into) const;
  size_t Write(std::span<iovec> from) const;
  bool HasInput() const;
  void Shutdown() const;

  // The kernel gives up on bytes that stay undelivered this long.
  void SetDeliveryTimeout(Duration timeout) const;
  // The same, also while there is nothing to send.
  void SetSilenceTimeout(Duration timeout) const;
  void RestoreTimeouts() const;
  struct Delivery {
    uint64_t delivered_bytes = 0;
    uint64_t undelivered_bytes = 0;
    Duration round_trip{};
    // The peer's machine has ignored several tries, which a slow or paused process on a reachable
    // machine never causes.
    bool lost = false;
  };
  Delivery delivery() const;
  // Leaves BBR, once any connection of this process has lost much under it. True if so.
  bool YieldIfLinksOverflow() const;
  // How fast the peer has lately been taking bytes.
  uint64_t bytes_per_second() const;
  // Writes block while the kernel holds this much that it has not begun to send.
  void LimitUnsent(size_t bytes) const;
  size_t unsent_bytes() const;
  // Has the kernel try at once to send those. Its window and its pacing still hold.
  void Nudge() const;
  void DiscardUnsentOnClose() const;

  Endpoint local_endpoint() const;
  int fd() const { return descriptor_.fd(); }
  bool is_open() const { return fd() >= 0; }

 private:
  explicit Socket(const std::function<int()>& open) : descriptor_(Descriptor::Uninherited(open)) {}
  static Socket Open(const Endpoint& endpoint);
  void Set(int level, int option, int value) const;

  Descriptor descriptor_;
};

}  // namespace paceline
