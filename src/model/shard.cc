#include "model/shard.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "model/dense_table.h"
#include "model/image.h"
#include "model/section_shape.h"
#include "model/size_limits.h"
#include "model/sparse_table.h"
#include "model/work_sharing.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

uint64_t ProgressOf(double share) {
  if (!(share > 0)) return 0;
  return std::max<int64_t>(std::llround(share * kProgressPerClock), 1);
}

Payload ProgressSlice(const std::vector<std::pair<TableId, uint64_t>>& tables) {
  Drafts drafts;
  for (const auto& [table, progress] : tables) {
    drafts.push_back({{.table = table, .kind = SectionKind::kProgress, .rows = 1}});
  }
  Payload slice = LayOutSlice(drafts);
  for (size_t i = 0; i < tables.size(); ++i) drafts[i].keys.front() = tables[i].second;
  return slice;
}

}  // namespace

Shard::Shard(ShardIndex index, Parallel parallel) : index_(index), parallel_(std::move(parallel)) {}
Shard::Shard(Shard&&) noexcept = default;
Shard& Shard::operator=(Shard&&) noexcept = default;
Shard::~Shard() = default;

void Shard::Declare(const pb::TableSpec& spec) {
  const TableId id = TableIdOf(spec.name());
  if (tables_.contains(id)) return;
  if (spec.dim() != 0) {
    tables_.emplace(id, std::make_unique<SparseTable>(spec, clock_));
  } else {
    tables_.emplace(id, std::make_unique<DenseTable>(spec, index_, parallel_));
  }
  digest_ = Mix(digest_ + id);
}

StoredTable& Shard::TableFor(const SectionHeader& section, SectionUse use) const {
  const auto table = tables_.find(section.table);
  if (table == tables_.end()) RefuseUnknownTable(section.table);
  CheckSectionShape(section, table->second->spec(), index_, use);
  return *table->second;
}

void Shard::Apply(const Payload& delta, const RoundScale& scale) {
  struct Job {
    StoredTable* table;
    std::span<const Section> sections;
    size_t bytes = 0;
    uint64_t fingerprint = 0;
  };
  const Sections sections = DecodeSlice(delta);
  absl::InlinedVector<Job, 4> jobs;
  for (const Section& section : sections) {
    StoredTable* table = &TableFor(section, SectionUse::kGradient);
    if (jobs.empty() || jobs.back().table != table) jobs.push_back({table, {&section, 0}});
    jobs.back().sections = {jobs.back().sections.data(), &section + 1};
    jobs.back().bytes += section.bytes();
  }

  clock_ = std::max(clock_, scale.clock);
  const uint64_t progress = ProgressOf(scale.share);
  for (const auto& [id, table] : tables_) table->set_progress(table->progress() + progress);
  ShareJobs(parallel_, jobs, [&](Job& job, const Parallel& parallel) {
    StoredTable& table = *job.table;
    const RoundOptimizer optimizer(table.spec(), table.id(), scale,
                                   static_cast<double>(table.progress()) / kProgressPerClock);
    job.fingerprint = table.Apply(job.sections, optimizer, clock_, parallel);
  });
  for (const Job& job : jobs) digest_ = Mix(digest_ + job.fingerprint);
  for (const auto& [id, table] : tables_) table->AdvanceClock(clock_);
}

uint64_t Shard::Overwrite(const Payload& slice) {
  const Sections sections = DecodeSlice(slice);
  for (const Section& section : sections) TableFor(section, SectionUse::kUpload);
  uint64_t fingerprint = 0;
  for (const Section& section : sections) {
    StoredTable& table = *tables_.at(section.table);
    if (section.kind == SectionKind::kProgress) {
      table.set_progress(section.keys.front());
      fingerprint += Mix(table.id() + table.progress());
    } else {
      fingerprint += table.Assign(section);
    }
  }
  return fingerprint;
}

void Shard::Assign(const Payload& slice) {
  if (!slice.empty()) digest_ = Mix(digest_ + Overwrite(slice));
}

