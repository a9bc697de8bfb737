#include "nodes/etcd_relay/splice.h"

namespace paceline {

Splice::Splice(IoThread& thread, Socket one, Socket other)
    : one_(thread, std::move(one)), other_(thread, std::move(other)) {}

void Splice::Start() {
  Read(one_, other_);
  Read(other_, one_);
}

void Splice::Read(End& from, End& to) {
  from.readiness.WhenReadable([self = shared_from_this(), &from, &to] {
    iovec space{from.arrived.data(), from.arrived.size()};
    try {
      const size_t size = from.socket.Read({&space, 1});
      self->bytes_ += size;
      self->Write(from, to, std::span(from.arrived).first(size));
    } catch (const Broken&) {
      self->Close();
    }
  });
}

void Splice::Write(End& from, End& to, std::span<std::byte> bytes) {
  iovec piece{bytes.data(), bytes.size()};
  try {
    bytes = bytes.subspan(to.socket.Write({&piece, 1}));
  } catch (const Broken&) {
    return Close();
  }
  if (bytes.empty()) return Read(from, to);
  to.readiness.WhenWritable(
      [self = shared_from_this(), &from, &to, bytes] { self->Write(from, to, bytes); });
}

// That wakes the other direction, which lets go of the splice in its turn.
void Splice::Close() {
  one_.socket.Shutdown();
  other_.socket.Shutdown();
}

}  // namespace paceline
