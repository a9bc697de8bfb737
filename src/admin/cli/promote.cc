#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "client/serving/promotion.h"

namespace paceline {
namespace {

struct PromotionOptions : ActionOptions {
  std::string path;
  std::optional<uint64_t> version;
};

int Run(const PromotionOptions& options) {
  Operator connection(options.job);
  const pb::Promotion promoted =
      Promote(Location::Parse(options.path, options.bucket_timeout), options.version,
              [&](const pb::Command& command) { options.Run(connection, command); });
  if (options.json) {
    PrintJson({{"path", promoted.path()}, {"version", promoted.version()}});
  } else {
    fmt::print("Promoted version {}. Gated followers read it from {}.\n", promoted.version(),
               promoted.path());
  }
  return 0;
}

const CliCommand kPromote("promote", "Have gated followers serve an export", [](CLI::App& app) {
  auto options = std::make_shared<PromotionOptions>();
  app.add_option("export", options->path,
                 "The export or increment that you have validated. It may be in s3://. Followers "
                 "read it at this path, so keep it, with what it builds on in its folder")
      ->required();
  app.add_option("--version", options->version,
                 "The version that you have validated. A file of another one is refused")
      ->check(CLI::NonNegativeNumber);
  options->AddTo(app);
  return [options] { return Run(*options); };
});

}  // namespace
}  // namespace paceline
