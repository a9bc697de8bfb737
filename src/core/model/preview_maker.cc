#include "core/model/preview_maker.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "core/model/preview.h"
#include "core/model/rounding.h"

namespace paceline {
namespace {

// Each worker guesses which rows are hot, so a large fleet names many that are not.
constexpr size_t kStepsPerVote = 24;

std::map<TableId, HintSum::Named> NamedBy(std::span<const HintedWave> waves) {
  std::map<TableId, HintSum::Named> tables;
  for (const HintedWave& wave : waves) {
    for (const auto& [id, named] : wave.sum->named()) {
      const auto [table, is_first] = tables.try_emplace(id, named);
      if (is_first) continue;
      table->second.runs.insert(named.runs.begin(), named.runs.end());
      for (const auto& [key, votes] : named.votes) table->second.votes[key] += votes;
    }
  }
  return tables;
}

// The preview's sections, with their keys and no values yet.
Drafts Outline(std::span<const HintedWave> waves) {
  size_t steps = 0;
  size_t hints = 0;
  for (const HintedWave& wave : waves) {
    steps += wave.steps;
    hints += wave.hints.size();
  }
  const size_t least_votes = std::min(steps / kStepsPerVote, hints / 2);
  Drafts drafts;
  for (const auto& [id, table] : NamedBy(waves)) {
    for (const auto& [first, rows] : table.runs) {
      drafts.push_back({{.table = id,
                         .kind = SectionKind::kDense,
                         .shape = table.shape,
                         .rows = rows,
                         .width = 1,
                         .first = first,
                         .layout = table.layout}});
    }
    const Buffer keys(table.votes.size() * sizeof(uint64_t));
    uint32_t rows = 0;
    for (const auto& [key, votes] : table.votes) {
      if (votes >= least_votes) keys.As<uint64_t>()[rows++] = key;
    }
    std::ranges::sort(keys.As<uint64_t>().first(rows));
    const size_t first_draft = drafts.size();
    AppendDrafts({.table = id, .shape = table.shape, .rows = rows, .width = table.shape}, drafts);
    size_t done = 0;
    for (Draft& draft : std::span(drafts).subspan(first_draft)) {
      draft.ready_keys = keys.Share().Slice(done, draft.rows * sizeof(uint64_t));
      done += draft.ready_keys.size();
    }
  }
  return drafts;
}

std::vector<Payload> SumsOf(std::span<const HintedWave> waves) {
  std::vector<Payload> sums;
  for (const HintedWave& wave : waves) {
    wave.sum->Follow(wave.hints);
    sums.push_back(wave.sum->Total());
  }
  return sums;
}

std::vector<RoundScale> ScalesOf(std::span<const HintedWave> waves) {
  std::vector<RoundScale> scales;
  for (const HintedWave& wave : waves) {
    RoundScale& scale = scales.emplace_back(wave.scale);
    if (wave.clip) scale.clip = wave.clip(wave.sum->Total(), scale);
  }
  return scales;
}

// Applies only the wave's towers, or only its rows.
void ApplyPart(SectionKind kind, const HintedWave& wave, RoundScale scale, Shard& copy) {
  for (const auto& [id, table] : wave.sum->named()) {
    if (table.runs.empty() == (kind == SectionKind::kDense)) scale.skipped.insert(id);
  }
  copy.Apply(wave.sum->Total(), scale);
}

// Gives the drafts of one kind their values, and returns how many bytes those are.
size_t ReadPart(SectionKind kind, const Shard& copy, Drafts& drafts) {
  auto part = std::views::filter(drafts, [&](const Draft& it) { return it.kind == kind; });
  Drafts query(part.begin(), part.end());
  for (Draft& draft : query) draft.width = 0;
  const Payload answer = copy.Read(LayOutSlice(query));
  const Sections values = DecodeSlice(answer);
  for (size_t i = 0; Draft & draft : part) draft.ready_values = values.at(i++).ShareValues();
  return SizeOf(answer);
}

}  // namespace

void PreviewMaker::Prepare(const Shard& committed, uint64_t version,
                           std::span<const HintedWave> waves) {
  if (!waves.empty()) waves.back().sum->Follow(waves.back().hints);
  if (waves.size() < 2 || IsPreparedFor(version, waves)) return;
  const std::span<const HintedWave> earlier = waves.first(waves.size() - 1);
  Prepared prepared{.towers = committed.CopyFor(SumsOf(earlier)), .version = version};
  const std::vector<RoundScale> scales = ScalesOf(earlier);
  for (size_t i = 0; i < earlier.size(); ++i) {
    ApplyPart(SectionKind::kDense, earlier[i], scales[i], prepared.towers);
    prepared.hints.push_back(earlier[i].hints.size());
    for (const auto& [id, table] : earlier[i].sum->named()) prepared.tables.insert(id);
  }
  prepared_ = std::move(prepared);
}

// Within one version a wave can only gain hints, so their number tells whether it is the same.
bool PreviewMaker::IsPreparedFor(uint64_t version, std::span<const HintedWave> waves) const {
  const auto hints = [](const HintedWave& wave) { return wave.hints.size(); };
  return prepared_ && prepared_->version == version && !waves.empty() &&
         std::ranges::equal(waves.first(waves.size() - 1), prepared_->hints, {}, hints);
}

std::optional<Shard> PreviewMaker::TakePrepared(uint64_t version,
                                                std::span<const HintedWave> waves) {
  const auto is_copied = [&](const auto& table) {
    return table.second.runs.empty() || prepared_->tables.contains(table.first);
  };
  std::optional<Shard> towers;
  if (IsPreparedFor(version, waves) && std::ranges::all_of(waves.back().sum->named(), is_copied))
    towers = std::move(prepared_.value().towers);
  prepared_.reset();
  return towers;
}

Payload PreviewMaker::Make(const Shard& committed, uint64_t version,
                           std::span<const HintedWave> waves) {
  const std::vector<Payload> sums = SumsOf(waves);
  const std::vector<RoundScale> scales = ScalesOf(waves);
  std::optional<Shard> towers = TakePrepared(version, waves);
  Shard copy = committed.CopyFor(sums);
  for (size_t i = 0; i < waves.size(); ++i) {
    if (towers) {
      ApplyPart(SectionKind::kSparse, waves[i], scales[i], copy);
    } else {
      copy.Apply(sums[i], scales[i]);
    }
  }
  if (towers) ApplyPart(SectionKind::kDense, waves.back(), scales.back(), *towers);
  Drafts drafts = Outline(waves);
  const size_t bytes = ReadPart(SectionKind::kDense, towers ? *towers : copy, drafts) +
                       ReadPart(SectionKind::kSparse, copy, drafts);
  const Payload preview = LayOutSlice(drafts);
  return IsWorthNarrowing(bytes * shards_) ? NarrowSlice(preview) : preview;
}

}  // namespace paceline
