#pragma once

#include <poll.h>

#include <string>

#include "runtime/net/socket.h"

namespace paceline {

inline bool Await(const Socket& socket, short event, Duration patience = 30s) {
  pollfd ready{.fd = socket.fd(), .events = event};
  return poll(&ready, 1, static_cast<int>(patience / 1ms)) > 0;
}

// A test's end of a connection. Its calls block.
struct Line {
  Socket socket;

  static Line To(const Endpoint& endpoint) {
    Line line{Socket::Connect(endpoint)};
    Await(line.socket, POLLOUT);
    line.socket.FinishConnect();
    return line;
  }

  static Line From(const Socket& listening) {
    if (!Await(listening, POLLIN)) throw Error("nobody has dialled");
    Endpoint from;
    return {listening.Accept(from)};
  }

  // Returns how much had been taken when it first waited that long in vain.
  size_t Send(std::string text, Duration patience = 30s) const {
    size_t sent = 0;
    while (sent < text.size() && Await(socket, POLLOUT, patience)) {
      iovec rest{text.data() + sent, text.size() - sent};
      sent += socket.Write({&rest, 1});
    }
    return sent;
  }

  // Throws Broken if the connection ends first.
  std::string Receive(size_t size) const {
    std::string text(size, '\0');
    for (size_t received = 0; received < size;) {
      if (!Await(socket, POLLIN)) throw Error("the connection is silent, and still open");
      iovec rest{text.data() + received, size - received};
      received += socket.Read({&rest, 1});
    }
    return text;
  }

  // Whether each hears the other.
  bool TalksWith(const Line& other) const {
    Send("ping");
    other.Send("pong");
    return other.Receive(4) == "ping" && Receive(4) == "pong";
  }
};

}  // namespace paceline
