#pragma once

#include <future>
#include <string>
#include <thread>

#include "core/base/interrupt.h"
#include "core/base/start_thread.h"

namespace paceline {

// Work in a thread of its own, which is interrupted once nobody wants its result.
template <typename Result>
class Errand {
 public:
  template <typename Work>
  explicit Errand(Work work) {
    std::packaged_task<Result()> task(std::move(work));
    result_ = task.get_future();
    thread_ = StartThread([task = std::move(task)](const std::stop_token& stop) mutable {
      SetInterruptCheck([stop] { return stop.stop_requested(); });
      task();
    });
  }

  bool HasEnded(Duration patience = {}) const {
    return result_.wait_for(patience) == std::future_status::ready;
  }
  // Throws what the work has thrown, or Interrupted.
  const Result& Await(const std::string& what) const {
    while (!HasEnded(kInterruptPeriod)) {
      if (IsInterrupted()) throw Interrupted("interrupted while waiting for " + what);
    }
    return result_.get();
  }
  // It does not wait, as the destructor does.
  void Interrupt() { thread_.request_stop(); }

 private:
  std::shared_future<Result> result_;
  std::jthread thread_;
};

}  // namespace paceline
