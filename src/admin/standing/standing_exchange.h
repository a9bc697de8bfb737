#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/protocol/hosts/etcd_standing.h"
#include "runtime/config/job.h"

namespace paceline {

class WebServer;

// Answers at the member's `http` address. Answers and orders are signed with the job's secret.
class StandingServer {
 public:
  StandingServer(const Credentials& credentials, NodeSpec member,
                 std::function<EtcdStanding()> standing,
                 std::function<void(uint64_t founding)> go_on);
  ~StandingServer();

 private:
  std::unique_ptr<WebServer> server_;
};

// By member. None if its host gives no true answer within a second or two.
std::vector<std::optional<EtcdStanding>> SurveyStandings(const Job& job);
// Tells the member's host to start an empty etcd, whoever is silent. False if it does not agree.
bool OrderToGoOn(const Credentials& credentials, const NodeSpec& member, uint64_t founding);

// As it is stored.
std::string ToString(const EtcdStanding& standing);
// None if it is damaged. Throws Error if it is a later release's.
std::optional<EtcdStanding> ParseStanding(const std::string& text);

}  // namespace paceline
