// The test plays two members of etcd, each behind its relay, in a network of its own.
#include "nodes/etcd_relay/etcd_relay.h"

#include <fmt/core.h>

#include "core/protocol/timing/replication.h"
#include "host/line.h"
#include "net/own_network.h"

namespace paceline {
namespace {

constexpr uint16_t kPeerPort = 7000;
constexpr uint16_t kProxyPort = 7001;
constexpr uint16_t kMemberPort = 7002;
constexpr std::string_view kThrough = "HTTP/1.1 200 OK\r\n\r\n";

std::string RequestFor(const std::string& peer) {
  return fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n\r\n", peer);
}

struct Member {
  explicit Member(const std::string& host, std::set<std::string> peers = {},
                  Duration start_patience = 0s)
      : ip(asio::ip::make_address(host)),
        address(ToString({host, kPeerPort})),
        relay({{host, kPeerPort}, {host, kProxyPort}, {host, kMemberPort}}, std::move(peers),
              start_patience) {}

  Line Ask(const std::string& request) const {
    Line line = Line::To({ip, kProxyPort});
    line.Send(request);
    return line;
  }
  Line Dial(const std::string& peer) const {
    Line line = Ask(RequestFor(peer));
    EXPECT_EQ(line.Receive(kThrough.size()), kThrough);
    return line;
  }

  asio::ip::address ip;
  std::string address;
  Socket port = Socket::Listen({ip, kMemberPort});
  EtcdRelay relay;
};

struct Call {
  Call(const Member& from, const Member& to)
      : caller(from.Dial(to.address)), callee(Line::From(to.port)) {}

  bool Works() const { return caller.TalksWith(callee); }
  void ExpectBothEndsToEnd() const {
    EXPECT_THROW(caller.Receive(1), Broken);
    EXPECT_THROW(callee.Receive(1), Broken);
  }

  Line caller;
  Line callee;
};

class Relayed : public testing::Test {
 protected:
  void SetUp() override {
    if (!EnterOwnNetwork()) GTEST_SKIP() << "needs a network namespace, and a process of its own";
    const std::set<std::string> peers = {"127.0.0.2:7000", "127.0.0.3:7000"};
    first_ = std::make_unique<Member>("127.0.0.2", peers);
    second_ = std::make_unique<Member>("127.0.0.3", peers);
  }

  static void Filter(const std::string& commands) {
    const Finished nft = RunToEnd({"/usr/sbin/nft", commands});
    ASSERT_EQ(nft.exit_code, 0) << nft.output;
  }
  // Packets between the relays vanish. Each still reaches its own member.
  static void Cut() {
    Filter(fmt::format(
        "add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; "
        "add rule ip cut in tcp dport {0} drop; add rule ip cut in tcp sport {0} drop",
        kPeerPort));
  }
  static void Heal() { Filter("delete table ip cut"); }

  std::unique_ptr<Member> first_;
  std::unique_ptr<Member> second_;
};

TEST_F(Relayed, ALongCutEndsEveryConnectionAtBothEndsAndEitherMemberCanDialOnceItHeals) {
  const Call busy(*first_, *second_);
  const Call idle(*second_, *first_);
  ASSERT_TRUE(busy.Works() && idle.Works());
  Cut();
  const Time cut = Time::clock::now();
  busy.caller.Send("lost");
  busy.callee.Send("lost");
  const Line into_the_cut = first_->Dial(second_->address);
  busy.ExpectBothEndsToEnd();
  idle.ExpectBothEndsToEnd();
  EXPECT_THROW(into_the_cut.Receive(1), Broken);
  EXPECT_LT(Time::clock::now() - cut, 9s);

  Heal();
  const Call there(*first_, *second_);
  const Call back(*second_, *first_);
  EXPECT_TRUE(there.Works() && back.Works());
  // The cut is not held against them, and nor is having nothing to say.
  std::this_thread::sleep_for(2 * timing::kLongestStall);
  EXPECT_TRUE(there.Works() && back.Works());
}

TEST_F(Relayed, AShortCutEndsNothingAndLosesNothing) {
  const Call call(*first_, *second_);
  ASSERT_TRUE(call.Works());
  // The kernel heals this one, so that a busy machine cannot make it long.
  Filter(fmt::format(
      "add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; "
      "add set ip cut ports {{ type inet_service; timeout 1s; elements = {{ {} }}; }}; "
      "add rule ip cut in tcp dport @ports drop; add rule ip cut in tcp sport @ports drop",
      kPeerPort));
  EXPECT_TRUE(call.Works());
  std::this_thread::sleep_for(timing::kLongestStall);
  EXPECT_TRUE(call.Works());
}

TEST_F(Relayed, AWriterThatIsBlockedOnAVanishedMachineIsFreed) {
  const Call call(*first_, *second_);
  Cut();
  EXPECT_THROW(call.callee.Send(std::string(size_t{96} << 20, 'x')), Broken);
}

TEST_F(Relayed, ARestartEndsOnlyTheConnectionsOfThatMember) {
  const Member third("127.0.0.4", {first_->address});
  const Call bystander(third, *first_);
  const Call old(*first_, *second_);
  second_.reset();
  old.ExpectBothEndsToEnd();
  EXPECT_THROW(first_->Dial("127.0.0.3:7000").Receive(1), Broken);
  second_ = std::make_unique<Member>("127.0.0.3");
  EXPECT_TRUE(Call(*first_, *second_).Works());
  EXPECT_TRUE(bystander.Works());
}

TEST_F(Relayed, ACallToAMemberThatIsDownEnds) {
  second_->port = {};
  EXPECT_THROW(first_->Dial(second_->address).Receive(1), Broken);
}

TEST_F(Relayed, OnlyPeersAreDialledAndNoneIsForgotten) {
  const Member moved("127.0.0.4");
  EXPECT_THROW(first_->Dial(moved.address), Broken);
  EXPECT_THROW(first_->Dial(second_->address + "0"), Broken);
  first_->relay.AddPeer(moved.address);
  EXPECT_TRUE(Call(*first_, moved).Works());
  EXPECT_TRUE(Call(*first_, *second_).Works());
}

TEST_F(Relayed, ARequestMayComeInPiecesButNotWithoutEnd) {
  const std::string request = RequestFor(second_->address);
  const Line slow = first_->Ask(request.substr(0, request.size() - 1));
  EXPECT_THROW(first_->Ask(std::string(5000, 'x')).Receive(1), Broken);
  slow.Send("\n");
  EXPECT_EQ(slow.Receive(kThrough.size()), kThrough);
  EXPECT_TRUE(slow.TalksWith(Line::From(second_->port)));
}

TEST_F(Relayed, MoreCallsAreTakenThanAListenerAllowsStrangers) {
  const size_t calls = std::max<size_t>(Listener::MostStrangers() + 76, 1100);
  for (size_t i = 0; i < calls; ++i) ASSERT_TRUE(Call(*first_, *second_).Works());
}

TEST_F(Relayed, AJoiningMembersSilentCallsEndUntilItHasTwoToOnePeer) {
  const Member joining("127.0.0.4", {second_->address}, 2s);
  Call(joining, *second_).ExpectBothEndsToEnd();
  const Call one(joining, *second_);
  const Call other(joining, *second_);
  std::this_thread::sleep_for(3s);
  EXPECT_TRUE(one.Works() && other.Works());
}

TEST_F(Relayed, ATakenAddressIsRefused) {
  EXPECT_THROW(EtcdRelay({ParseAddress(first_->address), {"127.0.0.1", 0}, {"127.0.0.1", 1}}, {}),
               Error);
}

}  // namespace
}  // namespace paceline
