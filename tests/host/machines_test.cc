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

}  // namespace
}  // namespace paceline
