#include "core/model/hint_sums.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/model/work_sharing.h"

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

void HintSums::Sum::Add(std::span<const Payload> more, const std::set<TableId>& counted,
                        const Parallel& parallel) {
  if (more.empty()) return;
  if (const std::optional<Payload> so_far = std::exchange(total, std::nullopt))
    summer.Add({&*so_far, 1}, counted);
  summer.Add(more, counted);
  std::map<TableId, std::vector<std::span<const uint64_t>>> keys;
  size_t bytes = 0;
  for (const Payload& hint : more) {
    hints.push_back(hint);
    for (const Section& section : DecodeSlice(hint)) {
      NamedTable& table = named[section.table];
      table.shape = section.shape;
      table.layout = section.layout;
      if (section.kind != SectionKind::kRepeats)
        table.coarsest = std::min(table.coarsest, section.coarsest);
      if (section.kind == SectionKind::kDense) table.runs[section.first] = section.rows;
      if (section.keys.empty()) continue;
      keys[section.table].push_back(section.keys);
      bytes += section.wide_bytes();
    }
  }
  const std::vector tables(keys.begin(), keys.end());
  ShareWork(parallel, bytes, tables.size(), [&](size_t i) {
    auto& votes = named.at(tables[i].first).votes;
    for (const uint64_t key : std::views::join(tables[i].second)) ++votes[key];
  });
}

// A sum that has thrown is of no more use, and is left behind with those that no wave begins with.
void HintSums::Follow(std::span<const HintedWave> waves, const std::set<TableId>& counted) {
  std::vector<Sum> kept = std::exchange(sums_, {});
  named_.clear();
  for (const HintedWave& wave : waves) {
    const auto found = std::ranges::find_if(kept, [&](const Sum& it) { return it.Begins(wave); });
    Sum sum = found != kept.end() ? std::move(*found) : Sum{Summer(shard_, parallel_)};
    if (found != kept.end()) kept.erase(found);
    sum.Add(std::span(wave.hints).subspan(sum.hints.size()), counted, parallel_);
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

const std::map<TableId, NamedTable>& HintSums::Named() {
  if (sums_.size() == 1) return sums_.front().named;
  named_.clear();
  for (const Sum& sum : sums_) {
    for (const auto& [id, named] : sum.named) {
      const auto [found, is_first] = named_.try_emplace(id, named);
      if (is_first) continue;
      NamedTable& table = found->second;
      table.coarsest = std::min(table.coarsest, named.coarsest);
      table.runs.insert(named.runs.begin(), named.runs.end());
      for (const auto& [key, votes] : named.votes) table.votes[key] += votes;
    }
  }
  return named_;
}

}  // namespace paceline
