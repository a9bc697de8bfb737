#pragma once

#include <map>
#include <string>
#include <vector>

#include "testing/check/checker.h"

namespace paceline::history {

// A time, and which clock it was read from.
struct Moment {
  size_t clock = 0;
  double seconds = 0;
};

// What the checker's rules share: the history, the order of its events, and the verdict so far.
class Inquiry {
 public:
  struct TimedFault {
    const Fault* fault;
    Moment begin;
    Moment end;
  };

  Inquiry(History& history, const CheckOptions& options);

  History& history() const { return history_; }
  const std::vector<TimedFault>& faults() const { return faults_; }
  Verdict& verdict() { return verdict_; }

  Moment At(const Log& log, double seconds) const;
  // False if the order is in doubt.
  bool SurelyBefore(Moment a, Moment b) const;

  void Report(int promise, const Log& log, double seconds, std::string operation,
              std::string problem);

 private:
  History& history_;
  CheckOptions options_;
  std::map<std::string, size_t> machines_;
  std::vector<TimedFault> faults_;
  Verdict verdict_;
};

std::string NameOfStep(const Log& log, const StepEntry& step);
std::string NameOfRead(const Log& log, const ReadEntry& entry);

// The rules. The first settles unknown outcomes, which the others use.
void CheckMarks(Inquiry& inquiry);       // P1, P2, P3's whole steps, P6 and P7.
void CheckGate(Inquiry& inquiry);        // P3's bound.
void CheckModes(Inquiry& inquiry);       // P4.
void CheckMajorities(Inquiry& inquiry);  // P5.

}  // namespace paceline::history
