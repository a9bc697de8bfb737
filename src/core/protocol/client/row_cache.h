#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "core/model/read_plan.h"
#include "core/model/slice.h"
#include "core/protocol/wire/message.h"

namespace paceline {

// What some values are sure to hold. Shards may answer one read at different versions.
struct Freshness {
  Version version = 0;
  Clock minimum = 0;
  double progress = 0;
};

// Lowers `all` to what holds for `part` too.
void Include(std::optional<Freshness>& all, const std::optional<Freshness>& part);

// None if no shard was asked.
std::optional<Freshness> FreshnessOf(std::span<const std::optional<pb::ReadReply>> replies);

// Whether values with this minimum, which a worker asked for at an earlier clock of its own, are
// new enough for its read at `clock` under `bound`.
bool IsWithinBound(Clock minimum, Clock asked_at, Clock clock, int64_t bound);

// Rows that one worker fetched earlier, and the rules for when they may stand in for a read.
// Until the first Insert it keeps nothing, so a worker that only reads afresh pays nothing for it.
// Short of memory, Insert and NotePush give up every row, and do not throw.
class RowCache {
 public:
  static constexpr size_t kDefaultBytes = size_t{256} << 20;
  // Async has no bound to age rows out, so they serve this many of the reader's clocks.
  static constexpr Clock kAsyncAge = 3;

  // The worker at the time of use.
  struct Reader {
    MemberId member = 0;
    Clock clock = 0;
    int64_t bound = 0;  // Of `clock`.
    // The member's steps below this clock are acknowledged. If that is unknown, no row is served.
    std::optional<Clock> saved_below = 0;
    uint32_t live_workers = 1;
  };

  // When rows were asked for.
  struct Request {
    MemberId member = 0;
    Clock clock = 0;
  };

  struct Found {
    Buffer values;                       // A row for each key. Missing rows are left unwritten.
    std::vector<uint32_t> missing;       // Their positions. A dense table is one row.
    std::optional<Freshness> freshness;  // None if no row was found.
  };

  explicit RowCache(size_t max_bytes = kDefaultBytes) : max_bytes_(max_bytes) {}

  // Keeps one table's part of an answered read.
  void Insert(const TableKeys& table, std::span<const float> values, const Request& request,
              std::span<const std::optional<pb::ReadReply>> replies);
  // The worker must report every step that it pushes.
  void NotePush(MemberId member, Clock clock, std::span<const TableRows> updates);
  // Gives up every row. Answers to earlier requests must not be inserted afterwards.
  void Clear();

  // Finds the rows that may serve the reader.
  Found Find(const TableKeys& table, const Reader& reader);

  size_t bytes() const { return bytes_; }

 private:
  // One table's rows from one read or one push.
  struct Rows {
    Rows(const pb::TableSpec& spec, std::span<const uint64_t> row_keys,
         std::span<const float> row_values);
    size_t bytes() const;

    TableId table;
    size_t width;
    std::vector<uint64_t> keys;
    std::vector<float> values;  // Empty for a push that cannot be overlaid.
  };

  struct Batch {
    Rows rows;
    Freshness freshness;
    Clock asked_at = 0;
    Clock holds_below = 0;  // Every row holds the member's steps below this clock,
    Clock lacks_from = 0;   // and came without those from this clock on.
    int settled = 0;        // How many of those its rows have been brought up to date with.
  };

  struct Place {
    Batch* batch = nullptr;
    size_t row = 0;
  };

  struct OwnStep {
    Clock clock = 0;
    std::vector<Rows> updates;
  };

  static bool MayServe(const Batch& batch, const Reader& reader);
  // Returns false if `member` is an incarnation that has been succeeded.
  bool FollowMember(MemberId member);
  void MakeRoomInIndex(size_t rows);
  void SettleOldestStep();
  void Settle(const Rows& update, Clock clock);
  void ForgetOldestStep();
  void EvictOldestBatch();
  void Shrink();

  size_t max_bytes_;
  size_t bytes_ = 0;
  bool in_use_ = false;
  MemberId member_ = 0;
  Clock forgotten_below_ = 0;  // Rows that lack an own step below this clock cannot be mended.
  std::deque<Batch> batches_;  // Oldest first.
  std::deque<OwnStep> own_steps_;
  absl::flat_hash_map<std::pair<TableId, uint64_t>, Place> index_;
};

}  // namespace paceline
