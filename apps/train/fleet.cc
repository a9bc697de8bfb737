#include "apps/train/fleet.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <thread>

#include "admin/process/shared_memory.h"
#include "apps/train/trainer.h"

namespace paceline {
namespace {

constexpr Duration kPollInterval = 10ms;

Time Now() { return std::chrono::steady_clock::now(); }

}  // namespace

struct Fleet::Shared {
  TrainCounters counters;
  std::atomic<size_t> joined = 0;
  std::atomic<Time> start;  // Each time is zero until it is known.
  std::atomic<Time> end;
  std::atomic_flag error_claimed;
  std::atomic<bool> error_written = false;
  bool is_refusal = false;
  std::array<char, 2048> error{};
};

double MeanReadAge(const FleetTotals& from, const FleetTotals& to) {
  return static_cast<double>(to.read_age - from.read_age) /
         static_cast<double>(std::max<uint64_t>(to.reads - from.reads, 1));
}

double Goodput(const TrainOptions& options, const FleetTotals& from, const FleetTotals& to) {
  const double batches =
      static_cast<double>(to.examples - from.examples) / static_cast<double>(options.batch);
  return batches * options.step_seconds /
         SlowSpells(options.spells, options.workers).IdealWork(from.seconds, to.seconds);
}

Fleet::Fleet(const ClickLog& log, const TrainOptions& options)
    : shared_(std::static_pointer_cast<Shared>(MapShared(sizeof(Shared)))),
      processes_(options.workers, [&](size_t index) {
        return Process::Fork([&] { return RunWorker(log, options, index); });
      }) {
  while (Running() && shared_->joined < processes_.running()) {
    std::this_thread::sleep_for(kPollInterval);
  }
  shared_->start = Now();
}

int Fleet::RunWorker(const ClickLog& log, const TrainOptions& options, uint32_t index) {
  try {
    Trainer trainer(log, options, index, shared_->counters);
    ++shared_->joined;
    while (shared_->start.load() == Time()) std::this_thread::sleep_for(kPollInterval);
    trainer.Train(shared_->start);
    Time unknown;
    shared_->end.compare_exchange_strong(unknown, Now());
    trainer.Finish();
  } catch (const std::exception& error) {
    if (!shared_->error_claimed.test_and_set()) {
      fmt::format_to_n(shared_->error.begin(), shared_->error.size() - 1, "{}", error.what());
      shared_->is_refusal = dynamic_cast<const InvalidArgument*>(&error) != nullptr;
      shared_->error_written = true;
    }
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}

bool Fleet::Running() {
  for (const auto& [index, code] : processes_.TakeExits()) {
    const int signal = code - Process::kSignalled;
    if (signal > 0 && signal != SIGINT)
      spdlog::warn("worker process {} ended with signal {}", processes_.at(index).pid(), signal);
  }
  if (shared_->error_written) {
    if (shared_->is_refusal) throw InvalidArgument(shared_->error.data());
    throw Error(shared_->error.data());
  }
  if (processes_.running() == 0 && shared_->end.load() == Time()) {
    throw Error("every worker was killed before the pass ended");
  }
  return processes_.running() > 0;
}

FleetTotals Fleet::totals() const {
  const TrainCounters& counters = shared_->counters;
  const Time end = shared_->end;
  return {.seconds = ToSeconds((end == Time() ? Now() : end) - shared_->start.load()),
          .examples = counters.examples,
          .steps = counters.steps,
          .dropped_steps = counters.dropped_steps,
          .miscounted_steps = counters.miscounted_steps,
          .reads = counters.reads,
          .read_age = counters.read_age,
          .stopped = counters.stopped};
}

}  // namespace paceline
