#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "admin/status/status_screen.h"
#include "admin/status/switch_wait.h"
#include "cluster/cli_test.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using Status = CliTest;

TEST_F(Status, HoldsEveryDocumentedField) {
  StartCluster({.shards = 2});
  Worker worker = connect(job(), "w7", 60s);
  worker.begin(60s).push().wait(60s);
  const Step open = worker.begin(60s);
  EXPECT_TRUE(Eventually([&] { return Json({"status"})["max_clock"] == 1; }));

  auto status = Json({"status"});
  EXPECT_EQ(status["mode"], "bounded");
  EXPECT_EQ(status["bound"], 3);
  EXPECT_EQ(status["auto"]["most"], 8);
  EXPECT_GT(status["version"], 0);
  EXPECT_EQ(status["min_clock"], 1);
  EXPECT_EQ(status["workers"][0]["name"], "w7");
  EXPECT_EQ(status["workers"][0]["clock"], 1);
  EXPECT_EQ(status["workers"][0]["state"], "live");
  std::map<std::string, int> leaders;
  for (const auto& node : status["nodes"]) {
    const LocalNode& spec = cluster().node(node["name"].get<std::string>());
    EXPECT_EQ(node["pid"], cluster().Pid(spec.name).value());
    EXPECT_EQ(node["address"], spec.address);
    EXPECT_TRUE(std::filesystem::is_directory(node["data_dir"].get<std::string>()));
    EXPECT_EQ(node["shard"].is_null(), node["role"] != "replica");
    leaders[node["role"]] += node["leader"] ? 1 : 0;
  }
  EXPECT_EQ(leaders, (decltype(leaders){{"coordinator", 1}, {"etcd", 1}, {"replica", 2}}));
}

TEST_F(Status, AnswersWhenTheJobCannotCommit) {
  StartCluster({.shards = 2, .bound = kAsync});
  PushOne();
  cluster().Kill("shard1-a");
  cluster().Signal("shard1-b", SIGSTOP);
  EXPECT_TRUE(Eventually([&] { return Json({"status"})["can_commit"] == false; }));
  EXPECT_THAT(Succeed({"status"}), HasSubstr("shard 1"));
  EXPECT_EQ(NodeStatus("shard1-a")["state"], "down");
  EXPECT_EQ(NodeStatus("shard1-b")["state"], "paused");

  for (const NodeSpec& coordinator : cluster().job().coordinators) cluster().Kill(coordinator.name);
  auto status = Json({"status"});
  EXPECT_EQ(status["mode"], "async");
  EXPECT_EQ(status["bound"], nullptr);
  EXPECT_GT(status["version"], 0);
  EXPECT_EQ(status["workers"][0]["name"], "once");
  EXPECT_EQ(status["nodes"].size(), 12);
  EXPECT_THAT(status["waiting_for"].get<std::string>(), HasSubstr("coordinator"));
}

TEST_F(Status, NamesTheWorkerThatOthersWaitForAndAPendingSwitch) {
  ClusterShape shape{.shards = 1, .bound = 1};
  shape.settings.set_stuck_timeout(600);
  StartCluster(shape);
  Worker slow = connect(job(), "slow", 60s);
  const Step unfinished = slow.begin(60s);  // Between steps it would be parked after 2 s.
  Worker fast = connect(job(), "fast", 60s);
  for (int i = 0; i < 2; ++i) fast.begin(60s).push().wait(60s);
  EXPECT_TRUE(Eventually([&] {
    EXPECT_THROW(fast.begin(100ms), Unavailable);
    return Json({"status"})["waiting_for"].get<std::string>().find("slow") != std::string::npos;
  }));

  EXPECT_EQ(Json({"mode", "lockstep"})["boundary"], 2);
  EXPECT_THAT(Succeed({"status"}), HasSubstr("bound 1, then lockstep from clock 2"));
  ExpectRefusal({"mode", "lockstep", "--wait", "--timeout", "3"}, "every worker to reach clock 2");
  Succeed({"evict", "slow"});
  const std::jthread trainer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) fast.begin(60s).push().wait(60s);
  });
  EXPECT_THAT(Succeed({"mode", "lockstep", "--wait"}), HasSubstr("Every worker has reached"));
  ExpectRefusal({"evict", "nobody"}, "no live worker is named 'nobody'");
}

