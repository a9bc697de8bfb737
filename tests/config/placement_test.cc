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
