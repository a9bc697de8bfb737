#include "admin/cli/start_options.h"

#include "runtime/config/settings.h"

namespace paceline {

void AddShapeOptions(CLI::App& app, ClusterShape& shape) {
  app.add_option("--shards", shape.shards, "Parts that the model is split into (default 2)");
  app.add_option("--replicas", shape.replicas, "Copies of each shard (default 3)");
  app.add_option("--spares", shape.spares, "Servers that stand in for lost replicas (default 0)");
  app.add_option_function<std::string>(
      "--mode", [&](const std::string& text) { shape.bound = ParseMode(text); },
      "lockstep, async, a bound, auto, or auto:LEAST-MOST (default auto:3-8)");
  app.add_option_function<std::string>(
      "--durability", [&](const std::string& text) { shape.durability = ParseDurability(text); },
      "disk (default), or memory, which does not survive a power cut");
  const auto add_setting = [&](const std::string& name, const char* help) {
    app.add_option_function<double>(
        "--" + name, [&shape, name](double value) { SetSetting(shape.settings, name, value); },
        help);
  };
  add_setting("min-workers", "Workers that must join before the first step (default 1)");
  add_setting("stuck-timeout", "Seconds that others wait on one worker's step (default 10)");
  app.add_option_function<std::vector<std::string>>(
         "--set",
         [&](const std::vector<std::string>& list) {
           shape.settings.MergeFrom(ParseSettings(list));
         },
         "Any other setting; see `paceline set`")
      ->type_name("NAME=VALUE");
}

void StartCheckpointsIfDue(LocalCluster& cluster) {
  const bool in_memory = cluster.job().durability == Durability::kMemory;
  const double every = cluster.CheckpointSeconds().value_or(in_memory ? 600 : 0);
  if (every > 0) cluster.StartCheckpoints(FromSeconds(every));
}

}  // namespace paceline
