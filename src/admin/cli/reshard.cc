#include <fcntl.h>
#include <fmt/ranges.h>

#include "admin/cli/action.h"
#include "admin/cli/output.h"
#include "admin/cli/shard_count.h"
#include "admin/local_cluster/local_cluster.h"
#include "admin/local_cluster/local_job.h"
#include "admin/process/poll.h"
#include "client/reshard.h"
#include "core/base/host_name.h"
#include "core/protocol/timing/replication.h"
#include "runtime/config/certify.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

constexpr Duration kBetweenNarrations = 2s;

struct ReshardOptions : ActionOptions {
  uint32_t shards = 0;
  std::string hosts;
  bool prepare = false;
  bool drop_snapshots = false;
};

// The job decides which servers it has. This brings the job file and a local cluster into line.
class Reshard {
 public:
  explicit Reshard(const ReshardOptions& options)
      : options_(options), job_(LoadJob(options.job)), connection_(options.job) {}

  int Run() {
    if (RoleOf(job_.credentials.secret) != Role::kNode)
      throw InvalidArgument("a reshard rewrites the job file, so it needs the job's own folder");
    if (job_.IsLocal() && !options_.hosts.empty())
      throw InvalidArgument("a local cluster has no other hosts: leave out --hosts");
    const File turn(job_.file.parent_path() / ".reshard-lock", O_WRONLY | O_CREAT);
    if (!turn.TryLock()) {
      throw InvalidArgument(
          "another `paceline reshard` is at work on this job. Wait for it, or end it first");
    }
    FollowJob();
    const uint32_t before = ShardsIn(status_);
    if (options_.shards == before) {
      if (options_.prepare) {
        throw InvalidArgument(fmt::format(
            "the job has {0} shards, so there is nothing to prepare. `paceline drain` moves "
            "replicas to other hosts, and `paceline reshard {0}` abandons a reshard",
            before));
      }
      Abandon();
    } else {
      Prepare();
      NameSpareMachinesLeftOut();
      if (options_.prepare) return ReportPrepared();
      MoveToNextServers(connection_, job_, timeout(), Author(),
                        std::bind_front(&Reshard::Narrate, this));
      FollowJob();
    }
    const bool has_removed = RemoveOldServers();
    if (ShardsIn(status_) != before) NameTablesThatDependOnShards(connection_.catalog());
    return Report(before, has_removed);
  }

 private:
  Duration timeout() const { return FromSeconds(options_.timeout); }
  LocalCluster Cluster() const { return LocalCluster::Open(job_.file, {.owned = false}); }

  // Keeps `up`, `down` and `certs` out meanwhile.
  void Edit(const std::function<void()>& edit) {
    const File folder(job_.file.parent_path(), O_RDONLY | O_DIRECTORY);
    folder.Lock();
    job_ = LoadJob(job_.file);
    edit();
  }

  void FollowJob() {
    status_ = AwaitCommittingJob(connection_, timeout());
    Edit([&] {
      const bool has_moved = job_.next_layout == status_.layout();
      RequireItsServers(job_.next_layout != 0 && has_moved ? job_.Next() : job_, status_);
      if (job_.next_layout == 0 || (!has_moved && job_.next_layout > status_.abandoned_layout()))
        return;
      const std::vector<ServerSpec>& leaving = has_moved ? job_.servers : job_.next_servers;
      RequireOwnFolders(job_, leaving);
      if (job_.IsLocal()) Cluster().MarkAsRetired(leaving);
      if (has_moved) job_ = job_.Next();
      job_.next_layout = 0;
      job_.next_servers.clear();
      SaveJob(job_);
      has_dropped_servers_ = true;
    });
  }

  void Abandon() {
    const uint32_t layout = std::max(job_.next_layout, status_.resharding().layout().number());
    if (layout == 0) return;
    pb::Command command;
    command.set_abandon_reshard(layout);
    options_.Run(connection_, command);
    has_abandoned_ = true;
    FollowJob();
  }

