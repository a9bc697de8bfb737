#include "admin/cli/action.h"
#include "admin/cli/output.h"

namespace paceline {
namespace {

struct RetireOptions : ActionOptions {
  std::string pass;
  std::string file;
};

int Retire(const RetireOptions& options) {
  pb::Command command;
  command.mutable_retire()->set_pass(options.pass);
  command.mutable_retire()->set_file(options.file);
  Operator connection(options.job);
  const pb::Outcome outcome = options.Run(connection, command);
  if (options.json) {
    PrintJson({{"version", outcome.version()}, {"retired", outcome.notice()}});
  } else {
    fmt::print("Retired {}. The pass will not train the rest.\n", outcome.notice());
  }
  return 0;
}

const CliCommand kRetire("retire", "Give up files that a pass could not train", [](CLI::App& app) {
  auto options = std::make_shared<RetireOptions>();
  app.add_option("pass", options->pass, "The pass's name")->required();
  app.add_option("file", options->file, "One of the files that it has set aside; default: all");
  options->AddTo(app);
  return [options] { return Retire(*options); };
});

}  // namespace
}  // namespace paceline
