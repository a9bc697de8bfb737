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

  void AwaitRolesOn(const std::set<size_t>& machines) const {
    std::set<std::string> hosts;
    for (const size_t machine : machines) hosts.insert(HostName(machine));
    AwaitStatus("the roles to be filled", [&](const json& status) {
      return status["can_commit"] && HostsInRole(status, "etcd") == hosts &&
             HostsInRole(status, "replica") == hosts && !Warns(status, "one more loss");
    });
  }

  // The timeout is short only while a machine is off, so that a busy one is not taken for lost.
  void Replace(size_t machine, const std::set<size_t>& left) {
    SwitchOff(machine);
    Succeed({"set", "replace_timeout=4"});
    AwaitRolesOn(left);
    AwaitStatus("it to be retired", [&](const json& status) { return IsRetired(status, machine); });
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
  ASSERT_NO_FATAL_FAILURE(Replace(0, {1, 2, 3}));
  ASSERT_NO_FATAL_FAILURE(Replace(1, {2, 3, 4}));
  ASSERT_NO_FATAL_FAILURE(Replace(2, {3, 4, 5}));
  load.AwaitProgress();

  for (const size_t machine : {3, 4, 5}) SwitchOff(machine);
  for (const size_t machine : {3, 4, 5}) SwitchOn(machine);
  load.AwaitProgress();

  for (const size_t machine : {0, 1, 2}) SwitchOn(machine);
  for (const size_t machine : {0, 1, 2})
    EXPECT_TRUE(
        Eventually([&] { return Log(machine).find("has been replaced") != std::string::npos; }));
  AwaitRolesOn({3, 4, 5});
  const uint64_t steps = load.Finish();
  PushOne();
  ExpectCount(steps + 1);
}

}  // namespace
}  // namespace paceline
