#include "admin/dashboard/dashboard.h"

#include "admin/cli/command.h"
#include "admin/cli/output.h"
#include "runtime/metrics/monitor.h"

namespace paceline {
namespace {

struct Options {
  std::string job;
  bool json = false;
};

int ShowLogin(const Options& options) {
  const Job job = LoadJob(options.job);
  std::vector<std::string> urls;
  for (const NodeSpec& node : job.coordinators) {
    if (!node.http.empty()) urls.push_back(UrlOf(node, job.credentials));
  }
  if (urls.empty()) throw InvalidArgument("no coordinator has an `http` address in the job file");
  const std::string password = DashboardPassword(job.credentials);
  if (options.json) {
    PrintJson({{"urls", urls}, {"password", password}});
  } else {
    fmt::print("Open any of:\n  {}\nPassword: {}\n", fmt::join(urls, "\n  "), password);
  }
  return 0;
}

const CliCommand kDashboard("dashboard", "Print the dashboard's addresses and password",
                            [](CLI::App& app) {
                              auto options = std::make_shared<Options>();
                              AddJobOption(app, options->job);
                              AddJsonFlag(app, options->json);
                              return [options] { return ShowLogin(*options); };
                            });

}  // namespace
}  // namespace paceline
