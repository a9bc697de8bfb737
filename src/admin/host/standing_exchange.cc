#include "admin/host/standing_exchange.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "runtime/config/own_name.h"
#include "runtime/metrics/monitor.h"
#include "runtime/metrics/web_server.h"

namespace paceline {
namespace {

constexpr int kFormat = 1;
constexpr Duration kPatience = 1s;
constexpr const char* kSignatureHeader = "Paceline-Signature";

std::string SignatureOf(const Credentials& credentials, const std::string& member,
                        const std::string& nonce, const std::string& body) {
  const nlohmann::json signed_text = {"etcd standing", credentials.job_id, member,
                                      absl::BytesToHexString(nonce), absl::BytesToHexString(body)};
  return absl::BytesToHexString(Sign(credentials.secret, signed_text.dump()));
}

}  // namespace

StandingServer::StandingServer(const Credentials& credentials, NodeSpec member,
                               std::function<EtcdStanding()> standing) {
  ListenBeyondOwnName(credentials, member);
  const auto answer = [credentials, name = member.name, standing = std::move(standing)](
                          const httplib::Request& request, httplib::Response& response) {
    const std::string body = ToString(standing());
    response.set_header(kSignatureHeader,
                        SignatureOf(credentials, name, request.get_param_value("nonce"), body));
    response.set_content(body, "application/json");
  };
  server_ = std::make_unique<WebServer>(
      ParseAddress(member.http), credentials,
      [&](httplib::Server& routes) { routes.Get("/standing", answer); });
}

StandingServer::~StandingServer() = default;

std::optional<EtcdStanding> AskStanding(const Credentials& credentials, const NodeSpec& member) {
  httplib::Client client(UrlOf(member, credentials));
  client.enable_server_certificate_verification(false);  // The signature proves more.
  client.set_connection_timeout(kPatience);
  client.set_read_timeout(kPatience);
  const std::string nonce = NewSecret();
  const httplib::Result result = client.Get("/standing?nonce=" + nonce);
  if (!result || !SameSecret(result->get_header_value(kSignatureHeader),
                             SignatureOf(credentials, member.name, nonce, result->body))) {
    return std::nullopt;
  }
  return ParseStanding(result->body);
}

std::string ToString(const EtcdStanding& standing) {
  return nlohmann::json{
      {"format", kFormat}, {"founding", standing.founding}, {"established", standing.established}}
      .dump();
}

std::optional<EtcdStanding> ParseStanding(const std::string& text) {
  try {
    const auto fields = nlohmann::json::parse(text);
    if (fields.at("format") != kFormat) return std::nullopt;
    return EtcdStanding{fields.at("founding"), fields.at("established")};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace paceline
