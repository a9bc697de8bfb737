#pragma once

#include <google/protobuf/message_lite.h>

#include "core/base/bytes.h"
#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/messages.pb.h"
#include "paceline/errors.h"

namespace paceline {

struct Message {
  pb::Envelope envelope;
  Payload payload;
  // For a small message: it overtakes the large ones that are on their way to the same peer.
  bool urgent = false;
};

// What a connection proved that it may do. Only nodes have peer ids without the session bit.
enum class Role : uint8_t { kWorker, kOperator, kNode };

struct Sender {
  Peer peer = 0;
  Role role = Role::kWorker;
};

inline Bytes Serialize(const google::protobuf::MessageLite& message) {
  const Buffer buffer(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(buffer.As<uint8_t>().data());
  return buffer.Share();
}

template <typename Proto>
Proto Parse(const Bytes& bytes) {
  Proto message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw InvalidArgument("malformed " + message.GetTypeName());
  }
  return message;
}

}  // namespace paceline
