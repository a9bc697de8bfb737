#include "admin/local_cluster/etcd_starter.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "admin/local_cluster/etcd_member.h"
#include "admin/process/poll.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

constexpr Duration kRejoinTimeout = 20s;

}  // namespace

void LocalCluster::EtcdStarter::Start(const EtcdMemberSpec& member) {
  if (HasEtcdData(member)) return Run(member, {});
  RemoveEtcdData(member);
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
    RemoveEtcdData(*survivor);
  }
  for (const auto& member : job_.etcd_members)
    remove(cluster_.RunFile(member.name, kStartedBefore));
  for (const EtcdMemberSpec* survivor : survivors) Found(*survivor);
}

void LocalCluster::EtcdStarter::Found(const EtcdMemberSpec& member) {
  WritePrivateFile(cluster_.RunFile(member.name, kStartedBefore), "");
  Run(member, FoundingFlags(job_, job_.credentials.job_id));
  // Founders that start together wait a second for each other's answer, before they make any data.
  PollUntil([&] { return HasEtcdData(member) || !cluster_.Pid(member.name); }, 1s);
}

std::vector<const EtcdMemberSpec*> LocalCluster::EtcdStarter::Survivors() const {
  std::vector<const EtcdMemberSpec*> survivors;
  for (const EtcdMemberSpec& member : job_.etcd_members) {
    if (HasEtcdData(member) || cluster_.Pid(member.name)) survivors.push_back(&member);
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
      flags = AddAfresh(job_, member, etcd);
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

void LocalCluster::EtcdStarter::Run(const EtcdMemberSpec& member,
                                    const std::vector<std::string>& flags) {
  cluster_.Spawn(cluster_.node(member.name), EtcdLaunch(job_, member, flags));
}

}  // namespace paceline
