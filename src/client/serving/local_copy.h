#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>

#include "core/base/writer_first_mutex.h"
#include "core/model/read_plan.h"
#include "core/model/shard.h"
#include "paceline/serving.h"
#include "runtime/exports/export_format.h"

namespace paceline {

// What the reads of a version report.
struct ServedClocks {
  int64_t clock = 0;
  int64_t minimum = 0;
  int64_t bound = 0;
};

// A job's weights in this process, in shards as on the servers. Readers see only versions that have
// been published, so one thread can write the next one at leisure.
class LocalCopy : public std::enable_shared_from_this<LocalCopy> {
 public:
  explicit LocalCopy(uint32_t shards, bool averaged = false);

  // Whether it takes listings of moving averages, and reads give those.
  size_t shards() const { return parts_.size(); }
  bool averaged() const { return averaged_; }

  // Different shards may be written at once. `catalog` has the tables that the page begins.
  void StartPage(uint32_t shard, const pb::ListPage& page, const Catalog& catalog);
  void Write(uint32_t shard, const Section& section);
  // Makes a version of what has been written, and drops the tables that are not in `catalog`.
  Model Publish(uint64_t version, ServedClocks clocks, Catalog catalog, LearningRates rates);
  // Of the versions that nobody holds any more.
  void FreeUnused();

  std::vector<Bytes> Read(std::vector<TableKeys> tables, uint64_t version) const;
  std::vector<uint64_t> Keys(const pb::TableSpec& table, uint64_t version) const;

 private:
  static constexpr uint64_t kSalt = 0x9e3779b97f4a7c15;  // Any but the servers' 0.

  struct Part {
    explicit Part(ShardIndex index) : shard(index, RunInTurn, kSalt) {}

    mutable WriterFirstMutex mutex;
    Shard shard;
    std::set<TableId> tables;
    AgeClocks clocks;
  };

  bool averaged_;
  std::deque<Part> parts_;
  std::map<uint64_t, std::weak_ptr<const Model::State>> published_;
};

struct Model::State {
  std::shared_ptr<const LocalCopy> copy;
  uint64_t version = 0;
  ServedClocks clocks;
  Catalog catalog;
  LearningRates rates;
  uint64_t serial = ++made;

  static inline std::atomic<uint64_t> made = 0;
};

// Copies the `wanted` tables of an export, or all if that is empty.
Model LoadModel(const std::set<TableId>& wanted, const ExportHead& head,
                const std::function<void(const VisitSection&)>& for_each_section);

}  // namespace paceline
