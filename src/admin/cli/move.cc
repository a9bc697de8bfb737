// `move` and `drain`, which differ only in how they name the replicas to move.
#include <fmt/ranges.h>

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/status/maintenance.h"

namespace paceline {
namespace {

struct MoveOptions : ActionOptions {
  std::string place;
  std::string to;
};

int Move(const MoveOptions& options, bool one_replica) {
  Reporter reporter(options.job);
  const Report report = reporter.Take();
  const auto holds_slot = [&](const NodeReport& node) {
    return node.name == options.place && node.shard;
  };
  if (one_replica && std::ranges::none_of(report.nodes, holds_slot)) {
    throw InvalidArgument(fmt::format("no shard has a replica named '{}'", options.place));
  }
  pb::MoveRequest request;
  const std::set<std::string> named = SelectNodes(report, {options.place});
  for (const std::string& name : named) request.add_vacate(name);
  request.set_to(options.to);
  request.set_author(Author());

  const pb::Status before = reporter.connection().FetchStatus(FromSeconds(options.timeout));
  std::vector<std::string> vacated;
  Vacate(reporter.connection(), request, FromSeconds(options.timeout),
         [&](const std::string& name) {
           vacated.push_back(name);
           if (!options.json) fmt::print("{} has given up its slot\n", name);
         });
  const pb::Status after = reporter.connection().FetchStatus(FromSeconds(options.timeout));
  if (!options.to.empty() && FindAssigned(after, options.to) == nullptr) {
    throw InvalidArgument(
        fmt::format("the slot of {} has gone to another spare than {}", options.place, options.to));
  }
  std::vector<std::string> staying;
  for (const NodeReport& node : report.nodes) {
    if (node.kind != NodeKind::kServer && named.contains(node.name)) staying.push_back(node.name);
  }
  std::vector<std::string> refilled;
  for (const pb::Status::Replica& spare : before.spares()) {
    const std::string& name = spare.node().name();
    if (spare.vacated() && FindAssigned(after, name) != nullptr) refilled.push_back(name);
  }
  if (options.json) {
    PrintJson({{"vacated", vacated},
               {"refilled", refilled},
               {"staying", staying},
               {"sees_etcd", report.ShowsEtcd()}});
    return 0;
  }
  fmt::print("No shard depends on {} now.\n", options.place);
  if (!staying.empty()) {
    fmt::print(
        "Still there: {}. Move coordinators and etcd's members before you retire it, and ask "
        "`paceline can-stop {}` first.\n",
        fmt::join(staying, ", "), options.place);
  }
  if (!one_replica && !report.ShowsEtcd()) {
    fmt::print(
        "This folder cannot tell whether etcd has a member there. Before you retire it, ask "
        "`paceline can-stop {}` with the job's own folder or a host's.\n",
        options.place);
  }
  for (const std::string& name : refilled) {
    fmt::print("{} was vacated earlier, but holds a slot again.\n", name);
  }
  return 0;
}

std::shared_ptr<MoveOptions> Define(CLI::App& app, const char* name, const char* help) {
  auto options = std::make_shared<MoveOptions>();
  options->timeout = 3600;
  app.add_option(name, options->place, help)->required();
  options->AddTo(app);
  return options;
}

const CliCommand kMove("move", "Replace a replica, dead or alive, with a spare", [](CLI::App& app) {
  auto options = Define(app, "replica", "Its name");
  app.add_option("--to", options->to, "The spare (default: the one that spreads the shard best)");
  return [options] { return Move(*options, true); };
});

const CliCommand kDrain("drain", "Move every replica off a host or zone", [](CLI::App& app) {
  auto options = Define(app, "place", "A host or a zone, as in the job file");
  return [options] { return Move(*options, false); };
});

}  // namespace
}  // namespace paceline
