// A row of marks counts steps and adds up their tokens, so it tells which steps a shard applied.
// A session's row must hold its first so many saved steps. A clock's row must hold every step that
// was ever saved at that clock, once the reader is owed that clock: no step can be saved at a clock
// below the minimum. Each shard is judged alone, since shards may answer at different versions.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "testing/check/inquiry.h"

namespace paceline::history {
namespace {

struct Total {
  double steps = 0;
  double tokens = 0;

  Total operator+(const StepEntry& step) const { return {steps + 1, tokens + step.token}; }
  bool operator==(const Total&) const = default;
};

Total TotalOf(const Mark& mark) { return {mark.steps(), mark.tokens()}; }

std::string NameOfShards(const Mark& mark) {
  if (mark.first_shard() == mark.last_shard()) return fmt::format("shard {}", mark.first_shard());
  return fmt::format("shards {} to {}", mark.first_shard(), mark.last_shard());
}

// The steps of a session that may have been applied, in order: the acknowledged, then the unknown.
class Chain {
 public:
  explicit Chain(Log& log) : log_(&log) {
    for (StepEntry& step : log.steps) {
      if (!step.saved() && step.outcome != Outcome::kUnknown) continue;
      if (step.outcome == Outcome::kSaved) ++acknowledged_;
      steps_.push_back(&step);
      totals_.push_back(totals_.back() + step);
    }
  }

  const Log& log() const { return *log_; }
  size_t acknowledged() const { return acknowledged_; }
  const StepEntry& step(size_t index) const { return *steps_[index]; }
  Total total(size_t length) const { return totals_[length]; }

  // How many steps from the front add up to this, if any do.
  std::optional<size_t> LengthOf(Total total) const {
    if (!(total.steps >= 0 && total.steps <= static_cast<double>(steps_.size()))) return {};
    const auto length = static_cast<size_t>(total.steps);
    return totals_[length] == total ? std::optional(length) : std::nullopt;
  }

  void SettleAt(size_t length) {
    for (size_t i = acknowledged_; i < steps_.size(); ++i) {
      steps_[i]->outcome = i < length ? Outcome::kFoundSaved : Outcome::kFoundDropped;
    }
    steps_.resize(length);
    totals_.resize(length + 1);
  }

 private:
  Log* log_;
  std::vector<StepEntry*> steps_;
  std::vector<Total> totals_ = {{}};
  size_t acknowledged_ = 0;
};

struct StepRef {
  const Log* log;
  const StepEntry* step;
};

// All the steps that one part pushed at one clock.
struct Tally {
  Total saved;
  double unknown = 0;
  std::vector<StepRef> steps;
};

// The operation that returned a mark.
struct Sighting {
  const Log& log;
  double at;
  const ReadEntry* read = nullptr;  // Null for the audit.
};

class MarkRules {
 public:
  explicit MarkRules(Inquiry& inquiry) : inquiry_(inquiry) {
    for (Log& log : inquiry.history()) {
      if (log.steps.empty()) continue;
      chains_.emplace(log.header.session(), log);
      parts_.insert(log.header.part());
    }
  }

  void Check() {
    inquiry_.verdict().unaudited = chains_.size();
    for (const Log& log : inquiry_.history()) {
      for (const Audit& audit : log.audits) AuditSessions({log, audit.at()}, audit);
    }
    TallyClocks();
    for (const Log& log : inquiry_.history()) {
      for (const ReadEntry& read : log.reads) CheckRead({log, read.read.answered_at(), &read});
      for (const Audit& audit : log.audits) {
        for (const Mark& mark : audit.marks()) {
          if (mark.session() == 0) CheckClockRow({log, audit.at()}, mark, /*owed=*/true);
        }
      }
    }
  }

 private:
  void Report(int promise, const Sighting& seen, const Mark& mark, std::string_view problem) {
    inquiry_.Report(promise, seen.log, seen.at,
                    seen.read != nullptr ? NameOfRead(seen.log, *seen.read) : "the final audit",
                    fmt::format("on {}, {}", NameOfShards(mark), problem));
  }

  // A missing step breaks P6 or P7 if the latest fault that could explain it is of their kind.
  int PromiseOfLoss(const Sighting& seen, const Mark& mark) const {
    const Inquiry::TimedFault* latest = nullptr;
    for (const Inquiry::TimedFault& timed : inquiry_.faults()) {
      const Fault& fault = *timed.fault;
      const bool lost_disk = fault.kind() == Fault::LOST_DISK && fault.has_shard() &&
                             fault.shard() >= mark.first_shard() &&
                             fault.shard() <= mark.last_shard();
      if (!lost_disk && fault.kind() != Fault::POWER_CUT) continue;
      if (inquiry_.SurelyBefore(inquiry_.At(seen.log, seen.at), timed.begin)) continue;
      if (latest == nullptr || inquiry_.SurelyBefore(latest->begin, timed.begin)) latest = &timed;
    }
    if (latest != nullptr) return latest->fault->kind() == Fault::POWER_CUT ? 6 : 7;
    return seen.read != nullptr ? 2 : 1;
  }

