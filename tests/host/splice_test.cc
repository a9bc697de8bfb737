#include "nodes/etcd_relay/splice.h"

#include <future>

#include "core/base/hash.h"
#include "host/line.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

// More than the kernel holds for two connections.
std::string ManyBytes(uint64_t seed) {
  std::string bytes(size_t{96} << 20, '\0');
  for (char& byte : bytes) byte = static_cast<char>(Mix(seed++));
  return bytes;
}

class Spliced : public testing::Test {
 protected:
  void SetUp() override { thread_.Start("splice"); }
  void TearDown() override { thread_.Stop(); }

  // The splice dials both ends, and starts while it still connects.
  void Start(const Endpoint& right) {
    auto splice = std::make_shared<Splice>(thread_, Socket::Connect(left_port_.local_endpoint()),
                                           Socket::Connect(right));
    splice_ = splice;
    thread_.Post([splice = std::move(splice)] { splice->Start(); });
    left_ = Line::From(left_port_);
  }
  void Start() {
    Start(right_port_.local_endpoint());
    right_ = Line::From(right_port_);
  }
  bool IsFreed() const {
    return Eventually([this] { return splice_.expired(); });
  }

  const Endpoint any_port_{asio::ip::address_v4::loopback(), 0};
  Socket left_port_ = Socket::Listen(any_port_);
  Socket right_port_ = Socket::Listen(any_port_);
  IoThread thread_;
  std::weak_ptr<Splice> splice_;
  Line left_;
  Line right_;
};

TEST_F(Spliced, BytesPassUnchangedInBothDirectionsAtOnce) {
  Start();
  const std::string there = ManyBytes(1);
  const std::string back = ManyBytes(2);
  const std::jthread left([&] { left_.Send(there); });
  const std::jthread right([&] { right_.Send(back); });
  auto came_back = std::async(std::launch::async, [&] { return left_.Receive(back.size()); });
  EXPECT_TRUE(right_.Receive(there.size()) == there);
  EXPECT_TRUE(came_back.get() == back);
}

TEST_F(Spliced, AReaderThatRestsHoldsUpItsSenderAndNotTheOtherDirection) {
  Start();
  const std::string bytes = ManyBytes(1);
  const size_t taken = left_.Send(bytes, 500ms);
  EXPECT_LT(taken, bytes.size());
  right_.Send("back");
  EXPECT_EQ(left_.Receive(4), "back");
  EXPECT_TRUE(bytes.starts_with(right_.Receive(taken)));
}

TEST_F(Spliced, LastWordsArriveBeforeTheEndFromEitherSide) {
  for (const auto& [leaving, staying] : {std::pair(&left_, &right_), std::pair(&right_, &left_)}) {
    Start();
    leaving->Send("bye");
    *leaving = {};
    EXPECT_EQ(staying->Receive(3), "bye");
    EXPECT_THROW(staying->Receive(1), Broken);
    EXPECT_TRUE(IsFreed());
  }
}

TEST_F(Spliced, AnEndFreesBothDirectionsThoughTheyAreBlocked) {
  Start();
  left_.Send(ManyBytes(1), 500ms);
  right_.Send(ManyBytes(2), 500ms);
  right_ = {};
  EXPECT_TRUE(IsFreed());
  EXPECT_THROW(left_.Send(ManyBytes(1)), Broken);
}

TEST_F(Spliced, ADialThatIsRefusedEndsTheOtherSide) {
  const Line holds_a_port = Line::To(right_port_.local_endpoint());
  Start(holds_a_port.socket.local_endpoint());
  EXPECT_THROW(left_.Receive(1), Broken);
  EXPECT_TRUE(IsFreed());
}

}  // namespace
}  // namespace paceline
