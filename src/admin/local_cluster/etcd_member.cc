#include "admin/local_cluster/etcd_member.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <thread>

#include "admin/standing/standing_exchange.h"
#include "core/base/program_names.h"
#include "runtime/config/certify.h"
#include "runtime/config/files.h"
#include "runtime/config/own_name.h"
#include "runtime/etcd/record_keys.h"

namespace paceline {
namespace {

std::string PeerUrl(const EtcdMemberSpec& member) { return "https://" + member.peer_address; }

std::string RosterFlag(const std::vector<EtcdMemberSpec>& members) {
  std::vector<std::string> entries(members.size());
  std::ranges::transform(members, entries.begin(), [](const EtcdMemberSpec& member) {
    return member.name + "=" + PeerUrl(member);
  });
  return fmt::format("--initial-cluster={}", fmt::join(entries, ","));
}

// Etcd 3.6 has renamed it, and 3.7 refuses the old name. A build may bundle any of them.
std::string FlagToTakeAnyPeerAddress() {
  const std::string name = "peer-skip-client-san-verification";
  static const bool kIsRenamed =
      Process::Spawn({.arguments = {"/bin/sh", "-c",
                                    R"(case $("$0" --help 2>&1) in *--"$1"*) ;; *) exit 1; esac)",
                                    PacelineProgram(kEtcdProgram), name},
                      .inherit_environment = false,
                      .output = "/dev/null",
                      .owned = false})
          .Wait() == 0;
  return (kIsRenamed ? "--" : "--experimental-") + name;
}

std::vector<std::string> CommandLine(const Job& job, const EtcdMemberSpec& member) {
  // etcd opens these again and again, so they must stay right if a local cluster's folder is
  // renamed, or a host's is replaced.
  const auto relative = [&](const std::filesystem::path& path) {
    return (job.IsLocal() ? RelativeIfBelow(path, job.file.parent_path()) : path).string();
  };
  const TlsFiles tls = EtcdMemberTls(job);
  std::vector<std::string> line = {
      PacelineProgram(kEtcdProgram), "--name=" + member.name,
      "--data-dir=" + relative(member.data_dir),
      "--listen-client-urls=https://" + NumericListenAddress(member.ListenAddress()),
      "--advertise-client-urls=https://" + member.address,
      "--listen-peer-urls=https://" + NumericListenAddress(member.PeerListenAddress()),
      "--initial-advertise-peer-urls=" + PeerUrl(member),
      // Every commit waits for etcd, so a lost leader must be replaced quickly.
      "--heartbeat-interval=30", "--election-timeout=300", "--pre-vote",
      // Each round writes a revision. Without compaction the quota fills in days.
      "--auto-compaction-mode=periodic", "--auto-compaction-retention=1m", "--snapshot-count=10000",
      "--max-wals=2",
      // That check refuses to add a member for five seconds after any other has started.
      "--strict-reconfig-check=false",
      // The authority is this etcd's alone, and a host may call from an address other than its
      // name's.
      FlagToTakeAnyPeerAddress(),
      // On a busy machine it warns of every late heartbeat.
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

void RemoveEtcdData(const NodeSpec& member) {
  remove_all(member.data_dir / "member");
  remove(member.data_dir / kStandingFile);
}

Launch EtcdLaunch(const Job& job, const EtcdMemberSpec& member,
                  const std::vector<std::string>& flags) {
  // etcd would take settings from ETCD_* variables, and its peers' addresses through a proxy.
  Launch launch{.arguments = CommandLine(job, member),
                .environment = {{"GOMAXPROCS", "4"}},
                .inherit_environment = false,
                .folder = job.file.parent_path()};
  for (const auto* more : {&flags, &job.etcd_flags}) {
    launch.arguments.insert(launch.arguments.end(), more->begin(), more->end());
  }
  return launch;
}

std::vector<std::string> FoundingFlags(const Job& job, uint64_t founding) {
  return {RosterFlag(job.etcd_members),
          fmt::format("--initial-cluster-token={}-{:x}", job.credentials.job_id, founding)};
}

std::vector<std::string> AddAfresh(const Job& job, const EtcdMemberSpec& member, EtcdClient& etcd) {
  etcd.ReadThroughLog("paceline");  // Proves a majority, and that the list below is current.
  std::vector<EtcdMemberSpec> roster = {member};
  bool learns = member.spare;
  for (const EtcdMember& known : etcd.Members()) {
    if (known.peer_urls.at(0) == PeerUrl(member) && !known.is_learner) learns = false;
    const auto spec = std::ranges::find(job.etcd_members, known.peer_urls.at(0), PeerUrl);
    if (spec == job.etcd_members.end() || spec->name == member.name) {
      etcd.RemoveMember(known.id);
    } else {
      roster.push_back(*spec);
    }
  }
  learns ? etcd.AddLearner(PeerUrl(member)) : etcd.AddMember(PeerUrl(member));
  // The newcomer checks its roster against whichever member it asks first.
  std::this_thread::sleep_for(200ms);
  return {RosterFlag(roster), "--initial-cluster-state=existing"};
}

RecordFloor ReadRecord(const Job& job, EtcdClient& etcd) {
  RecordFloor held{etcd.Read(RecordKeyOf(job.credentials.job_id))};
  pb::CommitRecord record;
  if (!record.ParseFromString(held.record)) throw Unavailable("etcd's commit record is damaged");
  if (record.slot_map_hash() == 0) return held;
  held.slot_map = etcd.Read(SlotMapKeyOf(job.credentials.job_id));
  if (HashOfSlotMap(held.slot_map) != record.slot_map_hash()) held.slot_map.clear();
  return held;
}

RecordFloor CarryOver(const Job& job, const RecordFloor& floor, EtcdClient& etcd) {
  const std::string& id = job.credentials.job_id;
  RecordFloor held = ReadRecord(job, etcd);
  while (const auto raised = RaiseTo(floor, held, etcd.cluster())) {
    etcd.Swap(RecordKeyOf(id), held.record, raised->record, {{SlotMapKeyOf(id), raised->slot_map}});
    held = ReadRecord(job, etcd);
  }
  return held;
}

}  // namespace paceline
