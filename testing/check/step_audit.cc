#include "testing/check/step_audit.h"

#include <functional>
#include <numeric>
#include <utility>

#include "testing/check/every_row.h"

namespace paceline {
namespace {

constexpr uint64_t kFirstStepKey = uint64_t{1} << 63;

uint64_t CountMismatches(const std::string& job, const std::string& table, Range rows,
                         Timeout timeout, const std::function<float(uint64_t key)>& expected) {
  Observer observer = observe(job);
  std::vector<uint64_t> keys(rows.end - rows.begin);
  std::iota(keys.begin(), keys.end(), rows.begin);
  uint64_t mismatches = 0;
  VisitRows(observer, observer.table(table, timeout), keys, timeout,
            [&](uint64_t key, std::span<const float> row) {
              mismatches += row[0] != expected(key) ? 1 : 0;
            });
  return mismatches;
}

}  // namespace

StepAudit::StepAudit(uint32_t worker, Table table) : worker_(worker), table_(std::move(table)) {}

uint64_t StepAudit::KeyOfStep(uint64_t step) const {
  return kFirstStepKey + (uint64_t{worker_} << 40) + step;
}

Update StepAudit::MarkStep(std::span<const Range> examples) {
  keys_.assign(1, KeyOfStep(marked_++));
  for (const Range& range : examples) {
    for (uint64_t example = range.begin; example < range.end; ++example) keys_.push_back(example);
  }
  ones_.assign(keys_.size(), 1);
  return {table_, keys_, ones_};
}

uint64_t StepAudit::MiscountedSteps(const std::string& job, Timeout timeout) const {
  return CountMismatches(job, table_.name, {KeyOfStep(0), KeyOfStep(expected_.size())}, timeout,
                         [this](uint64_t key) { return expected_[key - KeyOfStep(0)]; });
}

uint64_t MiscountedExamples(const std::string& job, const std::string& table, uint64_t examples,
                            uint32_t epochs, Timeout timeout) {
  return CountMismatches(job, table, {0, examples}, timeout,
                         [&](uint64_t) { return static_cast<float>(epochs); });
}

}  // namespace paceline
