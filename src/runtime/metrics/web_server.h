#pragma once

#include <httplib.h>

#include <memory>
#include <optional>
#include <string>

#include "runtime/net/listener.h"
#include "runtime/net/tls.h"

namespace paceline {

// Serves requests that have no body, one to a connection, over HTTPS if it is beyond loopback and
// the job has TLS.
//
// cpp-httplib parses and routes, but does not touch the sockets: it would give each stranger a
// thread, and as much time and memory as they cared to use.
class WebServer {
 public:
  // Handlers below this path may block. They get a thread of their own, and delay no others.
  static constexpr std::string_view kSlowPath = "/api/";

  // Throws Error if it cannot listen.
  WebServer(const Address& address, const Credentials& credentials,
            const std::function<void(httplib::Server&)>& add_routes);
  ~WebServer();

  const Address& address() const { return listener_->address(); }

 private:
  class Router;
  class Exchange;

  std::unique_ptr<Router> router_;
  std::unique_ptr<TlsContext> tls_;
  IoThread thread_;
  IoThread slow_thread_;
  std::optional<Listener> listener_;
};

bool UsesHttps(const Address& address, const Credentials& credentials);

}  // namespace paceline
