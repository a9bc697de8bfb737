#include "core/model/joint_read.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <array>

#include "core/model/kernels.h"
#include "core/model/key_numbering.h"
#include "core/model/key_order.h"
#include "core/model/sharding.h"

namespace paceline {
namespace {

// Enough to be worth a thread, and few enough to be numbered in a core's own cache.
constexpr size_t kKeysPerTask = 16 << 10;

// One read's keys of a table, shard by shard.
struct SortedKeys {
  std::vector<uint32_t> positions;  // Among the read's own.
  std::vector<uint64_t> keys;
  std::vector<size_t> starts;     // Of each shard, and the end.
  std::vector<uint32_t> numbers;  // As KeyNumbering gives them, in the task that has their shard.
};

SortedKeys SortByShard(TableId table, std::span<const uint64_t> keys, uint32_t shards) {
  SortedKeys sorted{.positions = OrderByShard(table, keys, shards)};
  sorted.keys.reserve(keys.size());
  for (const uint32_t position : sorted.positions) sorted.keys.push_back(keys[position]);
  const auto shard_of = [&](uint64_t key) { return ShardOfKey(table, key, shards); };
  for (uint32_t shard = 0; shard <= shards; ++shard) {
    sorted.starts.push_back(std::ranges::lower_bound(sorted.keys, shard, {}, shard_of) -
                            sorted.keys.begin());
  }
  sorted.numbers.resize(keys.size());
  return sorted;
}

// The distinct keys of some consecutive shards, which no other task has.
struct ShardRun {
  size_t begin = 0;
  size_t end = 0;
  Bytes keys;
  uint32_t first_row = 0;            // Among all runs' keys.
  std::vector<uint32_t> renumbered;  // Empty unless they were sorted.

  // Renumbers the keys, so that each shard's are in the order in which they cost the fewest bytes.
  void Sort(TableId table, std::span<const uint32_t> ends) {
    const std::span<const uint64_t> given = keys.As<uint64_t>();
    const Buffer sorted(keys.size());
    renumbered.resize(given.size());
    for (uint32_t done = 0; const uint32_t shard_end : ends) {
      const uint32_t first = done;
      for (const uint32_t place : OrderByKey(table, given.subspan(first, shard_end - first))) {
        sorted.As<uint64_t>()[done] = given[first + place];
        renumbered[first + place] = done++;
      }
    }
    keys = sorted.Share();
  }

  uint32_t RowOf(uint32_t number) const {
    number &= ~kFresh;
    return first_row + (renumbered.empty() ? number : renumbered[number]);
  }

