#pragma once

#include <fmt/core.h>
#include <httplib.h>

#include <csignal>
#include <map>

#include "cluster/cli_test.h"
#include "runtime/config/files.h"
#include "runtime/net/address.h"

namespace paceline {

// A job with TLS whose machines are loopback addresses, each with its `paceline host`.
class MachinesTest : public CliTest {
 protected:
  void TearDown() override {
    for (auto& [machine, host] : hosts_) host.Kill();
    for (size_t machine = 0; machine < machines_ && HasFailure(); ++machine)
      fmt::print("---- {}\n{}", HostName(machine), Log(machine));
    CliTest::TearDown();
  }

  // Three machines, with a replica of each of two shards, and then the spare machines.
  void Found(size_t spares = 0) {
    machines_ = 3 + spares;
    std::vector<std::string> init = {"init", "--hosts",    List("hosts", 0, 3), "--shards",
                                     "2",    "--data-dir", scratch() / "data"};
    if (spares > 0) init.insert(init.end(), {"--spare-hosts", List("spares", 3, machines_)});
    Succeed(init);
    for (size_t machine = 0; machine < machines_; ++machine) SwitchOn(machine);
    Succeed({"found"});
    Succeed({"set", "replace_timeout=3600", "silent_timeout=60"});
    AwaitStatus("every node to be ok", [](const nlohmann::json& status) {
      return std::ranges::all_of(status["nodes"], [](auto& node) { return node["state"] == "ok"; });
    });
  }

  std::string HostName(size_t machine) const { return fmt::format("{}.{}", subnet_, machine + 1); }
  std::string Log(size_t machine) const { return ReadFile(scratch() / HostName(machine)); }

  void SwitchOn(size_t machine) {
    hosts_.emplace(machine, Process::Spawn({.arguments = {PacelineProgram(), "host", "--job", job(),
                                                          "--name", HostName(machine)},
                                            .output = scratch() / HostName(machine)}));
  }

  // Its nodes end with it.
  void SwitchOff(size_t machine) { hosts_.extract(machine).mapped().Kill(); }

  void AwaitStatus(std::string_view what, const auto& holds) const {
    nlohmann::json status;
    ASSERT_TRUE(Eventually([&] { return holds(status = Json({"status"})); }, 120s))
        << "waited for " << what << ": " << status.dump();
  }

  // What the active coordinator answers at /health.
  std::string HealthOfLeader() const {
    const nlohmann::json status = Json({"status"});
    for (const nlohmann::json& node : status["nodes"]) {
      if (node["role"] != "coordinator" || node["leader"] == false) continue;
      const Address http = ParseAddress(node["http"].get<std::string>());
      if (const auto answer = httplib::Client(http.host, http.port).Get("/health"))
        return fmt::format("{} {}", answer->status, answer->body);
    }
    return "";
  }

  std::string List(const char* name, size_t first, size_t end) const {
    std::string lines;
    for (size_t machine = first; machine < end; ++machine) lines += HostName(machine) + "\n";
    WritePrivateFile(scratch() / name, lines);
    return scratch() / name;
  }

 private:
  const std::string subnet_ = fmt::format("127.{}.{}", 1 + RandomId() % 250, RandomId() % 250);
  size_t machines_ = 0;
  std::map<size_t, Process> hosts_;
};

}  // namespace paceline
