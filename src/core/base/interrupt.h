// How a thread that waits hears that it is to stop.
#pragma once

#include <functional>

#include "core/base/time.h"

namespace paceline {

// Every wait must run its thread's check this often.
constexpr Duration kInterruptPeriod = 100ms;

void SetInterruptCheck(std::function<bool()> check);
bool HasInterruptCheck();
bool IsInterrupted();

}  // namespace paceline
