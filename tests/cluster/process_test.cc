#include "admin/process/process.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "runtime/config/files.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

TEST(Process, ReportsOutputAndHowItEnded) {
  const Finished finished = RunToEnd({"sh", "-c", "echo \"$0\"; echo err >&2; exit 3", "a; b"});
  EXPECT_EQ(finished.exit_code, 3);
  EXPECT_EQ(finished.output, "a; b\nerr\n");
  EXPECT_EQ(RunToEnd({"sh", "-c", "kill -TERM $$"}).exit_code, 128 + SIGTERM);
  EXPECT_THAT([] { RunToEnd({"no-such-program"}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("no-such-program")));
}

TEST(Process, IsFoundByItsIdentityAndNotByItsPid) {
  Process process = Process::Spawn({.arguments = {"sleep", "600"}});
  const std::string identity = process.Identity();
  EXPECT_EQ(Process::Find(identity)->pid(), process.pid());
  EXPECT_FALSE(Process::Find(std::to_string(process.pid()) + " 1 another-boot"));
  EXPECT_FALSE(Process::Find("nonsense"));

  process.Signal(SIGSTOP);
  EXPECT_TRUE(Eventually([&] { return process.Paused(); }));
  EXPECT_TRUE(process.Running());
  process.Kill();
  EXPECT_FALSE(Process::Find(identity));
}

TEST(Process, KeepsAnEarlySigtermIfItIsToBeDeferred) {
  Process process = Process::Spawn({.arguments = {"sleep", "600"}, .defers_sigterm = true});
  process.Signal(SIGTERM);
  const std::string status = "/proc/" + std::to_string(process.pid()) + "/status";
  EXPECT_FALSE(process.WaitFor(100ms));
  EXPECT_THAT(RunToEnd({"cat", status}).output, testing::HasSubstr("ShdPnd:\t0000000000004000"));
  process.Kill();
}

TEST(ProcessDeathTest, WhatIsOwnedGoesWhenItsOwnerIsKilled) {
  const TempFolder notes;
  const auto own_and_die = [&] {
    const TempFolder folder;
    const Process paused = Process::Spawn({.arguments = {"sleep", "600"}});
    paused.Signal(SIGSTOP);
    WritePrivateFile(notes.path() / "identity", paused.Identity());
    WritePrivateFile(notes.path() / "folder", folder.path().string());
    raise(SIGKILL);
  };
  EXPECT_EXIT(own_and_die(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_TRUE(Eventually([&] { return !Process::Find(ReadFile(notes.path() / "identity")); }));
  EXPECT_TRUE(
      Eventually([&] { return !std::filesystem::exists(ReadFile(notes.path() / "folder")); }));
}

}  // namespace
}  // namespace paceline
