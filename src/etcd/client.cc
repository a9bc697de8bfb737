#include "etcd/client.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <httplib.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "net/address.h"
#include "net/resolver.h"
#include "net/tls.h"

namespace paceline {
namespace {

using nlohmann::json;

constexpr Duration kLongestTimeout = 2s;

std::string ValueIn(const json& range) {
  std::string value;
  absl::Base64Unescape(range.value("/kvs/0/value"_json_pointer, ""), &value);
  return value;
}

json PutRequest(const std::string& key, const std::string& value) {
  return {
      {"request_put", {{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(value)}}}};
}

// The gateway writes 64-bit numbers as strings, and leaves out those that are zero.
uint64_t NumberIn(const json& object, const char* field) {
  return std::stoull(object.value(field, "0"));
}

bool IsAlarm(const std::string& error) { return error.find("alarm:") != std::string::npos; }

Address AddressOf(const std::string& endpoint, const EtcdOptions& options) {
  const std::string_view scheme = options.tls ? "https://" : "http://";
  if (!endpoint.starts_with(scheme)) {
    throw InvalidArgument(fmt::format(
        "etcd's endpoint '{}' must start with https:// if it has TLS files, and otherwise http://",
        endpoint));
  }
  return ParseAddress(endpoint.substr(scheme.size()));
}

// The library's own constructors read neither every IPv6 address nor a certificate's chain.
std::unique_ptr<httplib::ClientImpl> NewHttpClient(const Address& address,
                                                   const EtcdOptions& options) {
  std::unique_ptr<httplib::ClientImpl> client;
  if (options.tls) {
    auto secure = std::make_unique<httplib::SSLClient>(address.host, address.port);
    UseTlsFiles(secure->ssl_context(), *options.tls);
    secure->set_ca_cert_path(options.tls->ca);  // Or it would trust the system's authorities too.
    client = std::move(secure);
  } else {
    client = std::make_unique<httplib::ClientImpl>(address.host, address.port);
  }
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  return client;
}

std::string WhyUnanswered(const httplib::ClientImpl& client, httplib::Error error) {
  if (error != httplib::Error::SSLServerVerification) {
    return fmt::format("no answer ({})", httplib::to_string(error));
  }
  const auto verdict = dynamic_cast<const httplib::SSLClient&>(client).get_openssl_verify_result();
  return fmt::format(
      "its certificate is not valid here: {}",
      verdict == X509_V_OK ? "it does not name this host" : X509_verify_cert_error_string(verdict));
}

}  // namespace

class EtcdClient::Gateway {
 public:
  explicit Gateway(EtcdOptions options) : options_(std::move(options)) {
    if (options_.endpoints.empty()) throw InvalidArgument("the job names no etcd endpoints");
    for (const std::string& endpoint : options_.endpoints) {
      const Address address = AddressOf(endpoint, options_);
      members_.push_back({address.host, NewHttpClient(address, options_)});
      resolver_.Prefetch(address.host);
    }
  }

  // The timeout follows etcd's pace, or a slow disk would keep every request from being answered.
  json Call(const std::string& method, const json& request) {
    const Time start = Time::clock::now();
    try {
      json reply = CallMember(current_, method, request);
      stretched_ = std::max(2 * (Time::clock::now() - start), stretched_ * 3 / 4);
      return reply;
    } catch (const Unavailable&) {
      if (Time::clock::now() - start >= Timeout() / 2) stretched_ = Timeout() * 9 / 8;
      current_ = (current_ + 1) % members_.size();
      throw;
    }
  }

  json CallMember(size_t index, const std::string& method, const json& request) {
    const auto fail = [&](const std::string& reason) {
      return Unavailable(fmt::format("etcd at {}: {}", options_.endpoints.at(index), reason));
    };
    httplib::ClientImpl& member = *members_.at(index).http;
    if (member.is_socket_open() == 0) {
      const Resolver::Answer answer = Resolve(members_[index].host);
      if (!answer.ip) throw fail(answer.error);
      member.set_hostname_addr_map({{members_[index].host, answer.ip->to_string()}});
    }
    const Duration timeout = Timeout();
    // A handshake needs no quorum, so a paused member is passed over sooner than a slow one.
    member.set_connection_timeout(timeout / 2);
    member.set_read_timeout(timeout);
    member.set_write_timeout(timeout);
    const httplib::Result result = member.Post("/v3/" + method, request.dump(), "application/json");
    if (!result) throw fail(WhyUnanswered(member, result.error()));
    if (result->status == 404) throw fail("it has no JSON gateway: set enable-grpc-gateway");
    json reply = json::parse(result->body, nullptr, /*allow_exceptions=*/false);
    if (!reply.is_object()) {
      throw fail(fmt::format("HTTP {}: {:.200}", result->status,
                             result->body.substr(0, result->body.find('\n'))));
    }
    if (result->status != 200 || !reply.contains("header")) {
      throw fail(reply.value("message", fmt::format("HTTP {}", result->status)));
    }
    return reply;
  }

