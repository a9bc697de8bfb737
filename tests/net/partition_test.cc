#include "net/own_network.h"
#include "net/test_process.h"

namespace paceline {
namespace {

void SetLoopback(const std::string& state) {
  ASSERT_EQ(RunToEnd({"ip", "link", "set", "lo", state}).exit_code, 0);
}

// The kernel by itself would keep such a connection for a quarter of an hour.
TEST(PartitionTest, AConnectionWhosePacketsVanishIsDroppedAndRedialled) {
  if (!EnterOwnNetwork()) GTEST_SKIP() << "needs a network namespace, and a process of its own";
  const Credentials job{.job_id = "job", .secret = NewSecret()};
  TestProcess node(NodeOptions(job));
  TestProcess client(ClientOptions(job));
  client.Meet(node.network.address());
  client.network.Send(node.peer, Numbered(1));
  node.Next();

  SetLoopback("down");
  client.network.Send(node.peer, Numbered(2));
  ASSERT_TRUE(Eventually([&] { return client.disconnects > 0; }));
  EXPECT_EQ(client.network.LastFailure(node.peer).value().reason,
            "node at " + node.network.address() + ": its machine does not answer");

  SetLoopback("up");
  client.network.Send(node.peer, Numbered(3));
  EXPECT_EQ(NumberOf(node.Next().message), 3);
  // The node still holds the dead connection, and must not answer on it.
  node.network.Send(client.peer, Numbered(4));
  EXPECT_EQ(NumberOf(client.Next().message), 4);
}

}  // namespace
}  // namespace paceline