  // Returns where each shard's keys end.
  std::vector<uint32_t> Number(std::span<SortedKeys> reads) {
    std::vector<uint32_t> ends;
    size_t count = 0;
    for (const SortedKeys& read : reads) count += read.starts[end] - read.starts[begin];
    KeyNumbering numbering(count);
    for (size_t shard = begin; shard < end; ++shard) {
      for (SortedKeys& read : reads) {
        const size_t first = read.starts[shard];
        numbering.Number({read.keys.data() + first, read.starts[shard + 1] - first},
                         read.numbers.data() + first);
      }
      ends.push_back(numbering.keys().size());
    }
    keys = numbering.ShareKeys();
    return ends;
  }
};

size_t CountOf(std::span<const std::span<const uint64_t>> keys) {
  size_t count = 0;
  for (const std::span<const uint64_t> each : keys) count += each.size();
  return count;
}

}  // namespace

pb::TableSpec ShapeOf(const pb::TableSpec& spec) {
  pb::TableSpec shape;
  shape.set_name(spec.name());
  shape.set_dim(spec.dim());
  shape.set_size(spec.size());
  if (spec.has_blocks()) *shape.mutable_blocks() = spec.blocks();
  return shape;
}

JointRead::JointRead(std::span<const std::vector<TableKeys>> reads) {
  for (size_t read = 0; read < reads.size(); ++read) {
    for (const TableKeys& table : reads[read]) {
      const size_t index = IndexOf(table);
      if (index == tables_.size())
        tables_.push_back(
            {*table.spec, table.coarsest, std::vector<std::span<const uint64_t>>(reads.size())});
      tables_[index].keys[read] = table.keys;
    }
  }
}

size_t JointRead::IndexOf(const TableKeys& asked) const {
  using google::protobuf::util::MessageDifferencer;
  const pb::TableSpec& spec = *asked.spec;
  const auto same = [&](const Table& table) {
    return table.spec.dim() == spec.dim() && table.spec.size() == spec.size() &&
           table.spec.name() == spec.name() && table.coarsest == asked.coarsest &&
           MessageDifferencer::Equals(table.spec.blocks(), spec.blocks());
  };
  return std::ranges::find_if(tables_, same) - tables_.begin();
}

bool JointRead::Covers(std::span<const TableKeys> dense_tables) const {
  return std::ranges::all_of(
      dense_tables, [&](const TableKeys& table) { return IndexOf(table) < tables_.size(); });
}

// The keys come shard by shard, so that the answers arrive where they are wanted.
std::vector<uint64_t> JointRead::Unite(Table& table, uint32_t shards, BufferSource* memory,
                                       const Parallel& parallel) {
  const std::vector<std::span<const uint64_t>> keys = std::exchange(table.keys, {});
  const size_t count = CountOf(keys);
  if (count == 0) return {};
  const Buffer rows = [&] {
    const BufferScope scope(memory);
    return Buffer(count * sizeof(uint32_t));
  }();
  const Parallel for_each = count > kKeysPerTask ? parallel : RunInTurn;
  std::vector<SortedKeys> reads(keys.size());
  for_each(reads.size(), [&](size_t i) {
    reads[i] = SortByShard(TableIdOf(table.spec.name()), keys[i], shards);
  });
  std::vector<ShardRun> runs(std::min<size_t>(count / kKeysPerTask + 1, shards));
  for_each(runs.size(), [&](size_t i) {
    runs[i] = {.begin = shards * i / runs.size(), .end = shards * (i + 1) / runs.size()};
    const std::vector<uint32_t> ends = runs[i].Number(reads);
    // Beside exact rows, keys are too small a share of the bytes to pay for it.
    if (table.coarsest != Encoding::kFloat32) runs[i].Sort(TableIdOf(table.spec.name()), ends);
  });

  std::vector<uint64_t> united;
  united.reserve(count);
  for (ShardRun& run : runs) {
    run.first_row = united.size();
    const std::span<const uint64_t> distinct = run.keys.As<uint64_t>();
    united.insert(united.end(), distinct.begin(), distinct.end());
  }
  std::vector<Buffer> rows_of_read;
  for (size_t done = 0; const SortedKeys& read : reads) {
    table.rows.push_back(
        rows_of_read.emplace_back(rows.Slice(done, read.keys.size() * sizeof(uint32_t))).Share());
    done += rows_of_read.back().size();
  }
  for_each(reads.size(), [&](size_t i) {
    const SortedKeys& read = reads[i];
    const std::span<uint32_t> row_of_key = rows_of_read[i].As<uint32_t>();
    for (const ShardRun& run : runs) {
      for (size_t at = read.starts[run.begin]; at < read.starts[run.end]; ++at) {
        row_of_key[read.positions[at]] = run.RowOf(read.numbers[at]);
      }
    }
  });
  return united;
}

Places JointRead::Plan(uint32_t shards, BufferSource* memory, const Parallel& parallel) {
  size_t count = 0;
  for (const Table& table : tables_) count += CountOf(table.keys);
  const Parallel for_each = count > kKeysPerTask ? parallel : RunInTurn;
  std::vector<std::vector<uint64_t>> keys(tables_.size());
  for_each(keys.size(), [&](size_t i) { keys[i] = Unite(tables_[i], shards, memory, parallel); });
  std::vector<TableKeys> tables;
  tables.reserve(tables_.size());
  for (const Table& table : tables_) {
    tables.push_back(
        {.spec = &table.spec, .keys = keys[tables.size()], .coarsest = table.coarsest});
  }
  ReadPlan& plan = plan_.emplace(tables, shards);
  const BufferScope scope(memory);
  return plan.ReservePlaces();
}

void JointRead::Assemble(std::span<const Payload> answers, BufferSource* memory,
                         const Parallel& parallel) {
  const BufferScope scope(memory);
  values_ = plan_.value().Assemble(answers, parallel);
  plan_.reset();
}

Payload JointRead::ShareOf(std::span<const TableKeys> tables, size_t index) const {
  Payload share;
  for (const TableKeys& table : tables) {
    const size_t found = IndexOf(table);
    share.push_back(values_[found]);
    if (table.spec->dim() > 0) share.push_back(tables_[found].rows[index]);
  }
  return share;
}

void JointRead::Clear() {
  tables_.clear();
  plan_.reset();
  values_.clear();
}

std::vector<Bytes> PickValues(std::span<const TableKeys> tables, const Payload& share) {
  std::vector<Bytes> values;
  auto part = share.begin();
  for (const TableKeys& table : tables) {
    values.push_back(*part++);
    const size_t dim = table.spec->dim();
    if (dim == 0) continue;
    const float* all = values.back().As<float>().data();
    const std::span<const uint32_t> rows = part++->As<uint32_t>();
    const Buffer picked(rows.size() * dim * sizeof(float));
    std::array<const float*, kBatchRows> batch;
    for (size_t done = 0; done < rows.size(); done += kBatchRows) {
      const size_t count = std::min(kBatchRows, rows.size() - done);
      for (size_t i = 0; i < count; ++i) batch[i] = all + rows[done + i] * dim;
      GatherRows({batch.data(), count}, dim, picked.As<float>().data() + done * dim);
    }
    values.back() = picked.Share();
  }
  return values;
}

}  // namespace paceline
