#pragma once

namespace paceline {

[[noreturn]] void FailCheck(const char* condition, const char* file, int line);

}  // namespace paceline

// A broken invariant stops the process, in release builds too. Bad input throws instead.
#define PACELINE_CHECK(condition) \
  ((condition) ? void() : ::paceline::FailCheck(#condition, __FILE__, __LINE__))
