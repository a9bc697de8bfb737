#pragma once

#include <optional>
#include <string>

#include "admin/dashboard/history.h"
#include "admin/status/report.h"

namespace httplib {
class Server;
}  // namespace httplib

namespace paceline {

// Whoever knows it can see the job and switch its mode, and nothing more. Throws InvalidArgument
// for a worker's credentials.
std::string DashboardPassword(const Credentials& credentials);

// The operator's page. It is an ordinary client of the job, so every coordinator can serve it.
class Dashboard {
 public:
  explicit Dashboard(const Job& job);

  void AddRoutes(httplib::Server& routes);

 private:
  nlohmann::json State();
  nlohmann::json SetMode(const std::string& mode);
  Reporter& reporter();

  const std::string job_file_;
  const std::string password_;
  StatusHistory history_;
  std::optional<Reporter> reporter_;  // Made when somebody first looks.
};

}  // namespace paceline
