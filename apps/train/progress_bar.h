#pragma once

#include <string_view>

#include "core/base/time.h"

namespace paceline {

// Shows progress on standard error: one line redrawn on a terminal, a line now and then elsewhere.
class ProgressBar {
 public:
  ProgressBar();
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { Erase(); }

  // Call as often as is handy. `done` runs from 0 to 1.
  void Show(std::string_view task, double done, std::string_view detail);
  // Makes room for other output.
  void Erase() const;

 private:
  bool terminal_;
  Time next_draw_;
};

}  // namespace paceline
