#include "model/shard.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "model/age_damping.h"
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

TableRound RoundOf(const StoredTable& table, double share, const RoundScale& scale) {
  const pb::Optimizer& options = table.spec().optimizer();
  const auto found = scale.tables.find(table.id());
  const TableScale asked = found != scale.tables.end() ? found->second : TableScale{options.lr()};
  const double clocks = static_cast<double>(table.progress()) / kProgressPerClock;
  return {.spec = table.spec(),
          .lr = options.age_aware() ? asked.lr * AgeDamping(scale.age, share, clocks) : asked.lr,
          .momentum = asked.momentum,
          .share = share,
          .clocks = clocks,
          .examples = asked.examples,
          .clock_examples = scale.clock_examples};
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
  Entry entry{.declared_after = tables_.size()};
  if (spec.dim() != 0) {
    entry.table = std::make_unique<SparseTable>(spec);
  } else {
    entry.table = std::make_unique<DenseTable>(spec, index_, parallel_);
  }
  AfterChange(tables_[id] = std::move(entry));
  digest_ = Mix(digest_ + id);
}

const Shard::Entry& Shard::EntryFor(const SectionHeader& section, SectionUse use) const {
  const auto found = tables_.find(section.table);
  if (found == tables_.end()) RefuseUnknownTable(section.table);
  CheckSectionShape(section, found->second.table->spec(), index_, use);
  return found->second;
}

// A table's gradient stands for the time since its last one, up to a clock: in lockstep a table
// that few workers push gets a whole update, and short rounds must not shrink that.
double Shard::ShareOf(const Entry& entry, const RoundScale& scale) {
  return std::max(scale.share, std::min(scale.progress - entry.last_push, 1.0));
}

void Shard::CountPush(Entry& entry, const RoundScale& scale) {
  entry.table->set_progress(entry.table->progress() + ProgressOf(ShareOf(entry, scale)));
  entry.last_push = scale.progress;
}

void Shard::Apply(const Payload& delta, const RoundScale& scale) {
  struct Job {
    Entry* entry;
    double share;
    std::span<const Section> sections;
    size_t bytes = 0;
    uint64_t fingerprint = 0;
  };
  const Sections sections = DecodeSlice(delta);
  for (const Section& section : sections) EntryFor(section, SectionUse::kGradient);
  absl::InlinedVector<Job, 4> jobs;
  for (const Section& section : sections) {
    if (jobs.empty() || jobs.back().entry->table->id() != section.table) {
      Entry& entry = tables_.at(section.table);
      jobs.push_back({&entry, ShareOf(entry, scale), {&section, 0}});
      if (!scale.tables.contains(section.table)) CountPush(entry, scale);
    }
    Job& job = jobs.back();
    job.sections = {job.sections.data(), &section + 1};
    job.bytes += section.bytes();
    BeforeChange(*job.entry, section.keys);
  }
  for (const auto& [id, asked] : scale.tables) {
    if (const auto found = tables_.find(id); found != tables_.end())
      CountPush(found->second, scale);
  }

  const int64_t clock_before = std::exchange(clock_, std::max(clock_, scale.clock));
  ShareJobs(parallel_, jobs, [&](Job& job, const Parallel& parallel) {
    StoredTable& table = *job.entry->table;
    const TableRound round = RoundOf(table, job.share > 0 ? job.share : 1, scale);
    job.fingerprint = table.Apply(
        job.sections, {PrepareUpdate(round), round.share, clock_before, clock_}, parallel);
  });
  for (const Job& job : jobs) {
    digest_ = Mix(digest_ + job.fingerprint);
    AfterChange(*job.entry);
  }
  Sweep();
}

void Shard::BeforeChange(const Entry& entry, std::span<const uint64_t> keys) {
  for (auto& [version, pin] : pins_) {
    if (entry.declared_after < pin.tables()) pin.Preserve(*entry.table, keys);
  }
}

void Shard::AfterChange(Entry& entry) {
  const StoredTable& table = *entry.table;
  rows_ += table.rows() - std::exchange(entry.rows, table.rows());
  bytes_ += table.bytes() - std::exchange(entry.bytes, table.bytes());
  const std::optional<int64_t> interval = table.SweepInterval();
  if (!interval || entry.swept_at) return;
  entry.swept_at = clock_;
  sweeps_.emplace(clock_ + *interval, table.id());
}

void Shard::Sweep() {
  while (!sweeps_.empty() && sweeps_.begin()->first <= clock_) {
    Entry& entry = tables_.at(sweeps_.extract(sweeps_.begin()).value().second);
    const int64_t passed = clock_ - std::exchange(entry.swept_at, std::nullopt).value_or(clock_);
    entry.table->Sweep(clock_, passed, [&](uint64_t key) { BeforeChange(entry, {&key, 1}); });
    AfterChange(entry);
  }
}

