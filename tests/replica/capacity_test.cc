#include "nodes/replica/capacity.h"

#include <gtest/gtest.h>

namespace paceline {
namespace {

TEST(ServersOnHost, CountsThoseWithTheSameHostWhateverTheirPorts) {
  Job job;
  for (const char* address : {"10.0.0.1:7000", "10.0.0.1:7001", "10.0.0.11:7000", "[fd00::1]:7000",
                              "[fd00::1]:7001", "[fd00::1]:7002", "[fd00::1:2]:7000"}) {
    job.servers.emplace_back().address = address;
  }
  std::vector<size_t> counts;
  counts.reserve(job.servers.size());
  for (const ServerSpec& server : job.servers) counts.push_back(ServersOnHost(job, server));
  EXPECT_EQ(counts, (std::vector<size_t>{2, 2, 1, 3, 3, 3, 1}));
}

}  // namespace
}  // namespace paceline