  void Prepare() {
    if (status_.former_snapshots() > 0 && !options_.drop_snapshots) {
      throw InvalidArgument(
          "snapshots from before the last reshard are still open, and would be lost. Close them, "
          "or give --drop-snapshots. " +
          Holders());
    }
    if (job_.IsLocal()) Edit([&] { Cluster().RemoveRetired(/*running_too=*/true); });
    Edit([&] { job_.next_layout == 0 ? AddServers() : RequireSameServers(); });
    RequireSeparateFolders();
    if (job_.IsLocal()) Cluster().StartNextServers();
  }

  void RequireSameServers() const {
    if (job_.Next().ShardCount() == options_.shards && options_.hosts.empty()) return;
    throw InvalidArgument(fmt::format(
        "a reshard to {0} shards has been prepared. `paceline reshard {0}` finishes that, and "
        "`paceline reshard {1}` abandons it",
        job_.Next().ShardCount(), ShardsIn(status_)));
  }

  void RequireSeparateFolders() const {
    RequireOwnFolders(job_, job_.servers);
    RequireOwnFolders(job_, job_.next_servers);
  }

  void AddServers() {
    if (status_.has_resharding()) {
      throw InvalidArgument(fmt::format(
          "the job is moving to {} shards, which another copy of its folder has prepared. Use that "
          "one, or abandon the move with `paceline reshard {}`",
          status_.resharding().layout().shards_size(), ShardsIn(status_)));
    }
    if (!job_.IsLocal() && (options_.hosts.empty() || !options_.prepare)) {
      throw InvalidArgument(fmt::format(
          "the new shards need servers of their own, on the same hosts or on others. List those as "
          "for `init`, and run `paceline reshard {} --prepare --hosts FILE` first",
          options_.shards));
    }
    job_.next_layout = std::max(job_.layout, status_.abandoned_layout()) + 1;
    job_.IsLocal() ? AddNextLocalServers(options_.shards, job_)
                   : PlaceNextServers(ParseHosts(ReadFile(options_.hosts)), options_.shards,
                                      GoneServers(), job_);
    CheckJob(job_);
    RequireSeparateFolders();
    RequireRoomForBothLayouts(job_, status_);
    if (!job_.IsLocal() && job_.credentials.tls && !NodesAreCertifiedElsewhere(job_))
      CertifyNodes(job_);
    SaveJob(job_);
  }

  // The retired, and the spares that stay silent. The job would wait for a silent machine's new
  // servers after each power cut.
  std::set<std::string> GoneServers() {
    std::set<std::string> gone(status_.retired().begin(), status_.retired().end());
    for (const pb::Node& spare : job_.SpareNodes()) {
      if (!gone.contains(spare.name())) silent_spares_.push_back(spare);
    }
    const auto all_answer = [&] {
      const pb::Status status = connection_.FetchStatus(timeout());
      for (const auto* servers : {&status.replicas(), &status.spares()}) {
        for (const pb::Status::Replica& server : *servers) {
          std::erase_if(silent_spares_, [&](const pb::Node& spare) {
            return server.reachable() && spare.name() == server.node().name();
          });
        }
      }
      return silent_spares_.empty();
    };
    PollUntil(all_answer, timing::kLongestStall);
    for (const pb::Node& spare : silent_spares_) gone.insert(spare.name());
    return gone;
  }

  void NameSpareMachinesLeftOut() const {
    std::set<std::string_view> hosts;
    for (const pb::Node& spare : silent_spares_) hosts.insert(HostOf(spare.address()));
    for (const ServerSpec& server : job_.next_servers) hosts.erase(HostOf(server.address));
    if (hosts.empty()) return;
    fmt::print(stderr,
               "No spare server answers on {}, so none is planned there. To keep a spare machine, "
               "start it, abandon this reshard with `paceline reshard {}`, and prepare it again.\n",
               fmt::join(hosts, ", "), ShardsIn(status_));
  }

  void Narrate(const std::string& progress) {
    if (options_.json || Time::clock::now() - narrated_ < kBetweenNarrations) return;
    narrated_ = Time::clock::now();
    fmt::print(stderr, "Resharding: {}\n", progress);
  }

