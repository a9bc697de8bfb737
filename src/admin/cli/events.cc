#include <fmt/chrono.h>

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/status/status_screen.h"

namespace paceline {
namespace {

std::string UtcTime(int64_t unix_millis) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(unix_millis / 1000),
                     unix_millis % 1000);
}

int Events(const ActionOptions& options) {
  const pb::Status status =
      Operator(options.job, Role::kWorker).FetchStatus(FromSeconds(options.timeout), true);
  if (status.schedule().empty()) {
    throw Unavailable("no coordinator has the ledger; the job waits for " + status.waiting_for());
  }
  nlohmann::json list = nlohmann::json::array();
  for (const pb::Event& event : status.events()) {
    if (options.json) {
      list.push_back({{"time", UtcTime(event.unix_millis())},
                      {"version", event.version()},
                      {"kind", event.kind()},
                      {"text", event.text()}});
    } else {
      fmt::print("{}  v{:<7} {:<11} {}\n", UtcTime(event.unix_millis()), event.version(),
                 event.kind(), Printable(event.text()));
    }
  }
  if (options.json) PrintJson({{"events", list}});
  return 0;
}

const CliCommand kEvents("events", "List switches, deaths, failovers and who changed what",
                         [](CLI::App& app) {
                           auto options = std::make_shared<ActionOptions>();
                           options->timeout = 10;
                           options->AddTo(app);
                           return [options] { return Events(*options); };
                         });

}  // namespace
}  // namespace paceline
