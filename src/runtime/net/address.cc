#include "runtime/net/address.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <asio/ip/address.hpp>
#include <limits>

#include "core/base/host_name.h"
#include "paceline/errors.h"

namespace paceline {

Address ParseAddress(std::string_view text) {
  const size_t colon = text.rfind(':');
  const std::string_view host = HostOf(text);
  uint32_t port = 0;
  if (colon == std::string_view::npos || host.empty() ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) ||
      port > std::numeric_limits<uint16_t>::max()) {
    throw InvalidArgument(fmt::format("'{}' is not an address of the form HOST:PORT", text));
  }
  return {std::string(host), static_cast<uint16_t>(port)};
}

std::string ToString(const Address& address) {
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

bool IsLoopback(const std::string& host) {
  asio::error_code not_numeric;
  const asio::ip::address ip = asio::ip::make_address(host, not_numeric);
  return not_numeric ? host == "localhost" : ip.is_loopback();
}

}  // namespace paceline