  // Reports a row that differs from `expected`, naming the step if one alone explains it.
  void ReportMismatch(const Sighting& seen, const Mark& mark, Total expected,
                      const std::vector<StepRef>& candidates, std::string_view row) {
    const Total found = TotalOf(mark);
    for (const auto& [log, step] : candidates) {
      const std::string name = NameOfStep(*log, *step);
      if (step->saved() && found + *step == expected) {
        return Report(PromiseOfLoss(seen, mark), seen, mark, name + " is missing");
      }
      if (found != expected + *step) continue;
      if (step->saved()) return Report(1, seen, mark, name + " was applied twice");
      return Report(3, seen, mark, name + " was applied, though it was dropped");
    }
    Report(found.steps < expected.steps ? PromiseOfLoss(seen, mark) : 1, seen, mark,
           fmt::format("{} holds {} steps with checksum {}, not {} with checksum {}", row,
                       found.steps, found.tokens, expected.steps, expected.tokens));
  }

  // Returns how many steps the row holds, if they are the first `at_least` or more.
  std::optional<size_t> CheckSessionRow(const Sighting& seen, const Mark& mark, const Chain& chain,
                                        size_t at_least) {
    const Log& log = chain.log();
    const std::optional<size_t> length = chain.LengthOf(TotalOf(mark));
    if (length >= at_least) return length;
    if (length) {
      Report(PromiseOfLoss(seen, mark), seen, mark,
             NameOfStep(log, chain.step(*length)) + " is missing, though it was acknowledged");
      return {};
    }
    // Newest first, since tokens repeat and a fault is usually seen soon.
    std::vector<StepRef> candidates;
    size_t index = seen.read != nullptr ? seen.read->step : log.steps.size();
    while (index > 0 && candidates.size() < kStepsToSearch) {
      const StepEntry& step = log.steps[--index];
      if (step.outcome != Outcome::kNotPushed) candidates.push_back({&log, &step});
    }
    ReportMismatch(seen, mark, chain.total(at_least), candidates, log.header.name() + "'s row");
    return {};
  }

  void AuditSessions(const Sighting& seen, const Audit& audit) {
    std::map<uint64_t, std::map<size_t, const Mark*>> lengths;
    for (const Mark& mark : audit.marks()) {
      const auto chain = chains_.find(mark.session());
      if (chain == chains_.end()) continue;
      auto& session_lengths = lengths[mark.session()];
      const auto length = CheckSessionRow(seen, mark, chain->second, chain->second.acknowledged());
      if (length) session_lengths.emplace(*length, &mark);
    }
    for (const auto& [session, found] : lengths) {
      audited_.insert(session);
      if (found.empty()) continue;
      Chain& chain = chains_.at(session);
      const auto [shortest, mark] = *found.begin();
      if (found.size() > 1) {
        Report(3, seen, *mark,
               NameOfStep(chain.log(), chain.step(shortest)) +
                   " is missing, though other shards applied it");
      }
      chain.SettleAt(shortest);
    }
    inquiry_.verdict().unaudited = chains_.size() - audited_.size();
  }

  void TallyClocks() {
    for (const Log& log : inquiry_.history()) {
      for (const StepEntry& step : log.steps) {
        if (step.outcome == Outcome::kNotPushed) continue;
        Tally& tally = tallies_[{log.header.part(), step.clock}];
        tally.steps.push_back({&log, &step});
        if (step.saved()) tally.saved = tally.saved + step;
        if (step.outcome == Outcome::kUnknown) ++tally.unknown;
      }
    }
  }

  void CheckClockRow(const Sighting& seen, const Mark& mark, bool owed) {
    if (!parts_.contains(mark.part())) return;  // That machine's files are not here.
    const Tally& tally = tallies_[{mark.part(), mark.clock()}];
    const Total found = TotalOf(mark);
    const bool in_range = found.steps >= (owed ? tally.saved.steps : 0) &&
                          found.steps <= tally.saved.steps + tally.unknown;
    const bool exact = tally.unknown == 0 && found.steps == tally.saved.steps;
    if (in_range && (!exact || found == tally.saved)) return;
    ReportMismatch(seen, mark, tally.saved, tally.steps,
                   fmt::format("the row of clock {}", mark.clock()));
  }

  void CheckRead(const Sighting& seen) {
    const Read& read = seen.read->read;
    const StepEntry& step = seen.log.steps[seen.read->step];
    const auto report = [&](int promise, std::string problem) {
      inquiry_.Report(promise, seen.log, seen.at, NameOfRead(seen.log, *seen.read),
                      std::move(problem));
    };
    if (!read.wrong_value().empty()) report(1, read.wrong_value());
    const int64_t bound_owes_below = step.bound >= 0 ? step.clock - step.bound : 0;
    if (read.min_clock() < bound_owes_below) {
      report(2, fmt::format("under bound {} it was served at minimum clock {}", step.bound,
                            read.min_clock()));
    }
    const Chain& chain = chains_.at(seen.log.header.session());
    for (const Mark& mark : read.marks()) {
      if (mark.session() != 0) {
        CheckSessionRow(seen, mark, chain, seen.read->acknowledged);
      } else {
        CheckClockRow(seen, mark, mark.clock() < std::max(bound_owes_below, read.min_clock()));
      }
    }
  }

  static constexpr size_t kStepsToSearch = 256;

  Inquiry& inquiry_;
  std::map<uint64_t, Chain> chains_;
  std::set<uint64_t> audited_;
  std::set<uint32_t> parts_;
  std::map<std::pair<uint32_t, int64_t>, Tally> tallies_;
};

}  // namespace

void CheckMarks(Inquiry& inquiry) { MarkRules(inquiry).Check(); }

}  // namespace paceline::history
