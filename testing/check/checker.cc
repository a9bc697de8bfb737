#include "testing/check/checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "testing/check/inquiry.h"

namespace paceline::history {

Verdict Check(History& history, const CheckOptions& options) {
  Inquiry inquiry(history, options);
  Verdict& verdict = inquiry.verdict();
  for (const Log& log : history) {
    verdict.workers += log.steps.empty() ? 0 : 1;
    verdict.reads += log.reads.size();
    verdict.acknowledged += std::ranges::count(log.steps, Outcome::kSaved, &StepEntry::outcome);
    verdict.dropped += std::ranges::count(log.steps, Outcome::kDropped, &StepEntry::outcome);
    verdict.switches += log.switches.size();
    verdict.faults += log.faults.size();
  }
  CheckMarks(inquiry);
  CheckGate(inquiry);
  CheckModes(inquiry);
  CheckMajorities(inquiry);
  return std::move(verdict);
}

std::string Describe(const Violation& violation) {
  return fmt::format("P{} broken by {}: {}", violation.promise, violation.operation,
                     violation.problem);
}

}  // namespace paceline::history
