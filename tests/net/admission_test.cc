// Who is let in, who is turned away, and what they are told.
#include <gmock/gmock.h>

#include <asio/read.hpp>
#include <asio/write.hpp>

#include "core/protocol/timing/replication.h"
#include "net/test_process.h"
#include "runtime/net/address.h"
#include "runtime/net/certificates.h"
#include "runtime/net/handshake.h"
#include "runtime/net/listener.h"
#include "runtime/net/process.h"
#include "runtime/net/socket.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// An end that follows the handshake only as far as a test wants.
class RawClient {
 public:
  RawClient(asio::io_context& context, const std::string& address) : socket_(context) {
    const Address parsed = ParseAddress(address);
    socket_.connect({asio::ip::make_address(parsed.host), parsed.port});
  }

  explicit RawClient(asio::ip::tcp::socket accepted) : socket_(std::move(accepted)) {}

  void Write(std::string_view bytes) { asio::write(socket_, asio::buffer(bytes)); }
  Greeting Exchange(const Greeting& ours) {
    Greeting theirs;
    asio::write(socket_, asio::buffer(&ours, sizeof ours));
    asio::read(socket_, asio::buffer(&theirs, sizeof theirs));
    return theirs;
  }
  std::string ReadToEnd() {
    std::string bytes;
    asio::error_code ended;
    asio::read(socket_, asio::dynamic_buffer(bytes), ended);
    return bytes;
  }

 private:
  asio::ip::tcp::socket socket_;
};

class AdmissionTest : public testing::Test {
 protected:
  static std::string Refusal(const NetworkOptions& listener, const Credentials& dialler) {
    TestProcess node(listener);
    TestProcess client(ClientOptions(dialler));
    const Failure failure = client.FailureAt(node.network.address());
    EXPECT_TRUE(failure.refused) << failure.reason;
    EXPECT_EQ(node.unread(), 0);
    return failure.reason;
  }

  Credentials With(const TlsFiles& tls) const { return {job_.job_id, job_.secret, tls}; }

  TempFolder folder_;
  asio::io_context context_;
  const Credentials job_{.job_id = "job", .secret = NewSecret()};
  const Credentials worker_{.job_id = "job", .secret = SecretFor(Role::kWorker, job_.secret)};
};

TEST_F(AdmissionTest, TellsAClientWhyItIsTurnedAway) {
  EXPECT_THAT(Refusal(NodeOptions(job_), {"job", NewSecret()}), HasSubstr("secret"));
  EXPECT_THAT(Refusal(NodeOptions(job_), {"other", job_.secret}), HasSubstr("another job"));
  EXPECT_THAT(Refusal(NodeOptions(job_, "other"), job_), HasSubstr("another node"));
}

TEST_F(AdmissionTest, TlsNeedsBothEndsAndOneAuthority) {
  const Authority ours(folder_.path() / "ours");
  const Credentials node = With(ours.IssueServer("node", {"127.0.0.1"}));
  EXPECT_THAT(Refusal(NodeOptions(node), job_), HasSubstr("it requires TLS"));
  EXPECT_THAT(Refusal(NodeOptions(job_), node), HasSubstr("it does not use TLS"));

  TlsFiles foreign = Authority(folder_.path() / "foreign").IssueClient("worker");
  EXPECT_THAT(Refusal(NodeOptions(node), With(foreign)), HasSubstr("certificate is not valid"));
  foreign.ca = node.tls->ca;
  EXPECT_THAT(Refusal(NodeOptions(node), With(foreign)), HasSubstr("unknown ca"));
}

TEST_F(AdmissionTest, AWorkersCertificateCannotServeAsANodes) {
  const Credentials worker = With(Authority(folder_.path()).IssueClient("worker"));
  EXPECT_THAT(Refusal(NodeOptions(worker), worker), HasSubstr("certificate purpose"));
}

