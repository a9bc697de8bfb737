#pragma once

#include <string_view>

#include "core/base/time.h"
#include "core/protocol/progress.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// The world, as a state machine sees it. A process or the simulator implements it, calls the state
// machine from one thread at a time, and never calls it from inside one of these functions.
//
// A state machine's OnMessage throws InvalidArgument for a message that no correct peer sends. Its
// state stays sound, and the host logs the error and closes that connection.
class Host {
 public:
  virtual ~Host() = default;

  virtual Time Now() const = 0;
  // Says where a node listens. The host connects at the first Send, and again after a break.
  virtual void Introduce(const pb::Node& node) = 0;
  // Never blocks, and may lose the message.
  virtual void Send(Peer to, Message message) = 0;
  // The same, but it may wait a millisecond or two, to share a packet with the next message.
  virtual void SendSoon(Peer to, Message message) { Send(to, std::move(message)); }
  // Ends the connection, and frees any message that has arrived in part.
  virtual void Disconnect(Peer /*peer*/) {}
  // Bytes still queued for a peer.
  virtual size_t Backlog(Peer to) const = 0;
  // It costs a system call, so ask only about peers that are awaited.
  virtual Progress ProgressWith(Peer /*peer*/) const { return {}; }
  // For how long this process has waited for a core, in all. Only nodes know.
  virtual Duration TimeStalled() const { return {}; }
  // When the first of this node's certificates expires, in Unix seconds. 0 without any.
  virtual int64_t CertificatesEnd() const { return 0; }
  virtual void Log(std::string_view text) = 0;
};

}  // namespace paceline
