#include <algorithm>

#include "net/own_network.h"
#include "net/test_process.h"

namespace paceline {
namespace {

constexpr int kClients = 24;
constexpr size_t kBytes = 45'000;

void Configure(const std::string& command) {
  const Finished shell = RunToEnd({"sh", "-ec", "PATH=$PATH:/usr/sbin; " + command});
  ASSERT_EQ(shell.exit_code, 0) << shell.output;
}

// The route puts the kernel's own next try beyond the test's patience.
TEST(OwnQueueTest, WhatThisMachineDropsOfABurstIsSentAgainWithoutTheKernelsTimer) {
  if (!EnterOwnNetwork()) GTEST_SKIP() << "needs a network namespace, and a process of its own";
  // A core that finds the queue in use by another is not told if its packet is dropped.
  cpu_set_t one_core{};
  CPU_SET(sched_getcpu(), &one_core);
  ASSERT_EQ(sched_setaffinity(0, sizeof one_core, &one_core), 0);
  Configure(
      "ip address add 10.0.0.1/32 dev lo;"
      "ip route replace local 10.0.0.1 dev lo table local rto_min 100s");
  const Credentials job{.job_id = "job", .secret = NewSecret(), .trusted_network = true};
  TestProcess node(NodeOptions(job, "node", "10.0.0.1:0"));
  std::deque<TestProcess> clients;
  for (int i = 0; i < kClients; ++i) {
    TestProcess& client = clients.emplace_back(ClientOptions(job));
    client.Meet(node.network.address());
    client.network.Send(node.peer, Numbered(i));
    node.Next();
  }

  Configure("tc qdisc add dev lo root tbf rate 100mbit burst 70000 limit 150000");
  const Bytes noise = Noise(kBytes, 1);
  for (const TestProcess& client : clients) node.network.Send(client.peer, Numbered(1, {noise}));
  // The queue takes five. A packet that is lost without the sender's knowledge needs the timer, so
  // not all may arrive.
  EXPECT_TRUE(Eventually([&] {
    return std::ranges::count_if(clients, [](TestProcess& it) { return it.unread() > 0; }) >=
           kClients / 2;
  }));
}

}  // namespace
}  // namespace paceline
