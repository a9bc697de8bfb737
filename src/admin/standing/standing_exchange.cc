#include "admin/standing/standing_exchange.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <future>
#include <nlohmann/json.hpp>

#include "runtime/config/own_name.h"
#include "runtime/metrics/monitor.h"
#include "runtime/metrics/web_server.h"

namespace paceline {
namespace {

using nlohmann::json;

constexpr int kFormat = 1;
constexpr Duration kPatience = 1s;
constexpr const char* kSignatureHeader = "Paceline-Signature";
// An order is signed together with this, so that it cannot be played again later.
constexpr const char* kChallengeHeader = "Paceline-Challenge";

std::string SignatureOf(const Credentials& credentials, const char* purpose,
                        const std::string& member, const std::string& nonce,
                        const std::string& body) {
  const json signed_text = {purpose, credentials.job_id, member, absl::BytesToHexString(nonce),
                            absl::BytesToHexString(body)};
  return absl::BytesToHexString(Sign(credentials.secret, signed_text.dump()));
}

json Stored(const EtcdStanding& standing) {
  return {
      {"format", kFormat}, {"founding", standing.founding}, {"established", standing.established}};
}

std::string ToAnswer(const EtcdStanding& standing) {
  json fields = Stored(standing);
  fields.update({{"voting", standing.voting},
                 {"led", standing.led},
                 {"run", standing.run},
                 {"term", standing.log.term},
                 {"index", standing.log.index}});
  return fields.dump();
}

// None from a release that does not say whether it has proved itself.
std::optional<EtcdStanding> ParseAnswer(const std::string& text) {
  try {
    const json fields = json::parse(text);
    return EtcdStanding{fields.at("founding"),
                        fields.at("established"),
                        fields.at("voting"),
                        fields.at("led"),
                        LogEnd{fields.at("term"), fields.at("index")},
                        fields.at("run")};
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

httplib::Result Get(const Credentials& credentials, const NodeSpec& member,
                    const std::string& path) {
  // Not from a URL, in which the library does not read an IPv6 address that has a letter.
  const auto [host, port] = HttpAddressOf(member);
  const std::unique_ptr<httplib::ClientImpl> made =
      UsesHttps(ParseAddress(member.http), credentials)
          ? std::make_unique<httplib::SSLClient>(host, port)
          : std::make_unique<httplib::ClientImpl>(host, port);
  httplib::ClientImpl& client = *made;
  client.enable_server_certificate_verification(false);  // The signature proves more.
  client.set_connection_timeout(kPatience);
  client.set_read_timeout(kPatience);
  return client.Get(path);
}

std::optional<EtcdStanding> AskStanding(const Credentials& credentials, const NodeSpec& member) {
  const std::string nonce = NewSecret();
  const httplib::Result result = Get(credentials, member, "/standing?nonce=" + nonce);
  if (!result ||
      !SameSecret(result->get_header_value(kSignatureHeader),
                  SignatureOf(credentials, "etcd standing", member.name, nonce, result->body))) {
    return std::nullopt;
  }
  return ParseAnswer(result->body);
}

}  // namespace

StandingServer::StandingServer(const Credentials& credentials, NodeSpec member,
                               std::function<EtcdStanding()> standing,
                               std::function<void(uint64_t founding)> go_on) {
  ListenBeyondOwnName(credentials, member);
  const auto challenge = std::make_shared<std::string>(NewSecret());
  const auto answer = [credentials, challenge, name = member.name, standing = std::move(standing)](
                          const httplib::Request& request, httplib::Response& response) {
    const std::string body = ToAnswer(standing());
    response.set_header(kSignatureHeader, SignatureOf(credentials, "etcd standing", name,
                                                      request.get_param_value("nonce"), body));
    response.set_header(kChallengeHeader, *challenge);
    response.set_content(body, "application/json");
  };
  const auto obey = [credentials, challenge, name = member.name, go_on = std::move(go_on)](
                        const httplib::Request& request, httplib::Response& response) {
    const std::string order = request.get_param_value("founding");
    uint64_t founding = 0;
    if (!absl::SimpleAtoi(order, &founding) ||
        !SameSecret(request.get_param_value("signature"),
                    SignatureOf(credentials, "go on", name, *challenge, order))) {
      response.status = 403;
      return;
    }
    *challenge = NewSecret();
    go_on(founding);
  };
  server_ = std::make_unique<WebServer>(
      ParseAddress(member.http), credentials,
      [&](httplib::Server& routes) { routes.Get("/standing", answer).Get("/go-on", obey); });
}

StandingServer::~StandingServer() = default;

std::vector<std::optional<EtcdStanding>> SurveyStandings(const Job& job) {
  std::vector<std::future<std::optional<EtcdStanding>>> asked(job.etcd_members.size());
  for (size_t i = 0; i < asked.size(); ++i) {
    asked[i] = std::async(std::launch::async, AskStanding, std::cref(job.credentials),
                          std::cref(job.etcd_members[i]));
  }
  std::vector<std::optional<EtcdStanding>> answers(asked.size());
  for (size_t i = 0; i < asked.size(); ++i) answers[i] = asked[i].get();
  return answers;
}

bool OrderToGoOn(const Credentials& credentials, const NodeSpec& member, uint64_t founding) {
  const httplib::Result first = Get(credentials, member, "/standing");
  if (!first) return false;
  const std::string order = std::to_string(founding);
  const std::string signature = SignatureOf(credentials, "go on", member.name,
                                            first->get_header_value(kChallengeHeader), order);
  const httplib::Result result =
      Get(credentials, member, fmt::format("/go-on?founding={}&signature={}", order, signature));
  return result && result->status == 200;
}

std::string ToString(const EtcdStanding& standing) { return Stored(standing).dump(); }

std::optional<EtcdStanding> ParseStanding(const std::string& text) {
  try {
    const json fields = json::parse(text);
    if (const int format = fields.at("format"); format > kFormat) {
      throw Error(fmt::format("etcd's standing.json has format {}, and this release reads {}",
                              format, kFormat));
    }
    return EtcdStanding{fields.at("founding"), fields.at("established")};
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

}  // namespace paceline
