#pragma once

#include <optional>
#include <vector>

#include "admin/process/process_fleet.h"
#include "testing/bench/plan.h"
#include "testing/bench/switchboard.h"
#include "testing/faults/injector.h"

namespace paceline::bench {

// The worker processes on this machine. They die with this object.
class Fleet final : public WorkerProcesses {
 public:
  // Starts the processes. Their workers join, and then wait for Go.
  Fleet(const Plan& plan, const ShimFolder* shim, const Hosts* hosts);

  void WaitUntilJoined(Duration timeout);
  void Go(double start_at);
  // Waits until every worker but `excused` has had so many more steps acknowledged.
  void AwaitSteps(uint64_t steps, Duration timeout, std::optional<uint32_t> excused = {});
  // Lets every worker finish its step and leave. Returns what went wrong, for each process.
  std::vector<std::string> Stop(Duration timeout);

  std::span<const Switchboard::Line> lines() const { return switchboard_.lines(); }
  uint64_t Total(std::atomic<uint64_t> Switchboard::Line::*counter) const;

  std::vector<uint32_t> FirstWorkers() const override;
  Process& ProcessOf(uint32_t worker) override;
  void Restart(uint32_t worker) override;
  void SetHung(uint32_t worker, bool hung) override;

 private:
  Process Spawn(uint32_t first) const;
  void Await(uint32_t worker, const std::function<bool()>& done, Time deadline,
             const char* failure);
  size_t IndexOfProcess(uint32_t worker) const;
  uint32_t FirstInProcess(uint32_t worker) const;
  std::filesystem::path LogOf(uint32_t first) const;
  std::string DescribeExit(uint32_t first);

  const Plan& plan_;
  const ShimFolder* shim_;
  const Hosts* hosts_;
  Switchboard switchboard_;
  ProcessFleet processes_;
};

}  // namespace paceline::bench
