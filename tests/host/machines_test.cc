// Whole machines that are lost, on real processes.
#include "host/machines_test.h"

namespace paceline {
namespace {

using nlohmann::json;
using testing::HasSubstr;

bool Warns(const json& status, const std::string& text) {
  return status["warnings"].dump().find(text) != std::string::npos;
}

using LostMachine = MachinesTest;

TEST_F(LostMachine, StatusAndTheHealthChecksWarnUntilItIsBack) {
  Found();
  SwitchOff(0);
  const std::string warning = "one more loss would stop the job";
  AwaitStatus("a warning", [&](const json& status) {
    return Warns(status, warning + ": etcd lacks etcd0 on " + HostName(0)) &&
           Warns(status, warning + ": shard 0 lacks");
  });
  const auto warns = testing::Matches(HasSubstr(warning));
  EXPECT_TRUE(Eventually([&] { return warns(Paceline({"status"}).output); }));
  EXPECT_TRUE(Eventually([&] {
    const Finished check = Paceline({"host", "--check", "--name", HostName(1)});
    return check.exit_code == 0 && warns(check.output);
  }));
  EXPECT_TRUE(
      Eventually([&] { return HealthOfLeader().starts_with("200 active, but " + warning); }));

  SwitchOn(0);
  EXPECT_TRUE(Eventually([&] { return AllNodesOk() && HealthOfLeader() == "200 active\n"; }));
}

class SpareMachine : public MachinesTest {
 protected:
  // The machines whose nodes have this role, and are neither spares nor retired.
  std::set<std::string> HostsInRole(const json& status, const std::string& role) const {
    std::set<std::string> hosts;
    for (const json& node : status["nodes"]) {
      if (node["role"] == role && node["spare"] == false && node["state"] == "ok")
        hosts.insert(ParseAddress(node["address"].get<std::string>()).host);
    }
    return hosts;
  }

  bool IsRetired(const json& status, size_t machine) const {
    return std::ranges::all_of(status["nodes"], [&](const json& node) {
      return node["state"] == "retired" ||
             ParseAddress(node["address"].get<std::string>()).host != HostName(machine);
    });
  }

  // The timeout is short only while a machine is off, so that a busy one is not taken for lost.
  void Replace(size_t machine) {
    SwitchOff(machine);
    Succeed({"set", "replace_timeout=4"});
    AwaitStatus("it to be replaced", [&](const json& status) {
      return IsRetired(status, machine) && HostsInRole(status, "etcd").size() == 3 &&
             status["can_commit"] && !Warns(status, "one more loss");
    });
    Succeed({"set", "replace_timeout=3600"});
  }
};

TEST_F(SpareMachine, TakesOverEveryRoleForGood) {
  Found(3);
  Succeed({"credentials", scratch() / "workers"});
  // As if it had been handed out before there were spares.
  Job older = LoadJob(scratch() / "workers");
  std::erase_if(older.coordinators, [](const NodeSpec& node) { return node.spare; });
  SaveJob(older);
  Load load(scratch() / "workers");
  for (const size_t machine : {0, 1, 2}) ASSERT_NO_FATAL_FAILURE(Replace(machine));
  load.AwaitProgress();

  for (const size_t machine : {3, 4, 5}) SwitchOff(machine);
  for (const size_t machine : {3, 4, 5}) SwitchOn(machine);
  load.AwaitProgress();

  for (const size_t machine : {0, 1, 2}) SwitchOn(machine);
  for (const size_t machine : {0, 1, 2})
    EXPECT_TRUE(
        Eventually([&] { return Log(machine).find("has been replaced") != std::string::npos; }));
  const std::set spares = {HostName(3), HostName(4), HostName(5)};
  AwaitStatus("the spares to hold every role", [&](const json& status) {
    return HostsInRole(status, "etcd") == spares && HostsInRole(status, "replica") == spares;
  });
  const uint64_t steps = load.Finish();
  PushOne();
  ExpectCount(steps + 1);
}

TEST_F(SpareMachine, OneThatIsAddedAfterALossNeedsNoRestartOfAHost) {
  Found(1);
  const Job whole = LoadJob(job());
  Job without = whole;
  std::erase_if(without.etcd_members, [](const NodeSpec& member) { return member.spare; });
  without.etcd.endpoints = without.EtcdMemberUrls();
  for (const size_t machine : {0, 1, 2, 3}) SwitchOff(machine);
  SaveJob(without);
  for (const size_t machine : {0, 1, 2, 3}) SwitchOn(machine);
  PushOne();
  SwitchOff(0);
  SaveJob(whole);
  Succeed({"set", "replace_timeout=4"});
  AwaitStatus("its seat", [&](const json& status) {
    return HostsInRole(status, "etcd").contains(HostName(3));
  });
}

TEST_F(SpareMachine, TheReplacedOneStaysRetiredOnceAReshardHasDroppedItsServers) {
  Found(1);
  ASSERT_NO_FATAL_FAILURE(Replace(0));
  Succeed({"reshard", "3", "--prepare", "--hosts", List("next", 1, 4)});
  Succeed({"reshard", "3"});
  AwaitStatus("it to be retired", [&](const json& status) { return IsRetired(status, 0); });
}

}  // namespace
}  // namespace paceline
