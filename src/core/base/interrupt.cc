#include "core/base/interrupt.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "core/base/per_thread.h"

namespace paceline {
namespace {

std::function<bool()>& InterruptCheck() {
  return PerThread<std::function<bool()>, struct InterruptTag>();
}

}  // namespace

void SetInterruptCheck(std::function<bool()> check) { InterruptCheck() = std::move(check); }

bool HasInterruptCheck() { return static_cast<bool>(InterruptCheck()); }

// The check may run a signal handler that itself waits, so it is off while it runs.
bool IsInterrupted() {
  std::function<bool()> check = std::exchange(InterruptCheck(), {});
  const absl::Cleanup restore = [&] { InterruptCheck() = std::move(check); };
  return check && check();
}

}  // namespace paceline
