#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/net/stream.h"

struct nghttp2_session;

namespace paceline {

// Blocking gRPC calls of one request and one reply, one at a time. nghttp2 does the framing.
// Failures throw Error, after which the connection is of no further use.
class GrpcConnection {
 public:
  struct Reply {
    bool ok = false;
    std::string text;  // The message, or else why the server refused.
  };

  // With `tls`, the server's certificate must name `host`.
  GrpcConnection(const Endpoint& endpoint, std::string host, const TlsContext* tls, Time deadline);

  Reply Call(const std::string& method, const std::string& request, Time deadline);
  // A page that the server has on the same port.
  Reply Get(const std::string& path, Time deadline);
  // False if the server has hung up since the last call.
  bool IsOpen();

 private:
  void OpenSession();
  // Until the request that was submitted has its whole reply.
  void AwaitReply(Time deadline);
  void Await(short event, Time deadline) const;
  void Flush(Time deadline);
  // False if nothing has arrived.
  bool Receive();

  const std::string host_;
  Stream stream_;
  std::shared_ptr<nghttp2_session> session_;

  // Of the call that is under way.
  std::string unsent_;
  std::string received_;
  std::map<std::string, std::string> headers_;
  bool ended_ = false;
};

}  // namespace paceline
