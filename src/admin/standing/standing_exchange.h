#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/protocol/hosts/etcd_standing.h"
#include "runtime/config/job.h"

namespace paceline {

class WebServer;

constexpr const char* kStandingFile = "standing.json";

// What is kept beside a member's data. Both are empty if that is damaged, or from format 1.
struct StoredStanding {
  std::string job_id;
  RecordFloor floor;

  bool operator==(const StoredStanding&) const = default;
};

// Answers at the member's `http` address. Answers and orders are signed with the job's secret.
class StandingServer {
 public:
  StandingServer(const Credentials& credentials, NodeSpec member,
                 std::function<std::optional<EtcdStanding>()> standing,
                 std::function<void()> go_on);
  ~StandingServer();

 private:
  std::unique_ptr<WebServer> server_;
};

// By member. None if its host gives no true answer within a second or two. Those that `seats` has
// as retired are not asked.
std::vector<std::optional<EtcdStanding>> SurveyStandings(const Job& job,
                                                         const EtcdSeats& seats = {});
// Tells the member's host to found a new etcd, whoever is silent. False if it does not agree.
bool OrderToGoOn(const Credentials& credentials, const NodeSpec& member);

std::string ToString(const StoredStanding& standing);
// Throws Error if it is a later release's.
StoredStanding ParseStanding(const std::string& text);

}  // namespace paceline