 private:
  struct Member {
    std::string host;
    std::unique_ptr<httplib::ClientImpl> http;
  };

  Resolver::Answer Resolve(const std::string& host) {
    const auto promise = std::make_shared<std::promise<Resolver::Answer>>();
    std::future<Resolver::Answer> answer = promise->get_future();
    resolver_.Find(host, [promise](const Resolver::Answer& found) { promise->set_value(found); });
    if (answer.wait_for(Timeout()) == std::future_status::ready) return answer.get();
    return {.error = "no name server has answered yet"};
  }

  Duration Timeout() const {
    return std::max(options_.timeout, std::min(stretched_, kLongestTimeout));
  }

  EtcdOptions options_;
  Resolver resolver_;
  std::vector<Member> members_;
  size_t current_ = 0;
  Duration stretched_{};
};

EtcdClient::EtcdClient(EtcdOptions options)
    : gateway_(std::make_unique<Gateway>(std::move(options))) {}

EtcdClient::~EtcdClient() = default;

std::string EtcdClient::Read(const std::string& key) {
  return ValueIn(gateway_->Call("kv/range", {{"key", absl::Base64Escape(key)}}));
}

std::string EtcdClient::Swap(const std::string& key, const std::string& expected,
                             const std::string& desired,
                             const std::map<std::string, std::string>& others) {
  const std::string name = absl::Base64Escape(key);
  // No value compares equal to an absent key's.
  const json unchanged =
      expected.empty()
          ? json{{"key", name}, {"target", "CREATE"}, {"create_revision", "0"}}
          : json{{"key", name}, {"target", "VALUE"}, {"value", absl::Base64Escape(expected)}};
  json puts = json::array({PutRequest(key, desired)});
  for (const auto& [other, value] : others) puts.push_back(PutRequest(other, value));
  const json get = {{"request_range", {{"key", name}}}};
  const json reply = gateway_->Call(
      "kv/txn",
      {{"compare", json::array({unchanged})}, {"success", puts}, {"failure", json::array({get})}});
  if (reply.value("succeeded", false)) return desired;
  return ValueIn(reply.at("/responses/0/response_range"_json_pointer));
}

std::vector<EtcdMember> EtcdClient::Members() {
  const json reply = gateway_->Call("cluster/member/list", json::object());
  std::vector<EtcdMember> members;
  for (const json& member : reply.at("members")) {
    members.push_back({.id = NumberIn(member, "ID"),
                       .name = member.value("name", ""),
                       .peer_urls = member.value("peerURLs", std::vector<std::string>()),
                       .client_urls = member.value("clientURLs", std::vector<std::string>())});
  }
  return members;
}

void EtcdClient::AddMember(const std::string& peer_url) {
  gateway_->Call("cluster/member/add", {{"peerURLs", json::array({peer_url})}});
}

void EtcdClient::RemoveMember(uint64_t id) {
  gateway_->Call("cluster/member/remove", {{"ID", std::to_string(id)}});
}

EtcdHealth EtcdClient::Health(size_t index) {
  try {
    const json status = gateway_->CallMember(index, "maintenance/status", json::object());
    const uint64_t leader = NumberIn(status, "leader");
    const auto errors = status.value("errors", std::vector<std::string>());
    return {.reachable = true,
            .has_leader = leader != 0,
            .is_leader = leader == NumberIn(status.at("header"), "member_id"),
            .alarmed = std::ranges::any_of(errors, IsAlarm),
            .cluster = NumberIn(status.at("header"), "cluster_id")};
  } catch (const Unavailable&) {
    return {};
  }
}

}  // namespace paceline