TEST_F(AdmissionTest, AWorkersSecretProvesOnlyAWorker) {
  TestProcess node(NodeOptions(job_));
  TestProcess worker(ClientOptions(worker_));
  worker.Meet(node.network.address());
  worker.network.Send(node.peer, Numbered(1));
  EXPECT_EQ(node.Next().from.role, Role::kWorker);

  EXPECT_THAT([&] { Network(ClientOptions(worker_, Role::kOperator)); },
              ThrowsMessage<InvalidArgument>(HasSubstr("operator credentials")));
  const std::string key = worker_.secret.substr(worker_.secret.find(':') + 1);
  TestProcess as_operator(ClientOptions({"job", "operator:" + key}, Role::kOperator));
  EXPECT_TRUE(as_operator.FailureAt(node.network.address()).refused);
  TestProcess as_node(NodeOptions({"job", key}, "replica"));
  EXPECT_TRUE(as_node.FailureAt(node.network.address()).refused);
}

TEST_F(AdmissionTest, HelloNamesBothVersionsAndRefusesAWorkerWithANodesName) {
  const Identity node{job_, Role::kNode, PeerOfNode("node")};
  const Identity worker{worker_, Role::kWorker, PeerOfNode("replica")};
  Greeting hello = Handshake(worker, node.peer).Hello();
  const auto check = [&] { Handshake(node, std::nullopt).CheckHello(hello); };
  EXPECT_THAT(check, ThrowsMessage<Refused>(HasSubstr("its role does not allow")));
  hello.version = 99;
  EXPECT_THAT(check, ThrowsMessage<Refused>(HasSubstr("version 99, and this program version")));
}

TEST_F(AdmissionTest, AProofIsWorthlessAnywhereElse) {
  const Identity node{job_, Role::kNode, PeerOfNode("node")};
  const Identity worker{worker_, Role::kWorker, PeerOfSession(1)};
  Handshake dialler(worker, node.peer);
  Handshake listener(node, std::nullopt);
  Handshake later(node, std::nullopt);
  dialler.CheckHello(listener.Hello());
  listener.CheckHello(dialler.Hello());
  later.CheckHello(dialler.Hello());

  const Greeting proof = dialler.Proof("session");
  EXPECT_EQ(listener.CheckProof(proof, "session").peer, worker.peer);
  EXPECT_THROW(later.CheckProof(proof, "session"), Refused);
  EXPECT_THROW(listener.CheckProof(proof, "another session"), Refused);
  EXPECT_THROW(dialler.CheckProof(proof, "session"), Refused);
}

TEST_F(AdmissionTest, AMalformedFrameIsAnsweredAndTheNodeGoesOn) {
  TestProcess node(NodeOptions(job_));
  const Identity worker{worker_, Role::kWorker, PeerOfSession(1)};
  Handshake handshake(worker, node.peer);
  RawClient raw(context_, node.network.address());
  handshake.CheckHello(raw.Exchange(handshake.Hello()));
  handshake.CheckProof(raw.Exchange(handshake.Proof("")), "");
  raw.Write(Noise(1000, 1).text());
  EXPECT_THAT(raw.ReadToEnd(), HasSubstr("malformed frame"));

  TestProcess client(ClientOptions(worker_));
  client.Meet(node.network.address());
  client.network.Send(node.peer, Numbered(2));
  EXPECT_EQ(NumberOf(node.Next().message), 2);
}

TEST_F(AdmissionTest, SilentStrangersAreDroppedAndKeepNobodyOut) {
  RequireOpenFiles(4096);
  const size_t crowd = Listener::MostStrangers() + 176;
  TestProcess node(NodeOptions(job_));
  std::deque<RawClient> strangers;
  while (strangers.size() < crowd) strangers.emplace_back(context_, node.network.address());

  TestProcess client(ClientOptions(worker_));
  client.Meet(node.network.address());
  EXPECT_TRUE(Eventually([&] {
    client.network.Send(node.peer, Numbered(1));
    return node.unread() > 0;
  }));
  for (RawClient& stranger : strangers) ASSERT_EQ(stranger.ReadToEnd().size(), sizeof(Greeting));
}

