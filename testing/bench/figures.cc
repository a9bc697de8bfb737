#include "testing/bench/figures.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "testing/bench/workload.h"

namespace paceline::bench {
namespace {

using history::Log;
using history::Outcome;
using history::ReadEntry;
using history::StepEntry;

bool Within(Span span, double time) { return time >= span.begin && time < span.end; }

double ShareWithin(Span span, const StepEntry& step) {
  if (step.pushed_at <= step.read_at) return Within(span, step.pushed_at) ? 1 : 0;
  const double inside = std::min(span.end, step.pushed_at) - std::max(span.begin, step.read_at);
  return std::max(inside, 0.0) / (step.pushed_at - step.read_at);
}

template <typename Counts>
Work SumSteps(const history::History& history, Span span, Counts counts) {
  Work work;
  for (const Log& log : history) {
    for (const StepEntry& step : log.steps) {
      const double share = counts(step) ? ShareWithin(span, step) : 0;
      work.steps += share;
      work.examples += share * static_cast<double>(step.examples);
    }
  }
  return work;
}

template <typename Measure>
Distribution MeasureReads(const history::History& history, Span span, Measure measure) {
  std::vector<double> samples;
  for (const Log& log : history) {
    for (const ReadEntry& entry : log.reads) {
      if (Within(span, entry.read.asked_at())) samples.push_back(measure(entry.read));
    }
  }
  return Summarize(std::move(samples));
}

}  // namespace

Distribution Summarize(std::vector<double> samples) {
  if (samples.empty()) return {};
  std::ranges::sort(samples);
  return {std::reduce(samples.begin(), samples.end()) / static_cast<double>(samples.size()),
          samples[samples.size() / 2], samples[samples.size() * 99 / 100], samples.back()};
}

Figures::Figures(const Plan& plan, const history::History& history, double epoch)
    : plan_(plan), history_(history), epoch_(epoch) {
  std::set<std::string> timers;
  for (uint32_t i = 0; i < plan.workers(); ++i) {
    if (plan.TimesAcknowledgements(i)) timers.insert(NameOfWorker(plan.first_worker() + i));
  }
  for (const Log& log : history) {
    if (!timers.contains(log.header.name())) continue;
    for (const StepEntry& step : log.steps) {
      if (step.outcome == Outcome::kSaved) timed_steps_.push_back(&step);
    }
  }
  std::ranges::sort(timed_steps_, {}, &StepEntry::settled_at);
}

Work Figures::WorkIn(Span span) const {
  return SumSteps(history_, span, [](const StepEntry& step) { return step.saved(); });
}

double Figures::Goodput(Span span) const {
  const Scenario& scenario = plan_.scenario;
  double possible = 0;
  if (scenario.step_seconds == 0) {
    const auto pushed = [](const StepEntry& step) { return step.outcome != Outcome::kNotPushed; };
    possible = SumSteps(history_, span, pushed).examples;
  } else {
    const double seconds = SlowSpells(scenario.slow, scenario.workers)
                               .IdealWork(span.begin - epoch_, span.end - epoch_,
                                          plan_.first_worker(), plan_.workers());
    possible = seconds / scenario.step_seconds * static_cast<double>(scenario.examples);
  }
  return possible > 0 ? WorkIn(span).examples / possible : 0;
}

Distribution Figures::ReadSeconds(Span span) const {
  return MeasureReads(history_, span, [](const history::Read& read) {
    return read.answered_at() - read.asked_at();
  });
}

Distribution Figures::ReadAge(Span span) const {
  return MeasureReads(history_, span, [](const history::Read& read) {
    return static_cast<double>(std::max<int64_t>(read.clock() - read.min_clock(), 0));
  });
}

Distribution Figures::AcknowledgementSeconds(Span span) const {
  std::vector<double> samples;
  for (const StepEntry* step : timed_steps_) {
    if (Within(span, step->pushed_at)) samples.push_back(step->settled_at - step->pushed_at);
  }
  return Summarize(std::move(samples));
}

std::vector<Span> Figures::Gaps(Span span) const {
  auto next = std::ranges::lower_bound(timed_steps_, span.begin, {}, &StepEntry::settled_at);
  double last = next == timed_steps_.begin() ? span.begin : (*std::prev(next))->settled_at;
  std::vector<Span> gaps;
  while (last < span.end) {
    const double acknowledged = next == timed_steps_.end() ? span.end : (*next++)->settled_at;
    gaps.push_back({std::exchange(last, acknowledged), acknowledged});
  }
  return gaps;
}

double Figures::LongestGap(Span span) const {
  double longest = 0;
  for (const Span gap : Gaps(span)) longest = std::max(longest, gap.seconds());
  return longest;
}

}  // namespace paceline::bench
