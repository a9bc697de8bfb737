#include "net/own_network.h"
#include "net/test_process.h"

namespace paceline {
namespace {

constexpr size_t kClients = 16;
constexpr size_t kBytes = 45'000;

void Configure(const std::string& command) {
  const Finished shell = RunToEnd({"sh", "-ec", "PATH=$PATH:/usr/sbin; " + command});
  ASSERT_EQ(shell.exit_code, 0) << shell.output;
}

// The route puts the kernel's own next try beyond the test's patience.
TEST(OwnQueueTest, WhatThisMachineDropsOfABurstIsSentAgainWithoutTheKernelsTimer) {
  if (!EnterOwnNetwork()) GTEST_SKIP() << "needs a network namespace, and a process of its own";
  Configure(
      "ip address add 10.0.0.1/32 dev lo;"
      "ip route replace local 10.0.0.1 dev lo table local rto_min 100s");
  const Credentials job{.job_id = "job", .secret = NewSecret(), .trusted_network = true};
  TestProcess node(NodeOptions(job, "node", "10.0.0.1:0"));
  std::deque<TestProcess> clients;
  for (size_t i = 0; i < kClients; ++i) {
    TestProcess& client = clients.emplace_back(ClientOptions(job));
    client.Meet(node.network.address());
    client.network.Send(node.peer, Numbered(i));
    node.Next();
  }

  Configure("tc qdisc add dev lo root tbf rate 100mbit burst 70000 limit 150000");
  const Bytes noise = Noise(kBytes, 1);
  for (const TestProcess& client : clients) node.network.Send(client.peer, Numbered(1, {noise}));
  for (TestProcess& client : clients) EXPECT_EQ(SizeOf(client.Next().message.payload), kBytes);
}

}  // namespace
}  // namespace paceline
