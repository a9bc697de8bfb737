#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace paceline {

struct Address {
  std::string host;  // A name, or an IP address without brackets.
  uint16_t port = 0;
};

// Reads HOST:PORT or [IPV6]:PORT. Throws InvalidArgument for anything else.
Address ParseAddress(std::string_view text);
std::string ToString(const Address& address);

// Whether only this machine can reach the host.
bool IsLoopback(const std::string& host);

}  // namespace paceline
