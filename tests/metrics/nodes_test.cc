// What a running cluster's nodes serve over HTTP.
#include <gmock/gmock.h>
#include <httplib.h>

#include "admin/dashboard/dashboard.h"
#include "runtime/metrics/monitor.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class NodesTest : public ClusterTest {
 protected:
  void SetUp() override { StartCluster({.shards = 1}); }

  httplib::Client Browser(const std::string& node) {
    httplib::Client client(UrlOf(cluster().node(node), cluster().job().credentials));
    client.set_read_timeout(30s);
    return client;
  }

  httplib::Response Get(const std::string& node, const std::string& path) {
    const httplib::Result result = Browser(node).Get(path);
    return result ? *result : httplib::Response();
  }

  bool Shows(const std::string& node, const std::string& line) {
    return Eventually(
        [&] { return Get(node, "/metrics").body.find("\n" + line + "\n") != std::string::npos; });
  }
};

TEST_F(NodesTest, MetricsAndHealthFollowTheJob) {
  cluster().WaitUntilHealthy();
  for (const LocalNode& node : cluster().nodes()) {
    if (node.kind == NodeKind::kEtcd) continue;
    EXPECT_TRUE(Eventually([&] { return Get(node.name, "/health").status == 200; })) << node.name;
    EXPECT_THAT(Get(node.name, "/metrics").body, HasSubstr("node=\"" + node.name + "\""));
  }

  Worker worker = connect(job(), "worker", 60s);
  const Table table = worker.sparse("table", 1);
  const std::vector<uint64_t> keys = {1, 2};
  worker.begin().push({{table, keys, std::vector{1.F, 1.F}}}, {.examples = 17}).wait(60s);
  const std::string active = cluster().ActiveCoordinator();
  EXPECT_TRUE(Shows(active, "paceline_examples_total 17"));
  EXPECT_TRUE(Shows(active, "paceline_workers{state=\"live\"} 1"));
  EXPECT_TRUE(Shows("shard0-c", "paceline_rows 2"));
  worker.begin().push().wait(60s);
  EXPECT_TRUE(Shows(active, "paceline_worker_steps_total 2"));
  worker.close(60s);
  worker = connect(job(), "worker", 60s);
  worker.begin().push().wait(60s);
  EXPECT_TRUE(Shows(active, "paceline_worker_steps_total 3"));
  worker.close(60s);

  cluster().Kill("shard0-a");
  cluster().Kill("shard0-b");
  EXPECT_TRUE(Shows(active, "paceline_shard_healthy_replicas{shard=\"0\"} 1"));
  EXPECT_TRUE(Eventually([&] { return Get(active, "/health").status == 503; }));
}

TEST_F(NodesTest, OnlyThePasswordFromTheSameSiteSwitchesTheMode) {
  const std::string active = cluster().ActiveCoordinator();
  httplib::Client standby = Browser(active == "coordinator0" ? "coordinator1" : "coordinator0");
  const auto post = [&](const std::string& mode, const httplib::Headers& headers = {}) {
    return standby.Post("/api/mode?to=" + mode, headers, "", "text/plain").value().status;
  };
  const auto mode = [&] { return json::parse(standby.Get("/api/state").value().body)["mode"]; };

  EXPECT_EQ(standby.Get("/api/state").value().status, 401);
  EXPECT_EQ(post("async"), 401);
  standby.set_bearer_token_auth(SecretFor(Role::kWorker, cluster().job().credentials.secret));
  EXPECT_EQ(post("async"), 401);

  standby.set_bearer_token_auth(json::parse(Paceline({"dashboard", "--json"}).output)["password"]);
  EXPECT_EQ(post("async", {{"Origin", "http://elsewhere.example"}}), 403);
  EXPECT_EQ(post("async", {{"Sec-Fetch-Site", "same-site"}}), 403);
  EXPECT_EQ(standby.Get("/api/mode?to=async").value().status, 404);
  EXPECT_EQ(post("sideways"), 400);
  EXPECT_EQ(mode(), "bounded");

  EXPECT_EQ(post("async"), 200);
  EXPECT_EQ(mode(), "async");
}

}  // namespace
}  // namespace paceline
