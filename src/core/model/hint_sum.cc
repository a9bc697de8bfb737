#include "core/model/hint_sum.h"

#include <algorithm>
#include <utility>

namespace paceline {
namespace {

bool IsSameSlice(const Payload& a, const Payload& b) {
  return std::ranges::equal(a, b, {}, &Bytes::data, &Bytes::data);
}

}  // namespace

void HintSum::Follow(std::span<const Payload> hints) {
  // If the summer throws, the next call finds no hints here, and starts afresh.
  std::vector<Payload> added = std::exchange(hints_, {});
  if (added.empty() || added.size() > hints.size() ||
      !std::ranges::equal(added, hints.first(added.size()), IsSameSlice)) {
    added.clear();
    summer_.emplace(shard_, parallel_);
    total_.reset();
    named_.clear();
  }
  const std::span<const Payload> more = hints.subspan(added.size());
  if (total_ && !more.empty()) {
    summer_->Add({&*total_, 1});
    total_.reset();
  }
  summer_->Add(more);
  for (const Payload& hint : more) Count(added.emplace_back(hint));
  hints_ = std::move(added);
}

void HintSum::Count(const Payload& hint) {
  for (const Section& section : DecodeSlice(hint)) {
    Named& table = named_[section.table];
    table.shape = section.shape;
    table.layout = section.layout;
    if (section.kind == SectionKind::kDense) table.runs[section.first] = section.rows;
    for (const uint64_t key : section.keys) ++table.votes[key];
  }
}

const Payload& HintSum::Total() {
  if (!total_) total_ = summer_.value().Finish();
  return *total_;
}

}  // namespace paceline
