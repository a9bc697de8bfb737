#include "job/own_name.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "net/address.h"

namespace paceline {
namespace {

std::optional<std::string> Widened(const std::string& text) {
  const Address address = ParseAddress(text);
  if (IsLoopback(address.host)) return std::nullopt;  // Then it was meant.
  asio::io_context context;
  asio::error_code unknown;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(address.host, "0", unknown)) {
    const asio::ip::address ip = entry.endpoint().address();
    if (ip.is_loopback()) return ToString({ip.is_v4() ? "0.0.0.0" : "::", address.port});
  }
  return std::nullopt;
}

}  // namespace

void ListenBeyondOwnName(const Credentials& credentials, NodeSpec& node) {
  if (!credentials.tls && !credentials.trusted_network) return;
  if (node.listen.empty()) node.listen = Widened(node.address).value_or("");
  if (!node.http.empty()) node.http = Widened(node.http).value_or(node.http);
}

}  // namespace paceline
