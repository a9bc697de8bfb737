#pragma once

#include <map>
#include <optional>
#include <vector>

#include "client/driver.h"
#include "client/neighbours/shared_values.h"
#include "core/model/read_plan.h"
#include "core/protocol/client/row_cache.h"
#include "paceline/paceline.h"

namespace paceline {

struct Read::State {
  std::map<TableId, Bytes> values;
  std::map<TableId, std::shared_ptr<SharedValues>> shared;  // Those that neighbours read too.
  Clock clock = 0;
  int64_t bound = 0;
  Freshness freshness;
  std::optional<double> hot_progress;  // Of its towers and hot rows, if a preview gave them.
  bool previewed = false;
  bool rounded = false;
};

bool HasValues(const Read::State& read);
// Sparse rows, as a read or a fetch gives them, are its own copy.
std::span<float> OwnRows(const Bytes& values);
// One read of two parts, as fresh as the older. A preview counts even if it gave no table of its
// own, since it has refreshed the hot rows of others.
Read::State Merge(Read::State later, Read::State earlier);

// Whether it reads weights that an optimizer trains. Old values of other tables damp no rate.
bool AgesGradients(const TableKeys& table);

// Tables to read, with keys that live as long as this.
struct OwnedKeys {
  std::vector<TableKeys> tables;
  std::vector<std::vector<uint64_t>> keys;

  void Add(TableKeys table, std::vector<uint64_t> table_keys);
  // Those at these positions. A dense table is one row.
  void AddRows(const TableKeys& table, std::span<const uint32_t> rows);
};

Mode ModeOf(int64_t bound);
std::optional<int64_t> PublicBound(int64_t bound);

// Throws InvalidArgument for an unknown table, or one that is named twice.
std::vector<TableKeys> Resolve(Driver& driver, const std::vector<Query>& queries);
std::vector<TableKeys> Resolve(const std::vector<Query>& queries,
                               const std::function<const pb::TableSpec&(const Table&)>& spec_of);

uint32_t ShardsAt(Driver& driver, Version pinned);  // See Reader::ShardsAt.
ReadResult AwaitRead(Driver& driver, uint64_t id, Deadline deadline);
void ThrowIfRefused(const ReadResult& result);

// kLater only prepares a read, so that any thread can send it while it has the driver's lock.
enum class Sent : uint8_t { kNow, kLater };

// A read on its way to the shards. Destroying it cancels it.
class PendingRead {
 public:
  struct Answer {
    std::vector<Bytes> values;  // For each table, in order.
    std::vector<std::optional<pb::ReadReply>> replies;
  };

  // The keys must outlive it. An observer gives no clock, and may name a pinned version.
  PendingRead(Driver& driver, std::span<const TableKeys> tables, std::optional<Clock> clock,
              Version pinned = 0, Sent sent = Sent::kNow, MemberId member = 0);
  PendingRead(const PendingRead&) = delete;
  PendingRead& operator=(const PendingRead&) = delete;
  ~PendingRead();

  void Send(Session& session, bool of_observer = false);
  // Can be called again after Unavailable or Interrupted.
  Answer Wait(Deadline deadline);

 private:
  Driver& driver_;
  std::vector<TableKeys> tables_;
  ReadPlan plan_;
  std::optional<Clock> clock_;
  MemberId member_;
  Version pinned_;
  bool of_observer_ = false;
  Places places_;
  std::optional<uint64_t> id_;  // None if no shard is needed, and once the result is in.
  ReadResult result_;
};

// An answer fitted neither the servers' memory nor the time that rounds wait for it.
struct ReadTooSlow : Error {
  using Error::Error;
};

// An observer's read from the shards. `bound` is reported if no shard tells the clock's own.
Read::State ReadAfresh(Driver& driver, std::span<const TableKeys> tables,
                       std::optional<Clock> clock, int64_t bound, Deadline deadline,
                       Version pinned = 0);

// The same, from an answer that is in hand.
Read::State StateOf(Driver& driver, std::span<const TableKeys> tables, PendingRead::Answer answer,
                    std::optional<Clock> clock, int64_t bound);

// What a read that asked no shard reports.
Freshness FreshnessOfView(Driver& driver);

}  // namespace paceline