TEST_F(Status, ListsWhoChangedWhat) {
  StartCluster({.shards = 1});
  Worker worker = connect(job(), "w", 60s);
  const Table table = worker.dense("weights", 1, {.optimizer = SGD{.lr = 1}});
  worker.close(60s);
  Succeed({"mode", "lockstep"});
  Succeed({"lr", "0.25"});
  EXPECT_EQ(Json({"set", "stuck-timeout=33"})["stuck_timeout"], 33);
  ExpectRefusal({"lr", "0.5", "--table", "wieghts"}, "'wieghts'");

  worker = connect(job(), "w", 60s);
  worker.begin(60s).push({{table, {}, std::vector{1.0F}}}).wait(60s);
  EXPECT_EQ(worker.begin(60s).read({{table}})[table][0], -0.25F);
  const std::string events = Succeed({"events"});
  for (const char* text : {"@", "lockstep", "to 0.25", "stuck_timeout"})
    EXPECT_THAT(events, HasSubstr(text));
}

TEST_F(Status, SaysThatSlowLoadersBindTheJobAndWhoIsParked) {
  StartCluster({.shards = 1});
  const Worker idle = connect(job(), "idle", 60s);
  const std::jthread trainer([&](const std::stop_token& stop) {
    Worker worker = connect(job(), "loader", 60s);
    while (!stop.stop_requested()) {
      worker.begin(60s).push().wait(60s);
      std::this_thread::sleep_for(200ms);
    }
  });
  EXPECT_TRUE(Eventually([&] {
    return testing::Value(Succeed({"status"}),
                          testing::AllOf(HasSubstr("Bound by      the workers' input"),
                                         HasSubstr("Parked        idle")));
  }));
}

// Two looks, a second apart, at one shard and a worker that waited for half of that second.
std::optional<Bottleneck> BottleneckWith(std::array<double, 3> links, std::array<double, 3> disks,
                                         std::array<double, 3> stalls = {}) {
  Report earlier;
  earlier.status.add_workers()->set_name("w");
  for (const char* name : {"a", "b", "c"}) {
    auto& replica = *earlier.status.add_replicas();
    replica.mutable_node()->set_name(name);
    replica.set_reachable(true);
    replica.set_caught_up(true);
  }
  Report later = earlier;
  later.taken += 1s;
  later.status.mutable_workers(0)->mutable_totals()->set_busy_seconds(0.5);
  later.status.mutable_workers(0)->mutable_totals()->set_blocked_seconds(0.5);
  for (int i = 0; i < 3; ++i) {
    later.status.mutable_replicas(i)->mutable_totals()->set_link_seconds(links.at(i));
    later.status.mutable_replicas(i)->mutable_totals()->set_disk_seconds(disks.at(i));
    later.status.mutable_replicas(i)->mutable_totals()->set_stalled_seconds(stalls.at(i));
  }
  return RatesBetween(earlier, later).bottleneck;
}

TEST(Bottleneck, IsTheBusiestLinkOrTheDiskThatAMajorityNeeds) {
  EXPECT_EQ(BottleneckWith({0.1, 0.9, 0}, {0.6, 0.6, 0.6}).value().text,
            "links: that of b is busy 90% of the time");
  EXPECT_EQ(BottleneckWith({0.1, 0.1, 0}, {1, 0.1, 0.8}).value().text,
            "disks: that of c is busy 80% of the time");
  EXPECT_FALSE(BottleneckWith({0.1, 0.1, 0}, {1, 0.1, 0.1}));
}

