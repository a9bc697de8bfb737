#include "testing/check/inquiry.h"

#include <fmt/format.h>

#include <algorithm>

namespace paceline::history {

Inquiry::Inquiry(History& history, const CheckOptions& options)
    : history_(history), options_(options) {
  for (const Log& log : history) {
    machines_.emplace(log.header.machine(), machines_.size());
    for (const Fault& fault : log.faults) {
      faults_.push_back({&fault, At(log, fault.begin()), At(log, fault.end())});
    }
  }
}

Moment Inquiry::At(const Log& log, double seconds) const {
  if (options_.max_skew) return {0, seconds + log.header.unix_offset()};
  return {machines_.at(log.header.machine()), seconds};
}

bool Inquiry::SurelyBefore(Moment a, Moment b) const {
  return a.clock == b.clock && a.seconds + options_.max_skew.value_or(0) < b.seconds;
}

void Inquiry::Report(int promise, const Log& log, double seconds, std::string operation,
                     std::string problem) {
  ++verdict_.violations;
  const double unix_time = seconds + log.header.unix_offset();
  std::vector<Violation>& first = verdict_.first;
  first.insert(std::ranges::upper_bound(first, unix_time, {}, &Violation::unix_time),
               {promise, unix_time, std::move(operation), std::move(problem)});
  if (first.size() > Verdict::kListed) first.pop_back();
}

std::string NameOfStep(const Log& log, const StepEntry& step) {
  return fmt::format("{}'s step at clock {}", log.header.name(), step.clock);
}

std::string NameOfRead(const Log& log, const ReadEntry& entry) {
  return fmt::format("{}'s read at clock {}", log.header.name(), log.steps[entry.step].clock);
}

}  // namespace paceline::history
