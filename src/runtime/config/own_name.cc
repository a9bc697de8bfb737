#include "runtime/config/own_name.h"

#include <fmt/core.h>
#include <ifaddrs.h>

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <asio/ip/host_name.hpp>
#include <asio/ip/tcp.hpp>
#include <cstring>

#include "runtime/config/files.h"
#include "runtime/net/address.h"
#include "runtime/net/resolver.h"

namespace paceline {
namespace {

using Ip = asio::ip::address;

std::vector<Ip> InterfaceAddresses() {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) ThrowErrno("cannot list this machine's addresses");
  const absl::Cleanup free_list = [list] { freeifaddrs(list); };
  std::vector<Ip> ips;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), entry->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    ips.push_back(endpoint.address());
  }
  return ips;
}

std::optional<std::string> Widened(const std::string& text) {
  const Address address = ParseAddress(text);
  if (IsLoopback(address.host)) return std::nullopt;  // Then it was meant.
  const std::optional<Ip> ip = Resolver::LookUp(address.host).ip;
  if (!ip || !ip->is_loopback()) return std::nullopt;
  return ToString({ip->is_v4() ? "0.0.0.0" : "::", address.port});
}

}  // namespace

bool IsThisMachine(const std::string& host) {
  if (host == asio::ip::host_name()) return true;
  const std::optional<Ip> ip = Resolver::LookUp(host).ip;
  return ip && (ip->is_loopback() || std::ranges::count(InterfaceAddresses(), *ip) > 0);
}

std::string NumericListenAddress(const std::string& address) {
  if (const auto everywhere = Widened(address)) return *everywhere;
  const auto [host, port] = ParseAddress(address);
  const auto [ip, error] = Resolver::LookUp(host);
  if (!ip) throw Unavailable(fmt::format("cannot resolve {}: {}", host, error));
  return ToString({ip->to_string(), port});
}

void ListenBeyondOwnName(const Credentials& credentials, NodeSpec& node) {
  if (!credentials.tls && !credentials.trusted_network) return;
  if (node.listen.empty()) node.listen = Widened(node.address).value_or("");
  if (!node.http.empty()) node.http = Widened(node.http).value_or(node.http);
}

}  // namespace paceline
