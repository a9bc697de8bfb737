// A run's speed, worked out from its history. Times are on this machine's steady clock.
#pragma once

#include <vector>

#include "testing/bench/plan.h"

namespace paceline::bench {

struct Span {
  double begin = 0;
  double end = 0;

  double seconds() const { return end - begin; }
};

// All zero if there were no samples.
struct Distribution {
  double mean = 0;
  double p50 = 0;
  double p99 = 0;
  double max = 0;
};

Distribution Summarize(std::vector<double> samples);

// Saved work. A step that straddles an edge counts for the share of its compute that is inside.
struct Work {
  double steps = 0;
  double examples = 0;
};

class Figures {
 public:
  Figures(const Plan& plan, const history::History& history, double epoch);

  Work WorkIn(Span span) const;
  // Saved examples over what the slow spells allow if nobody waits, and reads and pushes are free.
  // Flat out nothing limits that, so it is the share of pushed examples that were saved.
  double Goodput(Span span) const;
  Distribution ReadSeconds(Span span) const;
  // Clocks between a read's own clock and the minimum that it was served at.
  Distribution ReadAge(Span span) const;
  Distribution AcknowledgementSeconds(Span span) const;
  // The longest wait from one acknowledgement to the next, among those that overlap the span.
  double LongestGap(Span span) const;
  // Every such time that overlaps the span.
  std::vector<Span> Gaps(Span span) const;

 private:
  const Plan& plan_;
  const history::History& history_;
  double epoch_;
  std::vector<const history::StepEntry*> timed_steps_;  // In order of acknowledgement.
};

}  // namespace paceline::bench
