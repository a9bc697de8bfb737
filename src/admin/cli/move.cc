// `move` and `drain`, which differ only in how they name the replicas to move.
#include <fmt/ranges.h>

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/status/maintenance.h"
#include "core/base/host_name.h"

namespace paceline {
namespace {

struct MoveOptions : ActionOptions {
  std::string place;
  std::string to;
};

// What would stop with the place. A replica is among it only if the entries of its host name unlike
// zones. We cannot tell which of those is wrong, so it is named and not moved.
std::vector<std::string> Staying(const Report& report, const std::string& place,
                                 const pb::Status& after) {
  const std::set<std::string> named = SelectNodes(report, {place});
  const std::set<std::string> there = NodesThatStopWith(report, {place});
  std::vector<std::string> staying;
  for (const NodeReport& node : report.nodes) {
    if (!there.contains(node.name) || node.state == NodeState::kRetired || node.stands_by) continue;
    const bool is_missed = !named.contains(node.name) && FindAssigned(after, node.name) != nullptr;
    if (node.kind != NodeKind::kServer || is_missed) staying.push_back(node.name);
  }
  return staying;
}

void SayWhatStays(const std::string& place, const std::vector<std::string>& staying,
                  const pb::Status& after) {
  std::vector<std::string> replicas;
  std::vector<std::string> others;
  for (const std::string& name : staying) {
    (FindAssigned(after, name) != nullptr ? replicas : others).push_back(name);
  }
  if (replicas.empty()) {
    fmt::print("No shard depends on {} now.\n", place);
  } else {
    fmt::print(
        "Not moved: {0}. The job file puts each in another zone, but on a host with an entry in "
        "{1}. If that host is in {1}, drain it by its name. Correct the wrong `zone`.\n",
        fmt::join(replicas, ", "), place);
  }
  if (others.empty()) return;
  fmt::print(
      "Still there: {}. Move coordinators and etcd's members before you retire it, and ask "
      "`paceline can-stop {}` first.\n",
      fmt::join(others, ", "), place);
}

// Those of a reshard that is prepared or under way.
std::vector<std::string> NextReplicasAt(const std::string& place, const Job& job,
                                        const pb::Status& status) {
  pb::Layout next = status.resharding().layout();
  if (!status.has_resharding() &&
      job.next_layout > std::max(status.layout(), status.abandoned_layout()))
    next = job.Next().LayoutProto();
  std::vector<std::string> names;
  for (const pb::Layout::Shard& shard : next.shards()) {
    for (const pb::Node& node : shard.replicas()) {
      if (place == node.zone() || place == HostOf(node.address())) names.push_back(node.name());
    }
  }
  return names;
}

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
  // A server that a reshard has left behind looks as if it had given up its slot.
  if (after.layout() != report.status.layout()) {
    throw InvalidArgument(fmt::format(
        "a reshard has given the job other servers meanwhile, which may be on {}. Ask again",
        options.place));
  }
  if (const auto next = NextReplicasAt(options.place, reporter.job(), after); !next.empty()) {
    throw InvalidArgument(
        fmt::format("a reshard will put {} on {}. Finish or abandon that, and drain it again",
                    next.front(), options.place));
  }
  if (!options.to.empty() && FindAssigned(after, options.to) == nullptr) {
    throw InvalidArgument(
        fmt::format("the slot of {} has gone to another spare than {}", options.place, options.to));
  }
  const std::vector<std::string> staying = Staying(report, options.place, after);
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
  SayWhatStays(options.place, staying, after);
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
