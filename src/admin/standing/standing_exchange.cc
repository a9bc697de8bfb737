#include "admin/standing/standing_exchange.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <future>
#include <nlohmann/json.hpp>

#include "core/base/hash.h"
#include "runtime/config/own_name.h"
#include "runtime/metrics/monitor.h"
#include "runtime/metrics/web_server.h"

namespace paceline {
namespace {

using nlohmann::json;

constexpr int kFormat = 2;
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

json ToJson(const RecordFloor& floor) {
  return {{"record", absl::BytesToHexString(floor.record)},
          {"slot_map", absl::BytesToHexString(floor.slot_map)},
          {"cluster", floor.cluster},
          {"term", floor.place.term},
          {"index", floor.place.index}};
}

RecordFloor FloorIn(const json& fields) {
  return {absl::HexStringToBytes(fields.at("record").get<std::string>()),
          absl::HexStringToBytes(fields.at("slot_map").get<std::string>()), fields.at("cluster"),
          LogPlace{fields.at("term"), fields.at("index")}};
}

std::string ToAnswer(const EtcdStanding& standing) {
  const json fields = {{"roster", standing.roster},     {"run", standing.run},
                       {"founding", standing.founding}, {"founders", standing.founders},
                       {"led", standing.led},           {"unbroken", standing.unbroken},
                       {"ticket", standing.ticket},     {"floor", ToJson(standing.floor)},
                       {"unheard", standing.unheard}};
  return fields.dump();
}

std::optional<EtcdStanding> ParseAnswer(const std::string& text) {
  try {
    const json fields = json::parse(text);
    return EtcdStanding{fields.at("roster"),
                        fields.at("run"),
                        fields.at("founding"),
                        fields.at("founders"),
                        fields.at("led"),
                        fields.at("unbroken"),
                        fields.at("ticket"),
                        FloorIn(fields.at("floor")),
                        fields.value("unheard", std::vector<size_t>())};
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
                               std::function<std::optional<EtcdStanding>()> standing,
                               std::function<void()> go_on) {
  ListenBeyondOwnName(credentials, member);
  const auto challenge = std::make_shared<std::string>(NewSecret());
  const auto answer = [credentials, challenge, name = member.name, standing = std::move(standing)](
                          const httplib::Request& request, httplib::Response& response) {
    const std::optional<EtcdStanding> present = standing();
    if (!present) {
      response.status = 503;
      return;
    }
    const std::string body = ToAnswer(*present);
    response.set_header(kSignatureHeader, SignatureOf(credentials, "etcd standing", name,
                                                      request.get_param_value("nonce"), body));
    response.set_header(kChallengeHeader, *challenge);
    response.set_content(body, "application/json");
  };
  const auto obey = [credentials, challenge, name = member.name, go_on = std::move(go_on)](
                        const httplib::Request& request, httplib::Response& response) {
    if (!SameSecret(request.get_param_value("signature"),
                    SignatureOf(credentials, "go on", name, *challenge, ""))) {
      response.status = 403;
      return;
    }
    *challenge = NewSecret();
    go_on();
  };
  server_ = std::make_unique<WebServer>(
      ParseAddress(member.http), credentials,
      [&](httplib::Server& routes) { routes.Get("/standing", answer).Get("/go-on", obey); });
}

StandingServer::~StandingServer() = default;

std::vector<std::optional<EtcdStanding>> SurveyStandings(const Job& job, const EtcdSeats& seats) {
  std::vector<std::future<std::optional<EtcdStanding>>> asked(job.etcd_members.size());
  for (size_t i = 0; i < asked.size(); ++i) {
    if (!seats.empty() && seats[i] == EtcdSeat::kRetired) continue;
    asked[i] = std::async(std::launch::async, AskStanding, std::cref(job.credentials),
                          std::cref(job.etcd_members[i]));
  }
  std::vector<std::optional<EtcdStanding>> answers(asked.size());
  for (size_t i = 0; i < asked.size(); ++i) {
    if (asked[i].valid()) answers[i] = asked[i].get();
  }
  return answers;
}

bool OrderToGoOn(const Credentials& credentials, const NodeSpec& member) {
  const httplib::Result first = Get(credentials, member, "/standing");
  if (!first) return false;
  const std::string signature =
      SignatureOf(credentials, "go on", member.name, first->get_header_value(kChallengeHeader), "");
  const httplib::Result result = Get(credentials, member, "/go-on?signature=" + signature);
  return result && result->status == 200;
}

std::string ToString(const StoredStanding& standing) {
  json fields = {{"format", kFormat}, {"job", standing.job_id}, {"floor", ToJson(standing.floor)}};
  fields.emplace("checksum", HashOf(fields.dump()));
  return fields.dump();
}

StoredStanding ParseStanding(const std::string& text) {
  try {
    json fields = json::parse(text);
    const json checksum = fields.value("checksum", json());
    fields.erase("checksum");
    if (!checksum.is_null() && checksum != HashOf(fields.dump())) return {};
    if (const int format = fields.at("format"); format > kFormat) {
      throw Error(fmt::format("etcd's standing.json has format {}, and this release reads 1 to {}",
                              format, kFormat));
    }
    if (checksum.is_null()) return {};
    return {fields.at("job"), FloorIn(fields.at("floor"))};
  } catch (const json::exception&) {
    return {};
  }
}

}  // namespace paceline
