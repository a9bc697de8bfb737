#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "admin/process/process.h"

namespace paceline {

// Numbered worker processes, which end with this object.
class ProcessFleet {
 public:
  using Start = std::function<Process(size_t index)>;
  struct Exit {
    size_t index = 0;
    int code = 0;  // As from Process::Wait.
  };

  ProcessFleet(size_t count, Start start);
  ~ProcessFleet();
  ProcessFleet(const ProcessFleet&) = delete;
  ProcessFleet& operator=(const ProcessFleet&) = delete;

  Process& at(size_t index) { return processes_.at(index); }
  size_t size() const { return processes_.size(); }
  // Unless it is running.
  void Restart(size_t index);

  // Those that have ended since the last call, in no order.
  std::vector<Exit> TakeExits();
  // As of the last call to TakeExits.
  size_t running() const;

 private:
  explicit ProcessFleet(Start start) : start_(std::move(start)) {}

  Start start_;
  std::vector<Process> processes_;
  std::vector<bool> ended_;
};

}  // namespace paceline
