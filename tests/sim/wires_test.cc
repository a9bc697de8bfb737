#include <gtest/gtest.h>

#include <deque>

#include "sim/world/process.h"

namespace paceline::sim {
namespace {

class Endpoint : public Hosted<Host> {
 public:
  Endpoint(World& world, Network& network, const std::string& name)
      : Hosted(world, network, name, {PeerOfNode(name), Role::kNode}, 1s) {
    Start();
  }

  void SendTo(const Endpoint& to, size_t bytes, bool urgent = false) {
    Meet(to.peer());
    Send(to.peer(), {.payload = {Buffer(bytes).Share()}, .urgent = urgent});
  }
  const std::vector<size_t>& arrived() const { return arrived_; }

 private:
  void Boot() override {}
  void Halt() override {}
  void OnMessage(Sender /*from*/, Message message) override {
    arrived_.push_back(SizeOf(message.payload));
  }
  void OnDisconnect(Peer /*peer*/) override {}
  void OnTick() override {}

  std::vector<size_t> arrived_;
};

class Links : public testing::Test {
 protected:
  Links() { network_.set_bandwidth({.bytes_per_second = 10'000}); }

  World world_{1, nullptr};
  Network network_{world_};
  Endpoint a_{world_, network_, "a"};
  Endpoint b_{world_, network_, "b"};
  Endpoint c_{world_, network_, "c"};
};

TEST_F(Links, SendersShareTheReceiversLink) {
  a_.SendTo(c_, 5'000);
  b_.SendTo(c_, 5'000);
  world_.RunFor(950ms);
  EXPECT_TRUE(c_.arrived().empty());
  const Progress progress = c_.ProgressWith(a_.peer());
  EXPECT_TRUE(progress.receiving);
  EXPECT_NEAR(progress.received_bytes, 4'750, 50);
  EXPECT_LT(c_.Now() - progress.heard.value(), 10ms);
  world_.RunFor(100ms);
  EXPECT_EQ(c_.arrived().size(), 2);
  EXPECT_FALSE(c_.ProgressWith(a_.peer()).receiving);
}

TEST_F(Links, OnlyAnUrgentMessageOvertakes) {
  a_.SendTo(b_, 5'000);
  a_.SendTo(b_, 100);
  a_.SendTo(b_, 1, /*urgent=*/true);
  world_.RunFor(1s);
  EXPECT_EQ(b_.arrived(), (std::vector<size_t>{1, 5'000, 100}));
}

TEST_F(Links, ACutStallsOnlyItsOwnLink) {
  a_.SendTo(b_, 5'000);
  a_.SendTo(c_, 9'000);
  world_.RunFor(100ms);
  network_.CutLink(a_, b_);
  world_.RunFor(500ms);
  EXPECT_GT(a_.ProgressWith(b_.peer()).stalled, 490ms);
  EXPECT_LT(a_.ProgressWith(c_.peer()).stalled, 10ms);
  network_.MendLink(a_, b_);
  world_.RunFor(2s);
  EXPECT_EQ(b_.arrived().size(), 1);
}

}  // namespace
}  // namespace paceline::sim
