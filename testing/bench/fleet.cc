#include "testing/bench/fleet.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "core/base/program_names.h"
#include "paceline/errors.h"
#include "runtime/config/files.h"
#include "testing/bench/workload.h"

namespace paceline::bench {

Fleet::Fleet(const Plan& plan, const ShimFolder* shim, const Hosts* hosts)
    : plan_(plan),
      shim_(shim),
      hosts_(hosts),
      switchboard_(plan.switchboard(), plan.workers()),
      processes_(FirstWorkers().size(), [this](size_t index) {
        return Spawn(index * plan_.scenario.workers_per_process);
      }) {}

uint32_t Fleet::FirstInProcess(uint32_t worker) const {
  return worker - worker % plan_.scenario.workers_per_process;
}

std::filesystem::path Fleet::LogOf(uint32_t first) const {
  return plan_.folder / (NameOfWorker(plan_.first_worker() + first) + ".log");
}

Process Fleet::Spawn(uint32_t first) const {
  Launch launch = {.arguments = {PacelineProgram(kLabProgram), "bench-workers", plan_.folder,
                                 std::to_string(first)},
                   .output = LogOf(first)};
  if (shim_ != nullptr) shim_->Preload(launch);
  if (hosts_ != nullptr) hosts_->LaunchWorker(first, plan_.workers(), launch);
  return Process::Spawn(launch);
}

std::string Fleet::DescribeExit(uint32_t first) {
  constexpr size_t kTailBytes = 2000;
  const std::string log = ReadFile(LogOf(first));
  return fmt::format("the process of {} ended with code {}: {}",
                     NameOfWorker(plan_.first_worker() + first), ProcessOf(first).Wait(),
                     log.substr(log.size() - std::min(log.size(), kTailBytes)));
}

void Fleet::Await(uint32_t worker, const std::function<bool()>& done, Time deadline,
                  const char* failure) {
  for (; !done(); std::this_thread::sleep_for(10ms)) {
    if (!ProcessOf(worker).Running()) throw Error(DescribeExit(FirstInProcess(worker)));
    if (std::chrono::steady_clock::now() > deadline) {
      throw Unavailable(fmt::format("{} {}", NameOfWorker(plan_.first_worker() + worker), failure));
    }
  }
}

void Fleet::WaitUntilJoined(Duration timeout) {
  const Time deadline = std::chrono::steady_clock::now() + timeout;
  for (uint32_t worker = 0; worker < plan_.workers(); ++worker) {
    Await(
        worker, [&] { return lines()[worker].joined.load(); }, deadline, "has not joined");
  }
}

void Fleet::AwaitSteps(uint64_t steps, Duration timeout, std::optional<uint32_t> excused) {
  const Time deadline = std::chrono::steady_clock::now() + timeout;
  std::vector<uint64_t> goals;
  for (const Switchboard::Line& line : lines()) goals.push_back(line.acknowledged + steps);
  for (uint32_t worker = 0; worker < plan_.workers(); ++worker) {
    if (worker == excused) continue;
    Await(
        worker, [&] { return lines()[worker].acknowledged >= goals[worker]; }, deadline,
        "gets no steps saved");
  }
}

void Fleet::Go(double start_at) {
  for (Switchboard::Line& line : switchboard_.lines()) line.start_at = start_at;
}

std::vector<std::string> Fleet::Stop(Duration timeout) {
  const Time deadline = std::chrono::steady_clock::now() + timeout;
  for (Switchboard::Line& line : switchboard_.lines()) line.stop = true;
  std::vector<std::string> problems;
  for (const uint32_t first : FirstWorkers()) {
    Process& process = ProcessOf(first);
    if (!process.WaitFor(std::max<Duration>(deadline - std::chrono::steady_clock::now(), 0s))) {
      process.Kill();
      problems.push_back(fmt::format("the process of {} did not finish within {} s",
                                     NameOfWorker(plan_.first_worker() + first),
                                     ToSeconds(timeout)));
    } else if (process.Wait() != 0) {
      problems.push_back(DescribeExit(first));
    }
  }
  return problems;
}

uint64_t Fleet::Total(std::atomic<uint64_t> Switchboard::Line::*counter) const {
  uint64_t total = 0;
  for (const Switchboard::Line& line : lines()) total += line.*counter;
  return total;
}

std::vector<uint32_t> Fleet::FirstWorkers() const {
  std::vector<uint32_t> workers;
  for (uint32_t i = 0; i < plan_.workers(); i += plan_.scenario.workers_per_process) {
    workers.push_back(i);
  }
  return workers;
}

size_t Fleet::IndexOfProcess(uint32_t worker) const {
  if (worker >= plan_.workers()) {
    throw InvalidArgument(fmt::format("this machine runs only {} workers", plan_.workers()));
  }
  return worker / plan_.scenario.workers_per_process;
}

Process& Fleet::ProcessOf(uint32_t worker) { return processes_.at(IndexOfProcess(worker)); }

void Fleet::Restart(uint32_t worker) { processes_.Restart(IndexOfProcess(worker)); }

void Fleet::SetHung(uint32_t worker, bool hung) { switchboard_.lines()[worker].hung = hung; }

}  // namespace paceline::bench