TEST(Bottleneck, IsNoLinkWhoseServerWaitsForCores) {
  EXPECT_EQ(BottleneckWith({0.1, 0.9, 0}, {}, {0.003, 0.1, 0.003}).value().text,
            "cores: b waits for them, and is moving data 90% of the time");
  EXPECT_EQ(BottleneckWith({0.1, 0.9, 0}, {}, {0.1, 0.003, 0.003}).value().cause, "links");
}

TEST(StepTime, IsNotBlownUpByALookBetweenTwoWaves) {
  Report earlier;
  for (int i = 0; i < 400; ++i) earlier.status.add_workers()->set_name(std::to_string(i));
  Report later = earlier;
  later.taken += 1s;
  for (auto& worker : *later.status.mutable_workers())
    worker.mutable_totals()->set_blocked_seconds(1.5);
  pb::WorkerTotals& first = *later.status.mutable_workers(0)->mutable_totals();
  first.set_steps(1);
  first.set_busy_seconds(0.5);
  double step = 0;
  for (const auto& [part, seconds] : RatesBetween(earlier, later).step_time) step += seconds;
  EXPECT_DOUBLE_EQ(step, 2);
}

TEST(StatusScreen, NamesCutLinksWarningsAndFreshness) {
  Report report;
  report.status.add_schedule();
  report.status.add_warnings("shard 0 depends on one host");
  auto& worker = *report.status.add_workers();
  worker.set_name("w3");
  worker.add_cut_from("shard0-a");
  worker.set_kept_out("it is cut off");
  report.status.set_fresh_share(0.8);
  EXPECT_THAT(StatusScreen(report, {}), HasSubstr("Kept out      w3: it is cut off"));
  EXPECT_THAT(StatusScreen(report, {}), HasSubstr("Fresh tower   80% of examples"));
  EXPECT_THAT(StatusScreen(report, {}), HasSubstr("Cut links     w3 to shard0-a"));
  EXPECT_THAT(StatusScreen(report, {}), HasSubstr("Warning       shard 0 depends on one host"));
}

Report FleetOf800() {
  Report report;
  report.status.add_schedule()->set_bound(3);
  report.status.set_pace_seconds(0.3);
  report.status.set_median(28);
  for (int i = 0; i < 800; ++i) {
    auto& worker = *report.status.add_workers();
    worker.set_name(fmt::format("\x1b[2J\n{:w<200}", i));
    worker.set_begun(i % 30);
    worker.set_next_clock(i % 30);
    worker.set_step_seconds(i % 20 == 0 ? 1 : 0.3);
  }
  for (uint32_t i = 0; i < 192; ++i) {
    report.nodes.push_back({{.name = fmt::format("node{}", i)},
                            NodeKind::kServer,
                            i / 3,
                            false,
                            static_cast<NodeState>(i % 6)});
  }
  return report;
}

TEST(StatusScreen, FitsOneScreenAt800Workers) {
  const std::string screen = StatusScreen(FleetOf800(), {1e6, 20, 0.05, 1.5, 0.4});
  EXPECT_LE(std::ranges::count(screen, '\n'), 24) << screen;
  EXPECT_THAT(screen, HasSubstr("800 live"));
  EXPECT_THAT(screen, HasSubstr("(3.3x) and 36 more"));
  EXPECT_THAT(screen, testing::Not(HasSubstr("\x1b")));
}

TEST(Laggards, AreNoneWithoutAFleetToFallBehind) {
  Report report = FleetOf800();
  EXPECT_EQ(report.Laggards().size(), 40);
  report.status.set_pace_seconds(0);
  EXPECT_THAT(report.Laggards(), testing::IsEmpty());
}

TEST(SwitchWait, IsShortIfLaggardsCatchUp) {
  const SwitchWait wait = EstimateSwitchWait(FleetOf800().status, 30);
  EXPECT_NEAR(wait.likely_seconds, 2 * 0.3 + 1, 1e-6);
  EXPECT_NEAR(wait.longest_seconds, 30, 1e-6);
}

}  // namespace
}  // namespace paceline
