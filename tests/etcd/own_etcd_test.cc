// An etcd as an operator may have set it up.
#include <gmock/gmock.h>
#include <openssl/x509v3.h>

#include <future>

#include "cluster/cli_test.h"
#include "nodes/coordinator/etcd_record.h"
#include "runtime/config/files.h"
#include "support/reissue.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class OwnEtcdTest : public CliTest {
 protected:
  static LaunchOptions EtcdWith(const std::function<std::string(const LocalNode&)>& flag) {
    return {.edit = [flag](const LocalNode& node, Launch& launch) {
      if (node.kind == NodeKind::kEtcd) launch.arguments.push_back(flag(node));
    }};
  }

  // Retries until the outcome, "answered" or the error, has `wanted` in it.
  static void ExpectOutcome(const EtcdOptions& options, const std::string& wanted) {
    EtcdClient etcd(options);
    std::string outcome;
    const auto matches = [&] {
      try {
        outcome = "answered" + etcd.Read("key");
      } catch (const Unavailable& error) {
        outcome = error.what();
      }
      return outcome.find(wanted) != std::string::npos;
    };
    EXPECT_TRUE(Eventually(matches)) << outcome;
  }
};

TEST_F(OwnEtcdTest, AFullQuotaIsNamedInTheStatusAndTheLog) {
  StartCluster({.shards = 1}, EtcdWith([](auto&) { return "--quota-backend-bytes=500000"; }));
  const std::filesystem::path log = cluster().node(cluster().ActiveCoordinator()).log;
  EtcdClient etcd(cluster().job().etcd);
  EXPECT_TRUE(Eventually([&] {
    EXPECT_THROW(etcd.Swap("key", "", std::string(600'000, 'x')), Unavailable);
    return NodeStatus("etcd0")["state"] == "alarm";
  }));
  EXPECT_TRUE(
      Eventually([&] { return ReadFile(log).find("space exceeded") != std::string::npos; }));
}

TEST_F(OwnEtcdTest, MembersThatFormedSeparateClustersAreNamed) {
  LocalCluster apart = LocalCluster::Create(
      job(), {}, EtcdWith([&](const LocalNode& node) {
        const Job spec = LoadJob(job());
        const auto member = std::ranges::find(spec.etcd_members, node.name, &NodeSpec::name);
        return "--initial-cluster=" + node.name + "=https://" + member->peer_address;
      }));
  apart.StartEtcd();
  const auto state_of = [&](const std::string& name) {
    const nlohmann::json nodes =
        nlohmann::json::parse(Paceline({"status", "--json"}).output)["nodes"];
    return std::ranges::find_if(nodes, [&](auto& node) { return node["name"] == name; })
        ->at("state");
  };
  EXPECT_TRUE(Eventually(
      [&] { return state_of("etcd0") == "ok" && state_of("etcd2") == "other_cluster"; }));
}

TEST_F(OwnEtcdTest, NeedsNoGatewayAndIsNotMadeToLogEachRequest) {
  LocalCluster cluster =
      LocalCluster::Create(job(), {}, {.edit = [](const LocalNode& node, Launch& launch) {
                             launch.arguments.emplace_back("--log-level=info");
                             if (node.name == "etcd1")
                               launch.arguments.emplace_back("--enable-grpc-gateway=false");
                           }});
  cluster.StartEtcd();
  const EtcdOptions& all = cluster.job().etcd;
  ExpectOutcome({{all.endpoints[1]}, all.tls}, "answered");
  ExpectOutcome({{all.endpoints[0]}, all.tls}, "answered");

  const auto lines = [&] { return std::ranges::count(ReadFile(cluster.node("etcd0").log), '\n'); };
  const auto before = lines();
  EtcdClient etcd({{all.endpoints[0]}, all.tls, 60s});
  for (int i = 0; i < 300; ++i) etcd.Swap(std::to_string(i), "", "value");
  EXPECT_LT(lines() - before, 100);
}

TEST_F(OwnEtcdTest, AMemberMustBeNamedInItsCertificateAndRenewalsAreTakenUp) {
  LocalCluster cluster = LocalCluster::Create(job());
  const EtcdOptions& options = cluster.job().etcd;
  cluster.StartEtcd();
  ExpectOutcome(options, "answered");
  const Authority authority(options.tls.value().ca.parent_path());
  authority.IssueServer("member", {"elsewhere"});
  ExpectOutcome(options, "IP address mismatch");

  const TlsFiles stranger = Authority(scratch() / "foreign").IssueClient("client");
  Succeed({"certs"});
  WritePrivateFile(options.tls.value().certificate, ReadFile(stranger.certificate));
  WritePrivateFile(options.tls.value().key, ReadFile(stranger.key));
  EtcdClient etcd({options.endpoints, options.tls, 60s});
  EXPECT_THROW(etcd.Read("key"), Unavailable);
  authority.IssueClient("client");
  EXPECT_EQ(etcd.Read("key"), "");
}

TEST_F(OwnEtcdTest, AClientCertificateMayComeFromAnIntermediateAuthority) {
  LocalCluster cluster = LocalCluster::Create(job());
  EtcdOptions options = cluster.job().etcd;
  const std::filesystem::path root = options.tls.value().ca;
  Reissue(root, root.parent_path(), [](X509* certificate) {
    const Owned<BASIC_CONSTRAINTS, BASIC_CONSTRAINTS_free> any_depth(BASIC_CONSTRAINTS_new());
    any_depth->ca = 0xFF;
    X509_add1_ext_i2d(certificate, NID_basic_constraints, any_depth.get(), 1, X509V3_ADD_REPLACE);
  });
  const TlsFiles issued = Authority(scratch() / "intermediate").IssueClient("client");
  Reissue(issued.ca, root.parent_path(), [](X509*) {});
  WritePrivateFile(issued.certificate, ReadFile(issued.certificate) + ReadFile(issued.ca));
  options.tls = {root, issued.certificate, issued.key};
  cluster.StartEtcd();
  ExpectOutcome(options, "answered");
}

TEST_F(OwnEtcdTest, CertsRenewsTheMembersCertificateForANewHost) {
  WritePrivateFile(scratch() / "hosts", "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n");
  Succeed({"init", "--hosts", scratch() / "hosts", "--etcd", "https://127.0.0.4:2379"});
  Succeed({"certs"});
  Job moved = LoadJob(job());
  moved.etcd.endpoints = {"https://127.0.0.5:2379"};
  SaveJob(moved);
  Succeed({"certs"});
  const auto member = ReadCertificate(TlsFilesIn(job() + "/etcd-tls", "etcd").certificate);
  EXPECT_EQ(X509_check_ip_asc(member.get(), "127.0.0.5", 0), 1);
}

TEST(EtcdEndpointTest, MustBeAHostAndAPort) {
  EXPECT_THAT([] { const EtcdClient etcd({{"http://127.0.0.1:2379/"}}); },
              ThrowsMessage<InvalidArgument>(HasSubstr("HOST:PORT")));
}

TEST_F(OwnEtcdTest, ACoordinatorDoesNotSpinWhileEveryMemberIsDown) {
  const LocalCluster down = LocalCluster::Create(job());
  EtcdRecord record(down.job().etcd, "job");
  const Time start = Time::clock::now();
  for (int i = 0; i < 11; ++i) {
    std::promise<RecordAnswer> answer;
    record.Read([&](RecordAnswer given) { answer.set_value(std::move(given)); });
    EXPECT_FALSE(answer.get_future().get());
  }
  EXPECT_GE(Time::clock::now() - start, 100ms);
}

}  // namespace
}  // namespace paceline
