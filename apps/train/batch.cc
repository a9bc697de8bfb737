#include "apps/train/batch.h"

namespace paceline {

void Batch::Clear() {
  examples_.clear();
  entries_.clear();
  slots_.clear();
  slots_.reserve(keys_.size());  // Clearing frees the map, and the next batch will be alike.
  keys_.clear();
}

void Batch::Add(bool clicked, std::span<const Feature> features, float weight) {
  for (const Feature& feature : features) {
    const auto [slot, is_new] = slots_.try_emplace(feature.key, keys_.size());
    if (is_new) keys_.push_back(feature.key);
    entries_.push_back({.slot = slot->second, .value = feature.value});
  }
  examples_.push_back({.clicked = clicked,
                       .weight = weight,
                       .entries_end = entries_.size(),
                       .keys_end = keys_.size()});
}

std::span<const Batch::Entry> Batch::entries(size_t example) const {
  const size_t begin = example == 0 ? 0 : examples_[example - 1].entries_end;
  return std::span(entries_).subspan(begin, examples_[example].entries_end - begin);
}

std::span<const uint64_t> Batch::KeysOfFirst(size_t examples) const {
  return keys().first(examples == 0 ? 0 : examples_[examples - 1].keys_end);
}

}  // namespace paceline
