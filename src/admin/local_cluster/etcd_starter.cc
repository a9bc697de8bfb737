#include "admin/local_cluster/etcd_starter.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <deque>

#include "admin/local_cluster/etcd_folder.h"
#include "admin/local_cluster/etcd_member.h"
#include "admin/process/poll.h"
#include "core/protocol/hosts/etcd_warden.h"
#include "runtime/config/files.h"
#include "runtime/etcd/member_log.h"

namespace paceline {
namespace {

constexpr Duration kFirstElection = 60s;
// Marks in run/: of a member that was paused while etcd was founded again, and of an etcd that has
// yet to be given the record.
constexpr std::string_view kLeftOut = ".left-out";
constexpr std::string_view kUnfinished = "_etcd-unfinished";

}  // namespace

auto LocalCluster::EtcdStarter::Start(std::span<const EtcdMemberSpec> wanted) -> Members {
  cluster_.MakeFolders();
  Members missing;
  for (const EtcdMemberSpec& member : wanted) {
    const std::optional<Process> process = cluster_.Find(member.name);
    if (!process) EtcdFolder(job_, member).RequireIdle();
    if (!process || (!process->Paused() && exists(cluster_.RunFile(member.name, kLeftOut))))
      missing.push_back(&member);
  }
  const auto joins = [this](const EtcdMemberSpec* member) { return Join(*member); };
  if (!std::ranges::all_of(missing, joins)) Found(missing);
  return missing;
}

bool LocalCluster::EtcdStarter::Join(const EtcdMemberSpec& member) {
  cluster_.Kill(member.name);
  if (!IsMajority(Running())) return false;
  EtcdFolder folder(job_, member);
  RecordFloor floor = folder.Read();
  EtcdClient etcd(OptionsFor(Running()));
  const auto add = [&] {
    try {
      folder.Clear(floor = CarryOver(job_, floor, etcd));
      Run(member, AddAfresh(job_, member, etcd));
      return true;
    } catch (const Unavailable&) {
      return false;
    }
  };
  return PollUntil(add, EtcdWarden::kLongestElection);
}

// Members that run start again too. A paused one is left as it is if the others are a majority, and
// ends when it is resumed.
void LocalCluster::EtcdStarter::Found(Members founders) {
  std::deque<EtcdFolder> folders;
  for (const EtcdMemberSpec& member : job_.etcd_members) folders.emplace_back(job_, member).Claim();
  Members paused;
  for (const EtcdMemberSpec& member : job_.etcd_members) {
    const std::optional<Process> process = cluster_.Find(member.name);
    if (process && std::ranges::count(founders, &member) == 0)
      (process->Paused() ? paused : founders).push_back(&member);
  }
  if (!IsMajority(founders)) std::ranges::copy(std::exchange(paused, {}), back_inserter(founders));
  for (const EtcdMemberSpec* member : paused) {
    WritePrivateFile(cluster_.RunFile(member->name, kLeftOut), "");
    cluster_.Signal(member->name, SIGTERM);
  }
  for (const EtcdMemberSpec* member : founders) cluster_.Kill(member->name);

  std::vector<RecordFloor> floors(folders.size());
  std::ranges::transform(folders, floors.begin(), &EtcdFolder::Read);
  WritePrivateFile(cluster_.RunFile(kUnfinished, ""), "");
  for (const EtcdMemberSpec* member : founders)
    folders[member - job_.etcd_members.data()].Clear(HighestFloor(floors));
  const std::vector<std::string> flags = FoundingFlags(job_, RandomId());
  for (const EtcdMemberSpec* member : founders) {
    Run(*member, flags);
    // Founders that start together wait a second for each other's answer, before they make any
    // data.
    PollUntil([&] { return HasEtcdLog(member->data_dir) || !cluster_.Pid(member->name); }, 1s);
  }
}

void LocalCluster::EtcdStarter::Finish() {
  if (!exists(cluster_.RunFile(kUnfinished, "")) || !IsMajority(Running())) return;
  const RecordFloor floor = FoundersFloor();
  const EtcdOptions options = OptionsFor(Running());
  EtcdClient etcd(options);
  size_t turn = 0;
  std::string failure = "see their logs";
  const auto is_over = [&] {
    try {
      if (!IsMajority(Running())) return true;  // The next start founds it again.
      // A request that is sent during the election would wait its time out.
      if (!etcd.Health(turn++ % options.endpoints.size()).has_leader) return false;
      CarryOver(job_, floor, etcd);
      remove(cluster_.RunFile(kUnfinished, ""));
      return true;
    } catch (const Unavailable& error) {
      failure = error.what();
      return false;
    }
  };
  if (PollUntil(is_over, kFirstElection)) return;
  for (const EtcdMemberSpec* member : Running()) cluster_.Kill(member->name);
  throw Unavailable("etcd's members found no leader, and were stopped: " + failure);
}

void LocalCluster::EtcdStarter::Run(const EtcdMemberSpec& member,
                                    const std::vector<std::string>& flags) {
  const std::filesystem::path started_before = cluster_.RunFile(member.name, kStartedBefore);
  if (!exists(started_before)) WritePrivateFile(started_before, "");
  remove(cluster_.RunFile(member.name, kLeftOut));
  cluster_.Spawn(cluster_.node(member.name), EtcdLaunch(job_, member, flags));
}

auto LocalCluster::EtcdStarter::Running() const -> Members {
  Members running;
  for (const EtcdMemberSpec& member : job_.etcd_members) {
    if (cluster_.Pid(member.name) && !exists(cluster_.RunFile(member.name, kLeftOut)))
      running.push_back(&member);
  }
  return running;
}

bool LocalCluster::EtcdStarter::IsMajority(const Members& members) const {
  return 2 * members.size() > job_.etcd_members.size();
}

EtcdOptions LocalCluster::EtcdStarter::OptionsFor(const Members& members) const {
  EtcdOptions options = {.tls = job_.etcd.tls, .timeout = 1s};
  for (const EtcdMemberSpec* member : members)
    options.endpoints.push_back("https://" + member->address);
  return options;
}

RecordFloor LocalCluster::EtcdStarter::FoundersFloor() const {
  std::vector<RecordFloor> floors;
  for (const EtcdMemberSpec* member : Running())
    floors.push_back(EtcdFolder(job_, *member).Claim().floor);
  return HighestFloor(floors);
}

}  // namespace paceline
