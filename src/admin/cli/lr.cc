#include "admin/cli/action.h"
#include "admin/cli/output.h"

namespace paceline {
namespace {

struct RateOptions : ActionOptions {
  double rate = 0;
  std::string table;
};

int SetRate(const RateOptions& options) {
  pb::Command command;
  command.mutable_set_rate()->set_table(options.table);
  command.mutable_set_rate()->set_lr(options.rate);
  Operator connection(options.job);
  const pb::Outcome outcome = options.Run(connection, command);
  if (options.json) {
    PrintJson({{"boundary", outcome.boundary()}, {"version", outcome.version()}});
  } else {
    fmt::print("The learning rate is {} from clock {}.\n", options.rate, outcome.boundary());
  }
  return 0;
}

const CliCommand kRate("lr", "Change the learning rate at one clock", [](CLI::App& app) {
  auto options = std::make_shared<RateOptions>();
  app.add_option("rate", options->rate, "The new learning rate")->required();
  app.add_option("--table", options->table,
                 "Only this table (default: all that have an optimizer)");
  options->AddTo(app);
  return [options] { return SetRate(*options); };
});

}  // namespace
}  // namespace paceline
