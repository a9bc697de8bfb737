#include "runtime/config/placement.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "runtime/net/address.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Job Place(std::string_view hosts, const Layout& layout) {
  Job job{.credentials = {.job_id = "test"}};
  PlaceNodes(ParseHosts(hosts), layout, job);
  CheckJob(job);
  return job;
}

TEST(Placement, SpreadsTheCustomersFleetOverZonesAndHosts) {
  std::string hosts;
  for (int i = 0; i < 48; ++i) hosts += fmt::format("node{} zone{}  # comment\r\n", i, i / 16);
  const Job job = Place(hosts, {.shards = 64, .spares = 3});

  std::map<std::string, int> replicas;
  std::map<std::string, int> primaries;
  size_t index = 0;
  for (const auto& shard : job.ShardNodes()) {
    std::set<std::string> zones;
    for (const pb::Node& node : shard) {
      zones.insert(node.zone());
      ++replicas[ParseAddress(node.address()).host];
    }
    EXPECT_EQ(zones.size(), 3);
    ++primaries[ParseAddress(shard[index++ % 3].address()).host];
  }
  EXPECT_THAT(replicas, testing::Each(testing::Pair(testing::_, 4)));
  EXPECT_THAT(primaries, testing::Each(testing::Pair(testing::_, testing::Le(2))));
  for (const auto& group : {job.CoordinatorNodes(), job.SpareNodes()}) {
    EXPECT_EQ(std::set({group[0].zone(), group[1].zone(), group[2].zone()}).size(), 3);
  }
}

Job PlaceWithEtcd(std::string_view hosts, const Layout& layout) {
  Job job{.credentials = {.job_id = "test"}, .etcd_on_hosts = true};
  PlaceNodes(ParseHosts(hosts), layout, job);
  CheckJob(job);
  return job;
}

std::multiset<std::string> HostsOfSpares(const auto& nodes) {
  std::multiset<std::string> hosts;
  for (const NodeSpec& node : nodes) {
    if (node.spare) hosts.insert(ParseAddress(node.address).host);
  }
  return hosts;
}

TEST(Placement, ASpareHostHasEveryRoleOfTheFullestHost) {
  const Job job = PlaceWithEtcd("a\nb\nc\nd", {.shards = 5, .spare_hosts = ParseHosts("x\ny")});
  EXPECT_EQ(job.SpareNodes().size(), 2 * 4);
  EXPECT_THAT(HostsOfSpares(job.coordinators), testing::ElementsAre("x", "y"));
  EXPECT_THAT(HostsOfSpares(job.etcd_members), testing::ElementsAre("x", "y"));
  EXPECT_THAT([] { PlaceWithEtcd("a\nb\nc", {.spare_hosts = ParseHosts("c")}); },
              ThrowsMessage<InvalidArgument>(HasSubstr("c is among the others too")));
}

// Each spare server as HOST/ZONE, after a reshard to two shards.
std::multiset<std::string> SparesAfterReshard(std::string_view hosts,
                                              const std::set<std::string>& retired = {}) {
  Job job =
      PlaceWithEtcd("a\nb\nc", {.shards = 1, .spares = 1, .spare_hosts = ParseHosts("x z\ny")});
  job.next_layout = 1;
  PlaceNextServers(ParseHosts(hosts), 2, retired, job);
  CheckJob(job);
  std::multiset<std::string> spares;
  for (const pb::Node& node : job.Next().SpareNodes())
    spares.insert(fmt::format("{}/{}", ParseAddress(node.address()).host, node.zone()));
  return spares;
}

TEST(Placement, AReshardKeepsTheSpareMachinesThatAreNeitherListedNorRetired) {
  using testing::ElementsAre;
  EXPECT_THAT(SparesAfterReshard("d\ne\nf"), ElementsAre("d/d", "x/z", "x/z", "y/y", "y/y"));
  EXPECT_THAT(SparesAfterReshard("a\nb\nc", {"spare0-0"}), ElementsAre("a/a", "y/y", "y/y"));
  EXPECT_THAT(SparesAfterReshard("a\nb\ny"), ElementsAre("a/a", "b/b", "x/z", "x/z"));
}

TEST(Placement, OnlyTheFirstHostsWithSpareServersGetTheOtherRoles) {
  std::string hosts;
  for (int i = 0; i < 40; ++i) hosts += fmt::format("node{}\n", i);
  const Job job = PlaceWithEtcd(hosts, {.shards = 4, .spares = 20});
  EXPECT_EQ(HostsOfSpares(job.coordinators).size(), 6);
  EXPECT_EQ(HostsOfSpares(job.etcd_members), HostsOfSpares(job.coordinators));
}

TEST(Placement, ASpareMemberNeedsACoordinatorBesideItAndThreeMembers) {
  const Job job = PlaceWithEtcd("a\nb\nc", {.spare_hosts = ParseHosts("x")});
  Job alone = job;
  alone.coordinators.pop_back();
  EXPECT_THAT([&] { CheckJob(alone); }, ThrowsMessage<JobMistake>(HasSubstr("[[coordinator]]")));
  Job few = job;
  few.etcd_members[0].spare = true;
  EXPECT_THAT([&] { CheckJob(few); }, ThrowsMessage<JobMistake>(HasSubstr("three members")));
}

TEST(Placement, KeepsASmallZoneInEveryShard) {
  const Job job = Place("a1 a\na2 a\na3 a\nb1 b\nb2 b\nc1 c", {.shards = 6});
  for (const auto& shard : job.ShardNodes()) {
    EXPECT_EQ(std::set({shard[0].zone(), shard[1].zone(), shard[2].zone()}).size(), 3);
  }
}

TEST(Placement, RefusesALayoutThatOneLossWouldStop) {
  EXPECT_THAT([] { Place("a\nb", {.shards = 1}); },
              ThrowsMessage<InvalidArgument>(HasSubstr("need 3 hosts")));
  EXPECT_THAT([] { Place("a east\nb east\nc west", {.shards = 1}); },
              ThrowsMessage<InvalidArgument>(HasSubstr("zone 'east' would hold")));
  EXPECT_THAT([] { Place("a\nb\na", {.shards = 1}); },
              ThrowsMessage<InvalidArgument>(HasSubstr("listed twice")));
}

}  // namespace
}  // namespace paceline
