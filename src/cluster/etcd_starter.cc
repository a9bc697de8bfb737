#include "cluster/etcd_starter.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/program_names.h"
#include "cluster/local_job.h"
#include "job/files.h"
#include "process/poll.h"

namespace paceline {
namespace {

constexpr Duration kRejoinTimeout = 20s;

std::string PeerUrl(const EtcdMemberSpec& member) { return "https://" + member.peer_address; }

std::string RosterFlag(const std::vector<EtcdMemberSpec>& members) {
  std::vector<std::string> entries(members.size());
  std::ranges::transform(members, entries.begin(), [](const EtcdMemberSpec& member) {
    return member.name + "=" + PeerUrl(member);
  });
  return fmt::format("--initial-cluster={}", fmt::join(entries, ","));
}

std::vector<std::string> CommandLine(const Job& job, const EtcdMemberSpec& member) {
  // etcd opens these again and again, so they must stay right if the job's folder is renamed.
  const auto relative = [&](const std::filesystem::path& path) {
    return RelativeIfBelow(path, job.file.parent_path()).string();
  };
  const TlsFiles tls = EtcdMemberTls(job);
  std::vector<std::string> line = {
      PacelineProgram(kEtcdProgram), "--name=" + member.name,
      "--data-dir=" + relative(member.data_dir),
      "--listen-client-urls=https://" + member.ListenAddress(),
      "--advertise-client-urls=https://" + member.address,
      "--listen-peer-urls=https://" + member.PeerListenAddress(),
      "--initial-advertise-peer-urls=" + PeerUrl(member),
      "--initial-cluster-token=" + job.credentials.job_id,
      // Every commit waits for etcd, so a lost leader must be replaced quickly.
      "--heartbeat-interval=30", "--election-timeout=300", "--pre-vote",
      // Each round writes a revision. Without compaction the quota fills in days.
      "--auto-compaction-mode=periodic", "--auto-compaction-retention=1m", "--snapshot-count=10000",
      "--max-wals=2", "--max-snapshots=2",
      // That check refuses to add a member for five seconds after any other has started.
      "--strict-reconfig-check=false",
      // It warns of every gateway request that has a client certificate: a gigabyte a day.
      "--logger=zap", "--log-level=error"};
  for (const char* side : {"--", "--peer-"}) {
    line.insert(line.end(), {fmt::format("{}client-cert-auth", side),
                             fmt::format("{}trusted-ca-file={}", side, relative(tls.ca)),
                             fmt::format("{}cert-file={}", side, relative(tls.certificate)),
                             fmt::format("{}key-file={}", side, relative(tls.key))});
  }
  return line;
}

}  // namespace

bool LocalCluster::EtcdStarter::HasData(const NodeSpec& member) {
  const auto log = member.data_dir / "member" / "wal";
  return exists(log) && !is_empty(log);
}

void LocalCluster::EtcdStarter::Start(const EtcdMemberSpec& member) {
  if (HasData(member)) return Run(member, {});
  remove_all(member.data_dir / "member");
  const auto survivors = Survivors();
  const bool started_before = exists(cluster_.RunFile(member.name, kStartedBefore));
  if (started_before && 2 * survivors.size() > job_.etcd_members.size()) {
    return Rejoin(member, survivors);
  }
  if (started_before) StartOver(survivors);
  Found(member);
}

// No majority can form again, and members added to a forced survivor came to hold other data than
// it did. So etcd starts from nothing, and the replicas supply what the record held.
void LocalCluster::EtcdStarter::StartOver(const std::vector<const EtcdMemberSpec*>& survivors) {
  for (const EtcdMemberSpec* survivor : survivors) {
    cluster_.Kill(survivor->name);
    remove_all(survivor->data_dir / "member");
  }
  for (const auto& member : job_.etcd_members)
    remove(cluster_.RunFile(member.name, kStartedBefore));
  for (const EtcdMemberSpec* survivor : survivors) Found(*survivor);
}

void LocalCluster::EtcdStarter::Found(const EtcdMemberSpec& member) {
  WritePrivateFile(cluster_.RunFile(member.name, kStartedBefore), "");
  Run(member, {RosterFlag(job_.etcd_members)});
}

std::vector<const EtcdMemberSpec*> LocalCluster::EtcdStarter::Survivors() const {
  std::vector<const EtcdMemberSpec*> survivors;
  for (const EtcdMemberSpec& member : job_.etcd_members) {
    if (HasData(member) || cluster_.Pid(member.name)) survivors.push_back(&member);
  }
  return survivors;
}

void LocalCluster::EtcdStarter::Rejoin(const EtcdMemberSpec& member,
                                       const std::vector<const EtcdMemberSpec*>& survivors) {
  EtcdOptions options{.tls = job_.etcd.tls, .timeout = 2s};
  for (const auto* survivor : survivors)
    options.endpoints.push_back("https://" + survivor->address);
  EtcdClient etcd(options);

  std::vector<std::string> flags;
  std::string failure;
  const auto add = [&] {
    try {
      flags = AddAfresh(member, etcd);
    } catch (const Unavailable& error) {
      failure = error.what();
    }
    return !flags.empty();
  };
  if (!PollUntil(add, kRejoinTimeout)) {
    throw Unavailable(
        fmt::format("{} has lost its data, and cannot be added afresh until the other "
                    "etcd members have a majority: {}",
                    member.name, failure));
  }
  Run(member, flags);
}

std::vector<std::string> LocalCluster::EtcdStarter::AddAfresh(const EtcdMemberSpec& member,
                                                              EtcdClient& etcd) const {
  etcd.Read("paceline");  // Proves a majority, and that the list below is current.
  std::vector<EtcdMemberSpec> roster = {member};
  for (const EtcdMember& known : etcd.Members()) {
    const auto spec = std::ranges::find(job_.etcd_members, known.peer_urls.at(0), PeerUrl);
    if (spec == job_.etcd_members.end() || spec->name == member.name) {
      etcd.RemoveMember(known.id);
    } else {
      roster.push_back(*spec);
    }
  }
  etcd.AddMember(PeerUrl(member));
  // The newcomer checks its roster against whichever member it asks first.
  std::this_thread::sleep_for(200ms);
  return {RosterFlag(roster), "--initial-cluster-state=existing"};
}

void LocalCluster::EtcdStarter::Run(const EtcdMemberSpec& member,
                                    const std::vector<std::string>& flags) {
  // etcd would take settings from ETCD_* variables, and its peers' addresses through a proxy.
  Launch launch{.arguments = CommandLine(job_, member),
                .environment = {{"GOMAXPROCS", "4"}},
                .inherit_environment = false,
                .folder = cluster_.path()};
  launch.arguments.insert(launch.arguments.end(), flags.begin(), flags.end());
  cluster_.Spawn(cluster_.node(member.name), std::move(launch));
}

}  // namespace paceline
