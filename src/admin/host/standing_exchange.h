#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "admin/host/etcd_standing.h"
#include "runtime/config/job.h"

namespace paceline {

class WebServer;

// Answers at the member's `http` address. Answers are signed with the job's secret.
class StandingServer {
 public:
  StandingServer(const Credentials& credentials, NodeSpec member,
                 std::function<EtcdStanding()> standing);
  ~StandingServer();

 private:
  std::unique_ptr<WebServer> server_;
};

// None if its host gives no true answer within a second or two.
std::optional<EtcdStanding> AskStanding(const Credentials& credentials, const NodeSpec& member);

// As it is stored and sent.
std::string ToString(const EtcdStanding& standing);
std::optional<EtcdStanding> ParseStanding(const std::string& text);

}  // namespace paceline