Payload Shard::Read(const Payload& query) const {
  struct Fill {
    const StoredTable* table;
    std::span<const uint64_t> keys;
    size_t draft;
  };
  Drafts drafts;
  absl::InlinedVector<Fill, 4> fills;
  size_t bytes = 0;
  size_t filled_bytes = 0;
  for (const Section& section : DecodeSlice(query)) {
    const StoredTable& table = TableFor(section, SectionUse::kQuery);
    bytes += size_t{section.rows} * std::max(table.spec().dim(), 1U) * sizeof(float);
    if (bytes > kMaxStepBytes) {
      throw InvalidArgument(fmt::format("table '{}' brings this read over the limit of {} GiB",
                                        table.spec().name(), kMaxStepBytes >> 30));
    }
    size_t draft = drafts.size();
    table.PlanAnswer(section, drafts);
    for (std::span<const uint64_t> keys = section.keys; !keys.empty(); ++draft) {
      fills.push_back({&table, keys.first(drafts[draft].rows), draft});
      keys = keys.subspan(drafts[draft].rows);
      filled_bytes += drafts[draft].bytes();
      if (drafts[draft].bytes() < kMinSharedBytes) continue;
      // As a part of its own, it can arrive where the reader wants it.
      const Buffer values(drafts[draft].bytes());
      drafts[draft].values = values.As<float>();
      drafts[draft].ready_values = values.Share();
    }
  }
  Payload answer = LayOutSlice(drafts);
  ShareWork(parallel_, filled_bytes, fills.size(), [&](size_t i) {
    fills[i].table->FillAnswer(fills[i].keys, drafts[fills[i].draft].values.data());
  });
  return answer;
}

bool Shard::IsBf16(TableId table) const { return tables_.at(table)->spec().bf16(); }

size_t Shard::GrowthFrom(const Payload& slice) const {
  size_t bytes = 0;
  for (const Section& section : DecodeSlice(slice)) {
    if (section.kind != SectionKind::kSparse) continue;
    const auto table = tables_.find(section.table);
    bytes += table == tables_.end() ? section.bytes() : table->second->GrowthFrom(section.keys);
  }
  return bytes;
}

ShardImage Shard::Freeze() const {
  pb::ImageHead head;
  head.set_shard(index_.index);
  head.set_shards(index_.count);
  head.set_digest(digest_);
  head.set_clock(clock_);
  std::vector<std::pair<TableId, uint64_t>> progress;
  for (const auto& [id, table] : tables_) {
    *head.add_tables() = table->spec();
    if (DependsOnShare(table->spec()) || table->spec().optimizer().age_aware()) {
      progress.emplace_back(id, table->progress());
    }
  }
  auto pieces = std::make_shared<std::vector<PieceMaker>>();
  pieces->emplace_back([piece = EncodeImageHead(head)] { return piece; });
  if (!progress.empty()) pieces->emplace_back([piece = ProgressSlice(progress)] { return piece; });
  for (const auto& [id, table] : tables_) table->Freeze(*pieces);
  return {pieces->size(), [pieces](size_t i) { return pieces->at(i)(); }};
}

void Shard::Load(const Payload& piece) {
  const std::optional<pb::ImageHead> head = DecodeImageHead(piece);
  if (!head) {
    Overwrite(piece);
    return;
  }
  if (head->shard() != index_.index || head->shards() != index_.count) {
    throw InvalidArgument(fmt::format("this image is of shard {} of {}, not of shard {} of {}",
                                      head->shard(), head->shards(), index_.index, index_.count));
  }
  clock_ = head->clock();
  for (const pb::TableSpec& spec : head->tables()) {
    CheckSpec(spec);
    Declare(spec);
  }
  digest_ = head->digest();
}

uint64_t Shard::digest() const { return digest_; }

size_t Shard::rows() const {
  size_t rows = 0;
  for (const auto& [id, table] : tables_) rows += table->rows();
  return rows;
}

size_t Shard::bytes() const {
  size_t bytes = 0;
  for (const auto& [id, table] : tables_) bytes += table->bytes();
  return bytes;
}

}  // namespace paceline
