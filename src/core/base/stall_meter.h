#pragma once

#include <atomic>
#include <thread>

#include "core/base/start_thread.h"
#include "core/base/time.h"

namespace paceline {

// Adds up how late a sleeping thread is woken. It takes no lock, so the process's own work does not
// show in it, and a machine that swaps, or is throttled or paused, does.
class StallMeter {
 public:
  Duration total() const { return total_; }

 private:
  void Run(const std::stop_token& stop) {
    constexpr Duration kSleep = 25ms;
    while (!stop.stop_requested()) {
      const Time due = Time::clock::now() + kSleep;
      std::this_thread::sleep_until(due);
      total_ = total() + (Time::clock::now() - due);
    }
  }

  std::atomic<Duration> total_{0s};
  std::jthread thread_ = StartThread([this](const std::stop_token& stop) { Run(stop); });
};

}  // namespace paceline
