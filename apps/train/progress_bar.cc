#include "apps/train/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <string>

namespace paceline {
namespace {

constexpr size_t kWidth = 16;
constexpr std::string_view kEraseLine = "\r\033[K";
// A line that wrapped could not be erased.
constexpr std::string_view kWrapOff = "\033[?7l";
constexpr std::string_view kWrapOn = "\033[?7h";

}  // namespace

ProgressBar::ProgressBar() : terminal_(isatty(STDERR_FILENO) == 1) {}

void ProgressBar::Show(std::string_view task, double done, std::string_view detail) {
  const Time now = std::chrono::steady_clock::now();
  if (now < next_draw_) return;
  next_draw_ = now + (terminal_ ? 100ms : 3000ms);
  done = std::clamp(done, 0.0, 1.0);
  const std::string filled(static_cast<size_t>(done * kWidth), '#');
  const std::string line =
      fmt::format("{} [{:.<{}}] {:3.0f}% {}", task, filled, kWidth, 100 * done, detail);
  if (terminal_) {
    fmt::print(stderr, "{}{}{}{}", kEraseLine, kWrapOff, line, kWrapOn);
  } else {
    fmt::print(stderr, "{}\n", line);
  }
}

void ProgressBar::Erase() const {
  if (terminal_) std::fwrite(kEraseLine.data(), 1, kEraseLine.size(), stderr);
}

}  // namespace paceline