uint64_t Shard::Overwrite(const Payload& slice) {
  const Sections sections = DecodeSlice(slice);
  for (const Section& section : sections) EntryFor(section, SectionUse::kUpload);
  uint64_t fingerprint = 0;
  for (const Section& section : sections) {
    Entry& entry = tables_.at(section.table);
    StoredTable& table = *entry.table;
    if (section.kind == SectionKind::kProgress) {
      table.set_progress(section.keys.front());
      fingerprint += Mix(table.id() + table.progress());
    } else {
      BeforeChange(entry, section.keys);
      fingerprint += table.Assign(section, clock_);
      AfterChange(entry);
    }
  }
  return fingerprint;
}

void Shard::Assign(const Payload& slice) {
  if (!slice.empty()) digest_ = Mix(digest_ + Overwrite(slice));
}

void Shard::Pin(uint64_t version) { pins_.try_emplace(version, clock_, tables_.size()); }

void Shard::UnpinAllBut(std::span<const uint64_t> versions) {
  std::erase_if(pins_,
                [&](const auto& pin) { return std::ranges::count(versions, pin.first) == 0; });
}

void Shard::LimitPins(size_t most_bytes) {
  while (!pins_.empty() && bytes_ + pinned_bytes() > most_bytes) pins_.erase(pins_.begin());
}

size_t Shard::pinned_bytes() const {
  size_t bytes = 0;
  for (const auto& [version, pin] : pins_) bytes += pin.bytes();
  return bytes;
}

Payload Shard::Read(const Payload& query, std::optional<uint64_t> version) const {
  const PinnedShard* pin = version ? &pins_.at(*version) : nullptr;
  const int64_t clock = pin != nullptr ? pin->clock() : clock_;
  struct Fill {
    const TableReader* table;
    std::span<const uint64_t> keys;
    size_t draft;
  };
  Drafts drafts;
  absl::InlinedVector<Fill, 4> fills;
  size_t bytes = 0;
  size_t filled_bytes = 0;
  for (const Section& section : DecodeSlice(query)) {
    const Entry& entry = EntryFor(section, SectionUse::kQuery);
    const StoredTable& table = *entry.table;
    if (pin != nullptr && entry.declared_after >= pin->tables()) {
      throw InvalidArgument(fmt::format("table '{}' was declared after this snapshot was taken",
                                        table.spec().name()));
    }
    const TableReader& reader = pin != nullptr ? pin->ReaderOf(table) : table;
    bytes += size_t{section.rows} * std::max(table.spec().dim(), 1U) * sizeof(float);
    if (bytes > kMaxStepBytes) {
      throw InvalidArgument(fmt::format("table '{}' brings this read over the limit of {} GiB",
                                        table.spec().name(), kMaxStepBytes >> 30));
    }
    size_t draft = drafts.size();
    reader.PlanAnswer(section, drafts);
    for (std::span<const uint64_t> keys = section.keys; !keys.empty(); ++draft) {
      fills.push_back({&reader, keys.first(drafts[draft].rows), draft});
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
    fills[i].table->FillAnswer(fills[i].keys, clock, drafts[fills[i].draft].values.data());
  });
  return answer;
}

bool Shard::IsBf16(TableId table) const { return tables_.at(table).table->spec().bf16(); }

size_t Shard::GrowthFrom(const Payload& slice) const {
  size_t bytes = 0;
  for (const Section& section : DecodeSlice(slice)) {
    if (section.kind != SectionKind::kSparse) continue;
    const auto table = tables_.find(section.table);
    bytes +=
        table == tables_.end() ? section.bytes() : table->second.table->GrowthFrom(section.keys);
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
  for (const auto& [id, entry] : tables_) {
    *head.add_tables() = entry.table->spec();
    head.add_last_pushes(entry.last_push);
    if (Learns(entry.table->spec().optimizer())) progress.emplace_back(id, entry.table->progress());
  }
  auto pieces = std::make_shared<std::vector<PieceMaker>>();
  pieces->emplace_back([piece = EncodeImageHead(head)] { return piece; });
  if (!progress.empty()) pieces->emplace_back([piece = ProgressSlice(progress)] { return piece; });
  for (const auto& [id, entry] : tables_) entry.table->Freeze(clock_, *pieces);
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
  for (int i = 0; i < head->tables_size(); ++i) {
    const pb::TableSpec& spec = head->tables(i);
    CheckSpec(spec);
    Declare(spec);
    if (i < head->last_pushes_size())
      tables_.at(TableIdOf(spec.name())).last_push = head->last_pushes(i);
  }
  digest_ = head->digest();
}

size_t Shard::RowsOf(TableId table) const {
  const auto found = tables_.find(table);
  return found == tables_.end() ? 0 : found->second.rows;
}

uint64_t Shard::digest() const { return digest_; }

}  // namespace paceline