  std::string Holders() const {
    return fmt::format("They are held by {}. Those of a process that has ended go within a minute",
                       fmt::join(status_.former_holders(), ", "));
  }

  // False if snapshots still need them.
  bool RemoveOldServers() {
    const auto are_unused = [&] {
      status_ = connection_.FetchStatus(timeout());
      return status_.former_snapshots() == 0;
    };
    const bool removes = options_.drop_snapshots || status_.former_snapshots() == 0 ||
                         PollUntil(are_unused, timeout());
    if (job_.IsLocal()) Edit([&] { Cluster().RemoveRetired(/*running_too=*/removes); });
    return removes;
  }

  int ReportPrepared() const {
    if (options_.json) {
      PrintJson({{"shards", ShardsIn(status_)}, {"prepared", options_.shards}});
      return 0;
    }
    fmt::print("{} lists {} new servers, with folders such as {}. Nothing has moved yet.\n",
               job_.file.string(), job_.next_servers.size(),
               job_.next_servers.front().data_dir.string());
    if (!job_.IsLocal()) {
      if (NodesAreCertifiedElsewhere(job_))
        fmt::print("The nodes' certificate must name their hosts.\n");
      fmt::print(
          "Copy what `paceline credentials FOLDER --host` writes to their hosts, and run `paceline "
          "host` on any that is new.\n");
    }
    fmt::print("Then run `paceline reshard {}`.\n", options_.shards);
    return 0;
  }

  int Report(uint32_t before, bool has_removed) const {
    const uint32_t shards = ShardsIn(status_);
    if (options_.json) {
      PrintJson({{"shards", shards},
                 {"abandoned", has_abandoned_},
                 {"old_servers_needed", !has_removed}});
    } else if (shards != before) {
      fmt::print("The job has moved from {} shards to {}.\n", before, shards);
    } else {
      fmt::print("{}he job has {} shards.\n", has_abandoned_ ? "Abandoned the reshard. T" : "T",
                 shards);
    }
    if (!has_removed) {
      fmt::print(stderr,
                 "Snapshots from before the reshard are still open, and need the old servers. Once "
                 "they are closed, run `paceline reshard {}` again. {}.\n",
                 shards, Holders());
    }
    if (!job_.IsLocal() && has_dropped_servers_ && !options_.json) {
      fmt::print(
          "{} copy what `paceline credentials FOLDER --host` writes to every host. Each then stops "
          "the servers that the job no longer has, and you may delete their folders.\n",
          has_removed ? "Now" : "Then");
    }
    return 0;
  }

  const ReshardOptions& options_;
  Job job_;
  Operator connection_;
  pb::Status status_;
  std::vector<pb::Node> silent_spares_;
  bool has_abandoned_ = false;
  bool has_dropped_servers_ = false;
  Time narrated_ = Time::clock::now();
};

const CliCommand kReshard(
    "reshard", "Move a running job to another number of shards", [](CLI::App& app) {
      auto options = std::make_shared<ReshardOptions>();
      app.add_option(
             "N", options->shards,
             "How many. The number that the job has abandons a reshard, or tidies up after one")
          ->required()
          ->check(CLI::Range(1U, Job::kMaxShards));
      app.add_flag("--prepare", options->prepare,
                   "Only add the new servers to the job file, which loses its comments. A local "
                   "cluster starts them");
      app.add_option("--hosts", options->hosts,
                     "With --prepare: the hosts of the new servers, one HOST ZONE a line")
          ->check(LocalPath())
          ->check(CLI::ExistingFile);
      app.add_flag("--drop-snapshots", options->drop_snapshots,
                   "Do not keep the old servers for the snapshots that are open");
      options->AddTo(app);
      app.get_option("--timeout")
          ->description(
              "Give up after this many seconds in which the job does not commit. The move goes on "
              "without this command");
      return [options] { return Reshard(*options).Run(); };
    });

}  // namespace
}  // namespace paceline
