#pragma once

#include <array>
#include <memory>

#include "runtime/net/io_thread.h"

namespace paceline {

// Copies bytes both ways between two connections, until either ends. It then closes both.
class Splice : public std::enable_shared_from_this<Splice> {
 public:
  // Either socket may still be connecting.
  Splice(IoThread& thread, Socket one, Socket other);
  // Call it on that thread. From then on the splice keeps itself alive.
  void Start();
  void Close();

  uint64_t bytes() const { return bytes_; }  // Both ways.

 private:
  struct End {
    End(IoThread& thread, Socket open) : socket(std::move(open)), readiness(thread, socket) {}

    Socket socket;
    Readiness readiness;
    std::array<std::byte, 32 << 10> arrived;
  };

  void Read(End& from, End& to);
  void Write(End& from, End& to, std::span<std::byte> bytes);

  End one_;
  End other_;
  uint64_t bytes_ = 0;
};

}  // namespace paceline
