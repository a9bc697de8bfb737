// `found` and `go-on`: the operator's word for what a job may not decide by itself.
#include <fmt/ranges.h>

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/process/poll.h"
#include "admin/standing/standing_exchange.h"
#include "admin/status/maintenance.h"
#include "admin/status/status_wait.h"
#include "core/base/host_name.h"
#include "runtime/config/founding.h"

namespace paceline {
namespace {

// The silent machines may have been through foundings and generations that the rest never saw. The
// job leaps past any such number, so that nothing of theirs outranks it when they return.
constexpr uint64_t kLeap = 4096;
constexpr Duration kPatience = 1s;

struct GoOnOptions : ActionOptions {
  std::vector<std::string> without;
  uint64_t history = 0;
};

using Names = std::set<std::string>;

// An etcd member that waits for the others does not run, so its host answers for it.
Names LostNodes(const Job& job, const Report& report) {
  Names lost;
  for (const NodeReport& node : report.nodes) {
    if (node.state != NodeState::kOk && node.state != NodeState::kCatchingUp)
      lost.insert(node.name);
  }
  for (const auto* servers : {&report.status.replicas(), &report.status.spares()}) {
    for (const pb::Status::Replica& server : *servers) {
      if (server.disk_hangs()) lost.insert(server.node().name());
    }
  }
  if (!job.etcd_on_hosts) return lost;
  const auto survey = SurveyStandings(job);
  for (size_t i = 0; i < survey.size(); ++i) {
    if (survey[i]) lost.erase(job.etcd_members[i].name);
  }
  return lost;
}

std::string NotAwaited(const std::string& name) {
  return name + " answers, so the job is not waiting for it";
}

// A machine with a dead disk runs its other nodes well. The job still hears those.
Names NodesToGiveUp(const Job& job, const Report& report, const std::vector<std::string>& places) {
  if (!report.ShowsEtcd())
    throw InvalidArgument("this folder does not show etcd. Use the job's own folder or a host's");
  const Names lost = LostNodes(job, report);
  const auto is_lost = [&](const std::string& name) { return lost.contains(name); };
  for (const std::string& place : places) {
    if (std::ranges::none_of(SelectNodes(report, {place}), is_lost))
      throw InvalidArgument(NotAwaited(place));
  }
  Names names = SelectNodes(report, places);
  // The job waits for those of a prepared reshard too, and the report may not show them yet.
  for (const ServerSpec& server : job.next_servers) {
    const auto is_there = [&](const std::string& place) {
      return place == server.zone || place == HostOf(server.address);
    };
    if (std::ranges::any_of(places, is_there)) names.insert(server.name);
  }
  int etcd_lead = 0;
  for (const NodeReport& node : report.nodes) {
    if (node.IsSeatedInEtcd())
      etcd_lead += names.contains(node.name) && is_lost(node.name) ? -1 : 1;
  }
  if (etcd_lead <= 0) {
    throw InvalidArgument(
        "etcd would have no majority. Start an empty machine under the name of one that is lost");
  }
  return names;
}

void RestartEtcdIfItWaits(const Job& job, const Names& without) {
  if (!job.etcd_on_hosts) return;
  const auto survey = SurveyStandings(job);
  const std::vector<NodeSpec> silent = SilentMembers(job, survey);
  const auto is_led = [](const auto& standing) { return standing && standing->led; };
  if (silent.empty() || std::ranges::any_of(survey, is_led)) return;
  std::string misnamed;
  for (size_t i = 0; i < survey.size(); ++i) {
    const std::string& name = job.etcd_members[i].name;
    if (survey[i] && without.contains(name)) misnamed = ". " + NotAwaited(name);
  }
  for (const NodeSpec& member : silent) {
    if (without.contains(member.name)) continue;
    throw Unavailable(fmt::format("{} does not answer{}, at {}{}", member.name,
                                  misnamed.empty() ? " either" : "", member.http, misnamed));
  }
  for (size_t i = 0; i < survey.size(); ++i) {
    const NodeSpec& member = job.etcd_members[i];
    if (survey[i] && !OrderToGoOn(job.credentials, member))
      throw Unavailable(fmt::format("{} did not take the order. Try again", member.http));
  }
}

// Puts `consent` to the coordinators until `is_done` takes the active one's answer, and returns it.
pb::Status AskUntil(Reporter& reporter, const pb::GoOn& consent, Time deadline,
                    const std::function<bool(const pb::Status&)>& is_done) {
  pb::StatusRequest request;
  request.set_brief(true);
  *request.mutable_go_on() = consent;
  std::string waiting_for = "a coordinator: none answers";
  pb::Status active;
  const auto ask = [&] {
    active.Clear();
    for (const auto& [name, status] :
         reporter.connection().Survey(reporter.job().CoordinatorNodes(), kPatience, request)) {
      if (status.active() && status.generation() > active.generation()) active = status;
      waiting_for = (active.active() ? active : status).waiting_for();
    }
    if (!active.prospect().waiting_for().empty()) waiting_for = active.prospect().waiting_for();
    if (active.prospect().hopeless())
      throw InvalidArgument("the job would still wait for " + waiting_for);
    try {
      return is_done(active);
    } catch (const Unavailable& error) {
      waiting_for = fmt::format("a host: {}", error.what());
      return false;
    }
  };
  if (PollUntil(ask, deadline - Time::clock::now())) return active;
  throw Unavailable("the job still waits for " + waiting_for);
}

// First learns what the job would go on from, and tells `announce`. Returns the version once the
// job commits, which is never a lower one.
Version GiveConsent(Reporter& reporter, const Names& without, pb::GoOn consent, double timeout,
                    const std::function<void(const pb::Prospect&)>& announce) {
  const Time deadline = Time::clock::now() + FromSeconds(timeout);
  if (!without.empty()) RestartEtcdIfItWaits(reporter.job(), without);
  consent.mutable_without()->Add(without.begin(), without.end());
  consent.set_trial(true);
  const pb::Status trial = AskUntil(reporter, consent, deadline, [&](const pb::Status& status) {
    if (status.can_commit()) return true;
    if (status.has_prospect() && status.prospect().waiting_for().empty()) return true;
    // Again, since a host may not yet have noticed that etcd has lost its majority.
    if (!without.empty()) RestartEtcdIfItWaits(reporter.job(), without);
    return false;
  });
  pb::Prospect prospect = trial.prospect();
  if (trial.can_commit()) prospect.set_version(trial.version());
  announce(prospect);
  consent.set_trial(false);
  consent.set_version(prospect.version());
  if (!without.empty() || consent.from_less()) consent.set_generation(trial.generation() + kLeap);
  const auto is_recorded = [](const pb::Status& status) {
    return CanCommit(status) && status.prospect().waiting_for().empty();
  };
  return AskUntil(reporter, consent, deadline, is_recorded).version();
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
    pb::GoOn consent;
    consent.set_found(true);
    version = GiveConsent(reporter, NodesToGiveUp(reporter.job(), report, options.without), consent,
                          options.timeout, [](const pb::Prospect&) {});
  }
  MarkAsFounded(reporter.job());
  if (options.json) {
    PrintJson({{"version", version}});
  } else {
    fmt::print("The job is founded, and at version {}.\n", version);
  }
  return 0;
}

std::string DescribeRisk(const GoOnOptions& options, const pb::Prospect& prospect) {
  std::string risk = fmt::format("The machines that answer hold version {}.", prospect.version());
  if (!options.without.empty()) {
    risk += fmt::format(
        " If one of their disks is old or was lost, later steps that only {} holds are lost, and "
        "workers that have seen them will refuse the job.",
        fmt::join(options.without, " or "));
  }
  for (const std::string& rival : prospect.given_up()) risk += " This gives up " + rival + ".";
  return risk;
}

int GoOn(const GoOnOptions& options) {
  Reporter reporter(options.job);
  const Report report = reporter.Take();
  if (report.status.can_commit()) throw InvalidArgument("the job is running, and waits for nobody");
  pb::GoOn consent;
  consent.set_history(options.history);
  consent.set_from_less(true);
  pb::Prospect named;
  const auto announce = [&](const pb::Prospect& prospect) {
    named = prospect;
    if (!options.json) fmt::print("{}\n", DescribeRisk(options, named));
    std::fflush(stdout);
  };
  const Version version =
      GiveConsent(reporter, NodesToGiveUp(reporter.job(), report, options.without), consent,
                  options.timeout, announce);
  if (options.json) {
    PrintJson({{"held_version", named.version()},
               {"may_be_lost", DescribeRisk(options, named)},
               {"version", version}});
  } else {
    fmt::print("The job goes on, at version {}.\n", version);
  }
  return 0;
}

std::shared_ptr<GoOnOptions> Define(CLI::App& app) {
  auto options = std::make_shared<GoOnOptions>();
  options->timeout = 120;
  app.add_option("--without", options->without, "Hosts, zones or nodes that will not answer");
  options->AddTo(app);
  return options;
}

const CliCommand kFound("found", "Say that a job whose disks are all empty is a new one",
                        [](CLI::App& app) {
                          return [options = Define(app)] { return Found(*options); };
                        });

const CliCommand kGoOn(
    "go-on", "Stop waiting for a machine or a disk, and lose any steps that it alone holds",
    [](CLI::App& app) {
      auto options = Define(app);
      app.add_option("--history", options->history,
                     "The one to keep, of those that `status` names");
      return [options] { return GoOn(*options); };
    });

}  // namespace
}  // namespace paceline
