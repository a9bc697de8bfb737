#include "admin/host/seated_members.h"

#include <algorithm>

#include "core/base/hash.h"
#include "runtime/etcd/record_keys.h"

namespace paceline {
namespace {

constexpr Duration kRequestTimeout = 2s;

Job Keep(Job job, const EtcdSeats& seats, const auto& stays) {
  const std::vector<EtcdMemberSpec> all = std::exchange(job.etcd_members, {});
  for (size_t i = 0; i < seats.size(); ++i) {
    if (stays(seats[i])) job.etcd_members.push_back(all.at(i));
  }
  return job;
}

}  // namespace

Job WithSeated(Job job, const EtcdSeats& seats) {
  return Keep(std::move(job), seats, [](EtcdSeat seat) { return seat == EtcdSeat::kSeated; });
}

Job WithoutRetired(Job job, const NodeSpec& member, EtcdClient& etcd) {
  const RecordFloor held{etcd.ReadThroughLog(RecordKeyOf(job.credentials.job_id))};
  const EtcdSeats seats = SeatsOf(job.EtcdCandidates(), held);
  if (std::ranges::count(WithSeated(job, seats).etcd_members, member.name, &NodeSpec::name) == 0)
    throw Unavailable("etcd's commit record gives it no seat");
  return Keep(std::move(job), seats, [](EtcdSeat seat) { return seat != EtcdSeat::kRetired; });
}

EtcdOptions OptionsForOthers(const Job& job, const EtcdSeats& seats, const NodeSpec& member) {
  std::vector<std::string> endpoints = WithSeated(job, seats).EtcdMemberUrls();
  std::erase(endpoints, "https://" + member.address);
  if (endpoints.empty()) throw Unavailable("it knows of no other member");
  std::ranges::swap(endpoints.front(), endpoints[RandomId() % endpoints.size()]);
  return {std::move(endpoints), job.etcd.tls, kRequestTimeout};
}

}  // namespace paceline
