#include "core/model/hint_sums.h"

#include <algorithm>
#include <utility>

namespace paceline {
namespace {

// A sum keeps its hints, so no other can have their addresses.
bool IsSameSlice(const Payload& a, const Payload& b) {
  return std::ranges::equal(a, b, {}, &Bytes::data, &Bytes::data);
}

}  // namespace

bool HintSums::Sum::Begins(const HintedWave& wave) const {
  return hints.size() <= wave.hints.size() &&
         std::equal(hints.begin(), hints.end(), wave.hints.begin(), IsSameSlice);
}

void HintSums::Sum::Add(std::span<const Payload> more, const std::set<TableId>& counted) {
  if (more.empty()) return;
  if (const std::optional<Payload> so_far = std::exchange(total, std::nullopt))
    summer.Add({&*so_far, 1}, counted);
  summer.Add(more, counted);
  for (const Payload& hint : more) {
    hints.push_back(hint);
    for (const Section& section : DecodeSlice(hint)) {
      NamedTable& table = named[section.table];
      table.shape = section.shape;
      table.layout = section.layout;
      if (section.kind != SectionKind::kRepeats)
        table.coarsest = std::min(table.coarsest, section.coarsest);
      if (section.kind == SectionKind::kDense) table.runs[section.first] = section.rows;
      for (const uint64_t key : section.keys) ++table.votes[key];
    }
  }
}

// A sum that has thrown is of no more use, and is left behind with those that no wave begins with.
void HintSums::Follow(std::span<const HintedWave> waves, const std::set<TableId>& counted) {
  std::vector<Sum> kept = std::exchange(sums_, {});
  for (const HintedWave& wave : waves) {
    const auto found = std::ranges::find_if(kept, [&](const Sum& it) { return it.Begins(wave); });
    Sum sum = found != kept.end() ? std::move(*found) : Sum{Summer(shard_, parallel_)};
    if (found != kept.end()) kept.erase(found);
    sum.Add(std::span(wave.hints).subspan(sum.hints.size()), counted);
    sums_.push_back(std::move(sum));
  }
}

std::vector<Payload> HintSums::Totals() {
  std::vector<Payload> totals;
  for (Sum& sum : sums_) {
    if (!sum.total) sum.total = sum.summer.Finish();
    totals.push_back(*sum.total);
  }
  return totals;
}

std::map<TableId, NamedTable> HintSums::Named() const {
  std::map<TableId, NamedTable> tables;
  for (const Sum& sum : sums_) {
    for (const auto& [id, named] : sum.named) {
      const auto [found, is_first] = tables.try_emplace(id, named);
      if (is_first) continue;
      NamedTable& table = found->second;
      table.coarsest = std::min(table.coarsest, named.coarsest);
      table.runs.insert(named.runs.begin(), named.runs.end());
      for (const auto& [key, votes] : named.votes) table.votes[key] += votes;
    }
  }
  return tables;
}

}  // namespace paceline
