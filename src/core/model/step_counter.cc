#include "core/model/step_counter.h"

#include <algorithm>
#include <utility>

#include "core/model/size_limits.h"

namespace paceline {

void StepCounter::Add(const Section& section, uint64_t slice) {
  if (!numbering_) numbering_.emplace(section.rows);
  header_ = {
      .table = section.table, .kind = SectionKind::kRepeats, .shape = section.shape, .width = 1};
  std::vector<uint32_t> numbers(section.rows);
  numbering_->Number(section.keys, numbers.data());
  tallies_.resize(numbering_->keys().size());
  for (size_t i = 0; i < numbers.size(); ++i) {
    Tally& tally = tallies_[numbers[i] & ~kFresh];
    if (std::exchange(tally.last_slice, slice) != slice) ++tally.steps;
    if (section.kind == SectionKind::kRepeats) tally.steps += CountIn(section.values[i]);
  }
}

void StepCounter::Finish(Drafts& drafts) {
  if (!numbering_) return;
  std::vector<uint64_t> keys;
  const Buffer repeats(tallies_.size() * sizeof(float));
  for (size_t number = 0; number < tallies_.size(); ++number) {
    if (tallies_[number].steps < 2) continue;
    repeats.As<float>()[keys.size()] = CountIn(tallies_[number].steps - 1);
    keys.push_back(numbering_->keys()[number]);
  }
  AppendRows(header_, keys, repeats.Share(), drafts);
  numbering_.reset();
  tallies_.clear();
}

Repeats::Repeats(std::span<const Section> sum) {
  for (const Section& section : sum) {
    if (section.kind != SectionKind::kRepeats) continue;
    beyond_first_.reserve(beyond_first_.size() + section.rows);
    for (size_t i = 0; i < section.rows; ++i)
      beyond_first_[section.keys[i]] = CountIn(section.values[i]);
  }
}

}  // namespace paceline
