#pragma once

#include <memory>

#include "runtime/net/socket.h"
#include "runtime/net/tls.h"

namespace paceline {

// A socket, with TLS once that has been started.
struct Stream {
  // Both may change the iovecs.
  size_t Read(std::span<iovec> into) const { return tls ? tls->Read(into) : socket.Read(into); }
  size_t Write(std::span<iovec> from) const { return tls ? tls->Write(from) : socket.Write(from); }
  bool HasBuffered() const { return tls && tls->HasBuffered(); }

  Socket socket;
  std::unique_ptr<TlsSession> tls;
};

}  // namespace paceline
