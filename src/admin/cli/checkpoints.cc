// `checkpoints`: which one to go back to.
#include <fmt/chrono.h>

#include "admin/checkpoint/series.h"
#include "admin/cli/command.h"
#include "admin/cli/output.h"
#include "core/protocol/ledger/pass_files.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

struct Options {
  std::string path;
  bool json = false;
};

nlohmann::json Describe(const Location& folder) {
  try {
    const Checkpoint checkpoint(folder);
    const pb::LedgerState& ledger = checkpoint.ledger();
    return {{"path", folder.string()},
            {"time", fmt::format("{:%Y-%m-%dT%H:%M:%S}Z",
                                 fmt::gmtime(checkpoint.index().unix_millis() / 1000))},
            {"version", ledger.version()},
            {"clock", checkpoint.next_clock()},
            {"examples", ledger.examples()},
            {"files", TrainedFiles(ledger)}};
  } catch (const InvalidArgument& error) {
    return {{"path", folder.string()}, {"error", error.what()}};
  }
}

void Print(const nlohmann::json& checkpoint) {
  const auto text = [&](const char* key) { return checkpoint[key].get<std::string>(); };
  if (checkpoint.contains("error")) return fmt::print("{}: {}\n", text("path"), text("error"));
  fmt::print("{}: {}, version {}, clock {}, {} examples\n", text("path"), text("time"),
             checkpoint["version"].dump(), checkpoint["clock"].dump(),
             checkpoint["examples"].dump());
  for (const auto& [pass, files] : checkpoint["files"].items())
    fmt::print("  pass '{}' has reached {}\n", pass, files.back().get<std::string>());
}

int List(const Options& options) {
  nlohmann::json checkpoints = nlohmann::json::array();
  for (const Location& folder : CheckpointsIn(Location::Parse(options.path)))
    checkpoints.push_back(Describe(folder));
  if (options.json) {
    PrintJson({{"checkpoints", checkpoints}});
  } else {
    std::ranges::for_each(checkpoints, Print);
  }
  return 0;
}

const CliCommand kList("checkpoints", "List a series' checkpoints, and what each has trained on",
                       [](CLI::App& app) {
                         auto options = std::make_shared<Options>();
                         app.add_option("series", options->path,
                                        "A series, or one checkpoint. It may be in s3://")
                             ->required();
                         AddJsonFlag(app, options->json);
                         return [options] { return List(*options); };
                       });

}  // namespace
}  // namespace paceline
