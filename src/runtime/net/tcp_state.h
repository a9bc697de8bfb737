#pragma once

#include <cstdint>

#include "core/base/time.h"

namespace paceline {

// What the kernel knows of a connection. It has a file of its own because only the kernel's header
// has all of it, and that clashes with the C library's, which Asio includes.
struct TcpState {
  uint64_t acknowledged_bytes = 0;
  Duration round_trip{};
  uint64_t bytes_per_second = 0;
  int ignored_tries = 0;
  Duration unanswered{};  // Since the last acknowledgement.
  uint64_t sent_bytes = 0;
  uint64_t resent_bytes = 0;
};

TcpState TcpStateOf(int fd);

}  // namespace paceline
