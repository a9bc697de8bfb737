#include "job/own_name.h"

#include <fmt/core.h>
#include <ifaddrs.h>

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/host_name.hpp>
#include <asio/ip/tcp.hpp>
#include <cstring>

#include "job/files.h"
#include "net/address.h"

namespace paceline {
namespace {

using Ip = asio::ip::address;

// IPv4 first.
std::vector<Ip> Resolve(const std::string& host) {
  asio::io_context context;
  asio::error_code unknown;
  std::vector<Ip> ips;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(host, "0", {}, unknown)) {
    ips.push_back(entry.endpoint().address());
  }
  std::ranges::stable_partition(ips, &Ip::is_v4);
  return ips;
}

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
  for (const Ip& ip : Resolve(address.host)) {
    if (ip.is_loopback()) return ToString({ip.is_v4() ? "0.0.0.0" : "::", address.port});
  }
  return std::nullopt;
}

}  // namespace

bool IsThisMachine(const std::string& host) {
  if (host == asio::ip::host_name()) return true;
  const std::vector<Ip> own = InterfaceAddresses();
  return std::ranges::any_of(Resolve(host), [&](const Ip& ip) {
    return ip.is_loopback() || std::ranges::find(own, ip) != own.end();
  });
}

std::string NumericListenAddress(const std::string& address) {
  if (const auto everywhere = Widened(address)) return *everywhere;
  const auto [host, port] = ParseAddress(address);
  const std::vector<Ip> ips = Resolve(host);
  if (ips.empty()) throw Unavailable(fmt::format("cannot resolve {}", host));
  return ToString({ips[0].to_string(), port});
}

void ListenBeyondOwnName(const Credentials& credentials, NodeSpec& node) {
  if (!credentials.tls && !credentials.trusted_network) return;
  if (node.listen.empty()) node.listen = Widened(node.address).value_or("");
  if (!node.http.empty()) node.http = Widened(node.http).value_or(node.http);
}

}  // namespace paceline
