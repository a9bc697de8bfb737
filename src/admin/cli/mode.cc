#include <fmt/format.h>

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/status/status_wait.h"
#include "admin/status/switch_wait.h"
#include "core/protocol/ledger/schedule.h"
#include "runtime/config/job.h"

namespace paceline {
namespace {

struct ModeOptions : ActionOptions {
  std::string mode;
  bool wait = false;
};

std::string Describe(const SwitchWait& wait) {
  if (wait.likely_seconds == 0) return "";
  std::string text =
      fmt::format(" Every worker should be there in about {:.1f} s", wait.likely_seconds);
  if (wait.longest_seconds > 2 * wait.likely_seconds) {
    text += fmt::format(", or {:.1f} s if laggards do not catch up", wait.longest_seconds);
  }
  return text + ".";
}

// An idle worker holds nobody up, so the job itself does not name it.
std::string DescribeGoal(const pb::Status& status, Clock boundary) {
  constexpr size_t kWorkersNamed = 3;
  std::vector<std::string> behind;
  for (const pb::Status::Worker& worker : status.workers()) {
    if (worker.state() == pb::WorkerRecord::LIVE && worker.next_clock() < boundary)
      behind.push_back(fmt::format("{} is at clock {}", worker.name(), worker.next_clock()));
  }
  if (behind.size() > kWorkersNamed + 1) {
    behind[kWorkersNamed] = fmt::format("and {} more are behind", behind.size() - kWorkersNamed);
    behind.resize(kWorkersNamed + 1);
  }
  if (behind.empty() && status.active()) behind.emplace_back("no worker is taking steps");
  return fmt::format("every worker to reach clock {}{}{}", boundary, behind.empty() ? "" : ": ",
                     fmt::join(behind, ", "));
}

// The timeout counts from the last time that the minimum clock moved.
void Follow(const ModeOptions& options, Operator& connection, Clock boundary) {
  Time next_line = std::chrono::steady_clock::now() + 1s;
  pb::Status status;
  for (Clock minimum = -1; minimum < boundary;) {
    status = WaitForStatus(
        connection, DescribeGoal(status, boundary), FromSeconds(options.timeout),
        [&](const pb::Status& now) { return !now.schedule().empty() && now.minimum() > minimum; });
    minimum = status.minimum();
    if (options.json || minimum >= boundary || std::chrono::steady_clock::now() < next_line)
      continue;
    next_line = std::chrono::steady_clock::now() + 1s;
    fmt::print(stderr, "The slowest worker is at clock {}.{}\n", minimum,
               Describe(EstimateSwitchWait(status, boundary)));
  }
  if (!options.json) fmt::print(stderr, "Every worker has reached clock {}.\n", boundary);
}

int SetMode(const ModeOptions& options) {
  const BoundRange mode = ParseMode(options.mode);
  Operator connection(options.job);
  pb::Command command;
  PutMode(mode, *command.mutable_set_mode());
  const pb::Outcome outcome = options.Run(connection, command);
  const SwitchWait wait = EstimateSwitchWait(TryFetchStatus(connection), outcome.boundary());

  nlohmann::json result = {{"boundary", outcome.boundary()}, {"version", outcome.version()}};
  if (options.json) {
    result["likely_wait_seconds"] = wait.likely_seconds;
    result["longest_wait_seconds"] = wait.longest_seconds;
  } else {
    fmt::print(stderr, "The mode is {} from clock {}.{}\n", DescribeBound(mode), outcome.boundary(),
               Describe(wait));
  }
  PrintJson(result);
  if (options.wait) Follow(options, connection, outcome.boundary());
  return 0;
}

const CliCommand kMode("mode", "Switch the running job's mode at one clock", [](CLI::App& app) {
  auto options = std::make_shared<ModeOptions>();
  app.add_option("mode", options->mode,
                 "lockstep, async, a bound such as 3, auto, or auto:LEAST-MOST")
      ->required();
  options->AddTo(app);
  app.add_flag("--wait", options->wait, "Return once every worker has reached the boundary");
  return [options] { return SetMode(*options); };
});

}  // namespace
}  // namespace paceline
