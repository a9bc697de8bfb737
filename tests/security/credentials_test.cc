// What each kind of job file can do to a running cluster.
#include <gmock/gmock.h>

#include "net/test_process.h"
#include "paceline/paceline.h"
#include "runtime/config/files.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class CredentialsTest : public ClusterTest {
 protected:
  std::string HandOut(const std::string& name, std::vector<std::string> flags = {}) {
    flags.insert(flags.begin(), {"credentials", scratch() / name});
    const Finished finished = Paceline(flags);
    EXPECT_EQ(finished.exit_code, 0) << finished.output;
    return scratch() / name;
  }

  static Finished SwitchMode(const std::string& job) {
    return RunToEnd({PacelineProgram(), "mode", "async", "--job", job});
  }

  // Adds one to a counter, and returns what it then holds.
  static float Count(const std::string& job) {
    Worker worker = connect(job, "worker", 60s);
    const Table counter = worker.dense("counter", 1);
    worker.begin(60s).push({{counter, {}, std::vector{1.F}}}).wait(60s);
    return observe(job).read({{counter}}, 60s)[counter][0];
  }

  // Sends past the client library's own checks, and returns why the node hung up.
  std::string Rejection(const std::string& job, const NodeSpec& node, const Message& message) {
    TestProcess worker(ClientOptions(LoadJob(job).credentials));
    worker.Meet(node.address, node.name);
    worker.network.Send(PeerOfNode(node.name), message);
    EXPECT_TRUE(Eventually([&] { return worker.disconnects > 0; }, 20s));
    return worker.network.LastFailure(PeerOfNode(node.name)).value_or(Failure()).reason;
  }
};

TEST_F(CredentialsTest, AWorkersJobFileTrainsAndDoesNothingElse) {
  StartCluster({.shards = 1});
  const std::string workers = HandOut("workers");
  const std::string text = ReadFile(fs::path(workers) / kJobFileName);
  EXPECT_THAT(text, Not(HasSubstr(cluster().job().credentials.secret)));
  EXPECT_THAT(text, Not(HasSubstr("etcd")));
  EXPECT_EQ(Count(workers), 1);

  EXPECT_THAT(SwitchMode(workers).output, HasSubstr("operator credentials"));
  EXPECT_THAT(RunToEnd({PacelineProgram(), "dashboard", "--job", workers}).output,
              HasSubstr("operator credentials"));

  const LocalNode& coordinator = cluster().node(cluster().ActiveCoordinator());
  Message message;
  message.envelope.mutable_client_beat()->add_commands()->mutable_set_mode()->set_bound(kAsync);
  EXPECT_THAT(Rejection(workers, coordinator, message), HasSubstr("rejected"));
  *message.envelope.mutable_replica_beat()->mutable_node() = cluster().node("shard0-a").ToProto();
  EXPECT_THAT(Rejection(workers, coordinator, message), HasSubstr("rejected"));
  message.envelope.mutable_promise_request()->set_generation(99);
  EXPECT_THAT(Rejection(workers, cluster().node("shard0-a"), message), HasSubstr("rejected"));
  EXPECT_EQ(cluster().Status().schedule().rbegin()->bound(), 3);

  EXPECT_EQ(SwitchMode(HandOut("operators", {"--operator"})).exit_code, 0);
  EXPECT_EQ(cluster().Status().schedule().rbegin()->bound(), kAsync);
}

TEST_F(CredentialsTest, OneCommandMovesAJobToTlsAndRenewsIt) {
  StartCluster({.shards = 1});
  const std::string before_tls = HandOut("before");
  EXPECT_EQ(Count(before_tls), 1);
  EXPECT_THAT(Paceline({"certs"}).output, HasSubstr("TLS stays off, since the job is running"));
  EXPECT_FALSE(LoadJob(job()).credentials.tls);
  cluster().Down();

  ASSERT_EQ(Paceline({"certs"}).exit_code, 0);
  const std::string workers = HandOut("workers");
  ASSERT_EQ(Paceline({"certs"}).exit_code, 0);
  LocalCluster secured = LocalCluster::Open(job());
  secured.Up();

  EXPECT_EQ(Count(workers), 2);
  EXPECT_THAT([&] { Count(before_tls); }, ThrowsMessage<Error>(HasSubstr("requires TLS")));
  EXPECT_FALSE(fs::exists(fs::path(workers) / "ca.key"));
  EXPECT_EQ(fs::status(fs::path(workers) / "worker.key").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(CredentialsTest, AWrongSecretIsNamedAtOnce) {
  Job forged = StartCluster({.shards = 1}).job();
  forged.file = scratch() / "forged.toml";
  forged.secret_file.clear();
  forged.credentials.secret = NewSecret();
  SaveJob(forged);
  EXPECT_THAT([&] { connect(forged.file, "worker"); }, ThrowsMessage<Error>(HasSubstr("secret")));
}

}  // namespace
}  // namespace paceline
