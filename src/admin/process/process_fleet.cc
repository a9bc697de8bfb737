#include "admin/process/process_fleet.h"

#include <algorithm>
#include <csignal>

#include "runtime/net/process.h"

namespace paceline {
namespace {

// Besides one for each process.
constexpr size_t kSpareFiles = 64;

}  // namespace

// It delegates, so that the destructor runs if a later start throws.
ProcessFleet::ProcessFleet(size_t count, Start start) : ProcessFleet(std::move(start)) {
  RequireOpenFiles(count + kSpareFiles);
  ended_.resize(count);
  for (size_t index = 0; index < count; ++index) processes_.push_back(start_(index));
}

ProcessFleet::~ProcessFleet() { StopProcesses(processes_, SIGKILL); }

void ProcessFleet::Restart(size_t index) {
  if (at(index).Running()) return;
  at(index) = start_(index);
  ended_[index] = false;
}

std::vector<ProcessFleet::Exit> ProcessFleet::TakeExits() {
  std::vector<Exit> exits;
  for (size_t index = 0; index < size(); ++index) {
    if (ended_[index] || at(index).Running()) continue;
    ended_[index] = true;
    exits.push_back({index, at(index).Wait()});
  }
  return exits;
}

size_t ProcessFleet::running() const { return std::count(ended_.begin(), ended_.end(), false); }

}  // namespace paceline
