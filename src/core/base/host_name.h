#pragma once

#include <string_view>

namespace paceline {

// Of HOST:PORT or [IPV6]:PORT.
inline std::string_view HostOf(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') && host.ends_with(']') ? host.substr(1, host.size() - 2) : host;
}

// By name alone: two names of one machine count as two hosts.
inline bool OnOneHost(std::string_view address, std::string_view other) {
  return HostOf(address) == HostOf(other);
}

}  // namespace paceline