// It outlasts the time after which a node that is full would give the place to another.
constexpr Duration kLateness = 6s;

TEST_F(AdmissionTest, ADiallerThatIsLateWithItsProofNeedNotBeginAgain) {
  TestProcess node(NodeOptions(job_));
  const Identity worker{worker_, Role::kWorker, PeerOfSession(1)};
  Handshake handshake(worker, node.peer);
  RawClient raw(context_, node.network.address());
  handshake.CheckHello(raw.Exchange(handshake.Hello()));
  std::this_thread::sleep_for(kLateness);
  EXPECT_EQ(handshake.CheckProof(raw.Exchange(handshake.Proof("")), "").peer, node.peer);
}

TEST_F(AdmissionTest, ANodeThatHasGreetedIsAwaitedWithNoComplaint) {
  asio::ip::tcp::acceptor port(context_, {asio::ip::make_address("127.0.0.1"), 0});
  const Identity node{job_, Role::kNode, PeerOfNode("node")};
  TestProcess client(ClientOptions(worker_));
  client.Meet("127.0.0.1:" + std::to_string(port.local_endpoint().port()));
  client.network.Send(node.peer, Numbered(1));
  RawClient raw(port.accept());
  Handshake handshake(node, std::nullopt);
  handshake.CheckHello(raw.Exchange(handshake.Hello()));
  std::this_thread::sleep_for(kLateness);
  EXPECT_EQ(client.network.ProgressWith(node.peer).stalled, 0s);
  handshake.CheckProof(raw.Exchange(handshake.Proof("")), "");
  EXPECT_TRUE(Eventually([&] { return client.network.totals().connections == 1; }));
  EXPECT_EQ(client.disconnects, 0);
}

TEST_F(AdmissionTest, ANodeThatHasNotGreetedIsNoLongerExcused) {
  const asio::ip::tcp::acceptor port(context_, {asio::ip::make_address("127.0.0.1"), 0});
  TestProcess client(ClientOptions(worker_));
  const Failure failure =
      client.FailureAt("127.0.0.1:" + std::to_string(port.local_endpoint().port()));
  EXPECT_THAT(failure.reason, HasSubstr("did not answer"));
  client.network.Send(PeerOfNode("node"), Numbered(2));
  std::this_thread::sleep_for(200ms);  // Its machine takes the next dial too.
  EXPECT_GE(client.network.ProgressWith(PeerOfNode("node")).stalled, timing::kLongestStall);
}

TEST_F(AdmissionTest, ListeningBeyondLoopbackNeedsTlsOrTrust) {
  EXPECT_THAT([&] { Network(NodeOptions(job_, "node", "0.0.0.0:0")); },
              ThrowsMessage<InvalidArgument>(HasSubstr("paceline certs")));
  const Address everywhere{"0.0.0.0", 1};
  EXPECT_NO_THROW(CheckMayListen(everywhere, With({})));
  EXPECT_NO_THROW(CheckMayListen(everywhere, {.trusted_network = true}));
}

TEST(ProcessTest, NamesAnOpenFileLimitThatIsTooLow) {
  EXPECT_THAT([] { RequireOpenFiles(size_t{1} << 40); },
              ThrowsMessage<Error>(HasSubstr("ulimit -n")));
}

TEST(AddressTest, ReadsHostsAndPorts) {
  EXPECT_EQ(ParseAddress("[::1]:80").host, "::1");
  EXPECT_EQ(ToString(ParseAddress("[::1]:80")), "[::1]:80");
  for (const char* bad : {"", "host", ":80", "host:", "host:65536", "host:-1", "80"}) {
    EXPECT_THROW(ParseAddress(bad), InvalidArgument) << bad;
  }
}

}  // namespace
}  // namespace paceline
