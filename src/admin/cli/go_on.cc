// `found` and `go-on`: the operator's word for what a job may not decide by itself.
#include <fmt/ranges.h>

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/process/poll.h"
#include "admin/standing/standing_exchange.h"
#include "admin/status/maintenance.h"
#include "runtime/config/founding.h"

namespace paceline {
namespace {

// The silent machines may have been through foundings and generations that the rest never saw. The
// job leaps past any such number, so that nothing of theirs outranks it when they return.
constexpr uint64_t kLeap = 4096;
constexpr Duration kPatience = 1s;

struct GoOnOptions : ActionOptions {
  std::vector<std::string> without;
};

std::set<std::string> SilentNodes(const Report& report, const std::vector<std::string>& places) {
  std::set<std::string> names = SelectNodes(report, places);
  std::map<std::string, int> leads;
  for (const NodeReport& node : report.nodes) {
    const bool left_out = names.contains(node.name);
    if (left_out && (node.state == NodeState::kOk || node.state == NodeState::kCatchingUp))
      throw InvalidArgument(fmt::format("{} answers, so the job is not waiting for it", node.name));
    if (node.kind == NodeKind::kEtcd) leads["etcd"] += left_out ? -1 : 1;
    if (node.shard && !node.incoming)
      leads[fmt::format("shard {}", *node.shard)] += left_out ? -1 : 1;
  }
  for (const auto& [group, lead] : leads) {
    if (lead > 0) continue;
    throw InvalidArgument(fmt::format(
        "{} would have no majority. Start an empty machine under the name of one that is lost",
        group));
  }
  return names;
}

void RestartEtcdIfItWaits(const Job& job, const std::set<std::string>& without) {
  if (!job.etcd_on_hosts) return;
  const auto survey = SurveyStandings(job);
  bool waits = false;
  for (const std::optional<EtcdStanding>& standing : survey) {
    if (standing && standing->led) return;
    waits = waits || !standing;
  }
  if (!waits) return;
  for (size_t i = 0; i < survey.size(); ++i) {
    const NodeSpec& member = job.etcd_members[i];
    if (!survey[i] && !without.contains(member.name))
      throw Unavailable(fmt::format("{} does not answer either, at {}", member.name, member.http));
  }
  for (size_t i = 0; i < survey.size(); ++i) {
    const NodeSpec& member = job.etcd_members[i];
    if (survey[i] && !OrderToGoOn(job.credentials, member))
      throw Unavailable(fmt::format("{} did not take the order. Try again", member.http));
  }
}

// Returns the version once the job commits.
Version Consent(Reporter& reporter, pb::GoOn consent, double timeout) {
  std::string waiting_for = "a coordinator: none answers";
  Version version = 0;
  const auto commits = [&] {
    pb::StatusRequest request;
    request.set_brief(true);
    if (consent.without().empty() || consent.generation() > 0) *request.mutable_go_on() = consent;
    for (const auto& [name, status] :
         reporter.connection().Survey(reporter.job().CoordinatorNodes(), kPatience, request)) {
      if (status.lost()) throw InvalidArgument("the job waits for " + status.waiting_for());
      if (status.can_commit()) version = status.version();
      if (status.active() || consent.generation() == 0) waiting_for = status.waiting_for();
      if (status.active() && consent.generation() == 0 && !consent.without().empty())
        consent.set_generation(status.generation() + kLeap);
    }
    return version > 0;
  };
  if (PollUntil(commits, FromSeconds(timeout))) return version;
  throw Unavailable("the job still waits for " + waiting_for);
}

Version GiveConsent(Reporter& reporter, const std::set<std::string>& without, bool found,
                    double timeout) {
  if (!without.empty()) RestartEtcdIfItWaits(reporter.job(), without);
  pb::GoOn consent;
  consent.mutable_without()->Add(without.begin(), without.end());
  consent.set_found(found);
  return Consent(reporter, consent, timeout);
}

int Found(const GoOnOptions& options) {
  Reporter reporter(options.job);
  const Report report = reporter.Take();
  Version version = report.status.version();
  if (version == 0 && IsMarkedAsFounded(reporter.job())) {
    throw InvalidArgument(
        "the job has been founded before. If its disks are lost, restore a checkpoint into a new "
        "job");
  }
  if (version == 0) {
    version = GiveConsent(reporter, SilentNodes(report, options.without), /*found=*/true,
                          options.timeout);
  }
  MarkAsFounded(reporter.job());
  if (options.json) {
    PrintJson({{"version", version}});
  } else {
    fmt::print("The job is founded, and at version {}.\n", version);
  }
  return 0;
}

int GoOn(const GoOnOptions& options) {
  Reporter reporter(options.job);
  const Report report = reporter.Take();
  if (report.status.can_commit()) throw InvalidArgument("the job is running, and waits for nobody");
  const std::set<std::string> without = SilentNodes(report, options.without);
  const Version held = report.status.version();
  if (held == 0) {
    throw InvalidArgument(
        "no machine that answers holds the job. If no other does, restore a checkpoint into a new "
        "job");
  }
  const std::string risk = fmt::format(
      "The machines that answer hold version {}. If one of their disks is old or was lost, later "
      "steps that only {} holds are lost, and workers that have seen them will refuse the job.",
      held, fmt::join(options.without, " or "));
  if (!options.json) fmt::print("{}\n", risk);
  std::fflush(stdout);
  const Version version = GiveConsent(reporter, without, /*found=*/false, options.timeout);
  if (options.json) {
    PrintJson({{"held_version", held}, {"may_be_lost", risk}, {"version", version}});
  } else {
    fmt::print("The job goes on, at version {}.\n", version);
  }
  return 0;
}

std::shared_ptr<GoOnOptions> Define(CLI::App& app, bool without_is_required) {
  auto options = std::make_shared<GoOnOptions>();
  options->timeout = 120;
  app.add_option("--without", options->without, "Hosts, zones or nodes that will not answer")
      ->required(without_is_required);
  options->AddTo(app);
  return options;
}

const CliCommand kFound("found", "Say that a job whose disks are all empty is a new one",
                        [](CLI::App& app) {
                          return [options = Define(app, false)] { return Found(*options); };
                        });

const CliCommand kGoOn("go-on",
                       "Stop waiting for a machine, and lose any steps that it alone holds",
                       [](CLI::App& app) {
                         return [options = Define(app, true)] { return GoOn(*options); };
                       });

}  // namespace
}  // namespace paceline
