// Nodes that are known by name, while name servers fail.
#include <gmock/gmock.h>
#include <sys/mount.h>

#include <asio/ip/udp.hpp>
#include <fstream>

#include "core/base/program_names.h"
#include "net/own_network.h"
#include "net/test_process.h"
#include "runtime/etcd/client.h"
#include "runtime/net/io_thread.h"

namespace paceline {
namespace {

using asio::ip::udp;

// Gives every name one IPv4 address.
class MockNameServer {
 public:
  explicit MockNameServer(const std::string& ip)
      : socket_(thread_.context(), {asio::ip::make_address(ip), 53}) {
    Listen();
    thread_.Start("name-server");
  }
  ~MockNameServer() { thread_.Stop(); }

  std::atomic<bool> silent = false;
  std::atomic<bool> knows_the_name = true;
  std::atomic<uint8_t> last_byte = 1;  // Of an address in 127.0.0.0/24.
  std::atomic<int> queries = 0;
  std::atomic<int> ignored = 0;

 private:
  void Listen() {
    socket_.async_receive_from(asio::buffer(query_), asker_, [this](asio::error_code, size_t size) {
      if (silent) {
        ++ignored;
      } else {
        socket_.send_to(asio::buffer(AnswerTo(size)), asker_);
      }
      ++queries;
      Listen();
    });
  }

  // RFC 1035, section 4.1. The query ends with its question's type and class.
  std::vector<uint8_t> AnswerTo(size_t size) const {
    std::vector<uint8_t> answer(query_.begin(), query_.begin() + size);
    answer[2] = 0x81;
    answer[3] = knows_the_name ? 0x80 : 0x83;
    if (!knows_the_name || query_[size - 3] != 1) return answer;
    answer[7] = 1;
    answer.insert(answer.end(), {0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, last_byte});
    return answer;
  }

  IoThread thread_;
  udp::socket socket_;
  udp::endpoint asker_;
  std::array<uint8_t, 512> query_{};
};

class NameServerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!EnterOwnNetwork()) GTEST_SKIP() << "needs a network namespace, and a process of its own";
    name_server_.emplace("127.0.0.53");
  }

  void Configure(const std::string& lines) {
    const std::filesystem::path file = folder_.path() / "resolv.conf";
    std::ofstream(file) << lines;
    ASSERT_EQ(mount(file.c_str(), "/etc/resolv.conf", nullptr, MS_BIND, nullptr), 0);
  }
  // A lookup that gets no answer outlasts the test's patience.
  void UseOneNameServer() { Configure("nameserver 127.0.0.53\noptions timeout:30 attempts:5\n"); }

  void StartNode(const std::string& ip = "127.0.0.1") {
    node_.reset();
    node_.emplace(NodeOptions(job_, "node", ip + ":7000"));
  }
  bool Reaches(TestProcess& client) {
    return Eventually([&] {
      client.network.Send(node_->peer, Numbered(1));
      return node_->unread() > 0;
    });
  }

  TempFolder folder_;
  const Credentials job_{.job_id = "job", .secret = NewSecret()};
  std::optional<MockNameServer> name_server_;
  std::optional<TestProcess> node_;
};

TEST_F(NameServerTest, ANodeIsFirstDialledAfterTheNameServerHasFallenSilent) {
  UseOneNameServer();
  StartNode();
  TestProcess client(ClientOptions(job_));
  client.Meet("node.test.:7000");
  ASSERT_TRUE(Eventually([&] { return name_server_->queries == 2; }));  // For IPv4 and IPv6.
  name_server_->silent = true;
  EXPECT_TRUE(Reaches(client));
  StartNode();
  EXPECT_TRUE(Reaches(client));
}

TEST_F(NameServerTest, ANameThatIsForgottenKeepsItsAddressUntilItGetsAnother) {
  UseOneNameServer();
  StartNode();
  TestProcess client(ClientOptions(job_));
  client.Meet("node.test.:7000");
  ASSERT_TRUE(Reaches(client));

  name_server_->knows_the_name = false;
  node_.reset();
  ASSERT_TRUE(Eventually([&] {
    client.network.Send(PeerOfNode("node"), Numbered(1));
    return name_server_->queries > 4;
  }));
  StartNode();
  EXPECT_TRUE(Reaches(client));

  name_server_->last_byte = 2;
  name_server_->knows_the_name = true;
  StartNode("127.0.0.2");
  EXPECT_TRUE(Reaches(client));
}

TEST_F(NameServerTest, ANewClientConnectsWhileTheFirstOfTwoIsSilent) {
  Configure("nameserver 127.0.0.54\nnameserver 127.0.0.53\n");
  MockNameServer first("127.0.0.54");
  first.silent = true;
  StartNode();
  TestProcess client(ClientOptions(job_));
  client.Meet("node.test.:7000");
  client.network.Send(node_->peer, Numbered(7));
  EXPECT_EQ(NumberOf(node_->Next().message), 7);
}

TEST_F(NameServerTest, AnUnknownNameIsTheReasonGiven) {
  UseOneNameServer();
  name_server_->knows_the_name = false;
  TestProcess client(ClientOptions(job_));
  EXPECT_THAT(client.FailureAt("node.test.:7000").reason,
              testing::HasSubstr("node.test.:7000: Host not found"));
}

TEST_F(NameServerTest, EtcdIsRedialledWhileTheNameServerIsSilent) {
  UseOneNameServer();
  const Launch member{
      .arguments = {PacelineProgram(kEtcdProgram), "--data-dir", folder_.path() / "etcd",
                    "--listen-client-urls=http://127.0.0.1:2379",
                    "--advertise-client-urls=http://127.0.0.1:2379", "--heartbeat-interval=10",
                    "--election-timeout=100"},
      .output = folder_.path() / "log"};
  EtcdClient etcd({.endpoints = {"http://etcd.test.:2379"}, .timeout = kTestPatience});
  const auto restart_and_reach = [&] {
    Process process = Process::Spawn(member);
    EXPECT_TRUE(Eventually([&] { return etcd.Health(0).has_leader; }));
    EXPECT_EQ(etcd.Swap("key", "", "yes"), "yes");
    process.Kill();
  };
  restart_and_reach();
  name_server_->silent = true;
  EXPECT_TRUE(Eventually([&] {
    restart_and_reach();
    return name_server_->ignored > 0;
  }));
  restart_and_reach();  // While that lookup still hangs.
}

}  // namespace
}  // namespace paceline
