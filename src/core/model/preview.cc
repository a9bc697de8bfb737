#include "core/model/preview.h"

#include <algorithm>
#include <map>

#include "core/model/bf16.h"
#include "core/model/sharding.h"
#include "core/model/summer.h"

namespace paceline {
namespace {

// Each worker guesses which rows are hot, so a large fleet names many that are not.
constexpr size_t kStepsPerVote = 24;

struct Named {
  uint32_t shape = 0;
  uint16_t layout = 0;
  std::map<uint32_t, uint32_t> runs;            // A tower's, by their first float.
  absl::flat_hash_map<uint64_t, size_t> votes;  // How many hints name each row.
};

std::map<TableId, Named> NamedBy(std::span<const HintedWave> waves) {
  std::map<TableId, Named> tables;
  for (const HintedWave& wave : waves) {
    for (const Payload& hint : wave.hints) {
      for (const Section& section : DecodeSlice(hint)) {
        Named& table = tables[section.table];
        table.shape = section.shape;
        table.layout = section.layout;
        if (section.kind == SectionKind::kDense) table.runs[section.first] = section.rows;
        for (const uint64_t key : section.keys) ++table.votes[key];
      }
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

// Or 0. The keys are sorted, and not none. Its branches do not depend on them.
size_t LastNotAbove(std::span<const uint64_t> keys, uint64_t key) {
  size_t first = 0;
  for (size_t count = keys.size(); count > 1; count -= count / 2)
    first += keys[first + count / 2] <= key ? count / 2 : 0;
  return first;
}

}  // namespace

Payload PreviewOf(const Shard& committed, std::span<const HintedWave> waves, ShardIndex index,
                  const Parallel& parallel) {
  std::vector<Payload> sums;
  Summer summer(index, parallel);
  for (const HintedWave& wave : waves) {
    summer.Add(wave.hints);
    sums.push_back(summer.Finish());
  }
  Shard copy = committed.CopyFor(sums);
  for (size_t i = 0; i < waves.size(); ++i) copy.Apply(sums[i], waves[i].scale);

  Drafts drafts = Outline(waves);
  Drafts query = drafts;
  for (Draft& draft : query) draft.width = 0;
  const Payload answer = copy.Read(LayOutSlice(query));
  const Sections values = DecodeSlice(answer);
  for (size_t i = 0; i < drafts.size(); ++i) drafts[i].ready_values = values.at(i).ShareValues();
  const bool narrows = IsWorthNarrowing(SizeOf(answer) * index.count);
  return NarrowSlice(LayOutSlice(drafts), [&](TableId) { return narrows; });
}

PreviewReader::PreviewReader(std::span<const Payload> slices)
    : slices_(slices.begin(), slices.end()) {
  for (uint32_t shard = 0; shard < slices.size(); ++shard) {
    for (const Section& section : DecodeSlice(slices_[shard]))
      sections_[section.table].emplace_back(shard, section);
  }
}

Bytes PreviewReader::Tower(const pb::TableSpec& spec) const {
  const auto found = sections_.find(TableIdOf(spec.name()));
  if (found == sections_.end()) return {};
  std::vector<Drafts> drafts(slices_.size());
  size_t floats = 0;
  for (const auto& [shard, section] : found->second) {
    if (section.kind != SectionKind::kDense || section.shape != spec.size() ||
        section.layout != LayoutMarkOf(spec))
      return {};
    drafts[shard].push_back({section.header(), section.ShareValues()});
    floats += section.rows;
  }
  if (floats != spec.size()) return {};
  std::vector<Payload> answers;
  answers.reserve(drafts.size());
  for (Drafts& answer : drafts) answers.push_back(WidenSlice(LayOutSlice(answer)));
  const TableKeys table{&spec};
  return ReadPlan({&table, 1}, slices_.size()).Assemble(answers).front();
}

void PreviewReader::Refresh(const TableKeys& table, std::span<float> rows) const {
  const auto found = sections_.find(TableIdOf(table.spec->name()));
  if (found == sections_.end()) return;
  const uint32_t dim = table.spec->dim();
  std::vector<absl::InlinedVector<const Section*, 1>> by_shard(slices_.size());
  for (const auto& [shard, section] : found->second) {
    if (section.kind != SectionKind::kSparse || section.width != dim) return;
    by_shard[shard].push_back(&section);
  }
  // A large fleet's preview has many times the rows of one read, so it is searched where it lies.
  for (size_t i = 0; i < table.keys.size(); ++i) {
    const uint64_t key = table.keys[i];
    for (const Section* section : by_shard[ShardOfKey(found->first, key, by_shard.size())]) {
      const size_t row = LastNotAbove(section->keys, key);
      if (section->keys[row] == key) WidenRow(*section, row, rows.subspan(i * dim, dim));
    }
  }
}

}  // namespace paceline
