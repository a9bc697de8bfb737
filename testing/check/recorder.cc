#include "testing/check/recorder.h"

#include <algorithm>
#include <set>

#include "core/base/hash.h"
#include "core/model/sharding.h"

namespace paceline::history {
namespace {

constexpr uint32_t kMarkWidth = 2;
// A sum of tokens wanders by 600 times the root of their number, so it stays exact in a float.
constexpr int32_t kLargestToken = 1024;
constexpr int64_t kClockRowsPerRead = 3;
constexpr size_t kKeysPerAudit = 1 << 16;

std::string MarksTable(const Run& run) { return "marks-" + run.name; }

uint64_t RandomSeed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

Mark SessionRow(uint64_t session) {
  Mark row;
  row.set_session(session);
  return row;
}

Mark ClockRow(uint32_t part, int64_t clock) {
  Mark row;
  row.set_part(part);
  row.set_clock(clock);
  return row;
}

uint32_t FirstShardOf(const Mark& row, const Run& run) {
  return run.FirstMarkedShard(row.session() != 0 ? run.part : row.part());
}

// For each row, one key on every marked shard, in the order of the shards.
std::vector<uint64_t> KeysOf(std::span<const Mark> rows, const Table& table, const Run& run) {
  const uint32_t shards = run.marked_shards();
  std::vector<uint64_t> keys(rows.size() * shards);
  auto row_keys = keys.begin();
  for (const Mark& row : rows) {
    uint64_t key = Mix(Mix(Mix(row.session() + 1) + row.part()) + row.clock());
    const uint32_t first = FirstShardOf(row, run);
    for (uint32_t missing = shards; missing > 0; ++key) {
      const uint32_t shard = ShardOfKey(table.id, key, run.shards) - first;
      if (shard >= shards || row_keys[shard] != 0 || key == 0) continue;
      row_keys[shard] = key;
      --missing;
    }
    row_keys += shards;
  }
  return keys;
}

// Shards nearly always agree, so neighbours with the same value share one entry.
void AppendMarks(std::span<const Mark> rows, const Run& run, std::span<const float> values,
                 google::protobuf::RepeatedPtrField<Mark>& marks) {
  auto value = values.begin();
  for (const Mark& row : rows) {
    Mark* mark = nullptr;
    const uint32_t first = FirstShardOf(row, run);
    for (uint32_t shard = first; shard < first + run.marked_shards();
         ++shard, value += kMarkWidth) {
      if (mark == nullptr || mark->steps() != value[0] || mark->tokens() != value[1]) {
        mark = marks.Add();
        *mark = row;
        mark->set_first_shard(shard);
        mark->set_steps(value[0]);
        mark->set_tokens(value[1]);
      }
      mark->set_last_shard(shard);
    }
  }
}

std::vector<Mark> RowsWritten(const Run& run) {
  std::vector<Mark> rows;
  std::set<int64_t> clocks;
  for (const Log& log : Load(run.folder)) {
    if (log.steps.empty() || log.header.part() != run.part) continue;
    rows.push_back(SessionRow(log.header.session()));
    for (const StepEntry& step : log.steps) clocks.insert(step.clock);
  }
  for (const int64_t clock : clocks) rows.push_back(ClockRow(run.part, clock));
  return rows;
}

}  // namespace

Recorder::Recorder(Worker& worker, const Run& run, const std::string& name)
    : run_(run),
      random_(RandomSeed()),
      session_(random_() | 1),
      marks_(worker.sparse(MarksTable(run), kMarkWidth)),
      writer_(run, name, session_) {}

void Recorder::Began(const Step& step) {
  Record record;
  record.mutable_begin()->set_at(Now());
  record.mutable_begin()->set_clock(step.clock());
  record.mutable_begin()->set_bound(step.bound().value_or(-1));
  writer_.Append(record);
}

uint32_t Recorder::OtherPartFor(int64_t clock) const {
  return (run_.part + 1 + Mix(session_ + clock) % (run_.parts - 1)) % run_.parts;
}

// The reader's own row, and the rows of the newest clocks that the read must hold in full.
std::vector<Mark> Recorder::RowsToRead(const Step& step) {
  std::vector<Mark> rows = {SessionRow(session_)};
  const int64_t owed_below = step.bound() ? step.clock() - *step.bound() : min_clock_;
  if (owed_below <= 0) return rows;
  const int64_t first = std::clamp(checked_below_, owed_below - kClockRowsPerRead, owed_below - 1);
  for (int64_t clock = first; clock < owed_below; ++clock) {
    rows.push_back(ClockRow(run_.part, clock));
  }
  if (run_.parts > 1) rows.push_back(ClockRow(OtherPartFor(owed_below - 1), owed_below - 1));
  checked_below_ = owed_below;
  return rows;
}

paceline::Read Recorder::Read(Step& step, std::vector<Query> queries, const ReadOptions& options,
                              const Inspector& inspect) {
  Poll();
  const std::vector<Mark> rows = RowsToRead(step);
  const std::vector<uint64_t> keys = KeysOf(rows, marks_, run_);
  queries.push_back({marks_, keys});

  Record record;
  history::Read& entry = *record.mutable_read();
  entry.set_asked_at(Now());
  paceline::Read read = step.read(queries, options);
  entry.set_answered_at(Now());
  entry.set_clock(read.clock());
  entry.set_bound(read.bound().value_or(-1));
  entry.set_min_clock(read.min_clock());
  AppendMarks(rows, run_, read[marks_], *entry.mutable_marks());
  if (inspect) entry.set_wrong_value(inspect(read));
  writer_.Append(record);
  min_clock_ = read.min_clock();
  return read;
}

void Recorder::Prefetch(Worker& worker, std::vector<Query> queries) {
  std::vector<Mark> rows = {SessionRow(session_)};
  // Several, since the next step may skip clocks or have a tighter bound.
  for (int64_t clock = checked_below_; clock < checked_below_ + kClockRowsPerRead; ++clock) {
    rows.push_back(ClockRow(run_.part, clock));
  }
  if (run_.parts > 1) rows.push_back(ClockRow(OtherPartFor(checked_below_), checked_below_));
  const std::vector<uint64_t> keys = KeysOf(rows, marks_, run_);
  queries.push_back({marks_, keys});
  worker.prefetch(queries);
}

Ticket Recorder::Push(Step& step, std::vector<Update> updates, const PushOptions& options) {
  Poll();
  const int32_t token = std::uniform_int_distribution(-kLargestToken, kLargestToken)(random_);
  const std::vector<uint64_t> keys =
      KeysOf(std::array{SessionRow(session_), ClockRow(run_.part, step.clock())}, marks_, run_);
  std::vector<float> values(keys.size() * kMarkWidth, 1);
  for (size_t i = 1; i < values.size(); i += kMarkWidth) values[i] = static_cast<float>(token);
  updates.push_back({marks_, keys, values});

  Record record;
  record.mutable_push()->set_token(token);
  record.mutable_push()->set_examples(options.examples.value_or(0));
  record.mutable_push()->set_at(Now());
  writer_.Append(record);
  writer_.Flush();
  return pending_.emplace_back(step.push(updates, options));
}

bool Recorder::Poll() {
  const size_t before = pending_.size();
  for (; !pending_.empty(); pending_.pop_front()) {
    const Ticket::Status state = pending_.front().state();
    if (state == Ticket::Status::kPending || state == Ticket::Status::kUnknown) break;
    ++(state == Ticket::Status::kSaved ? acknowledged_ : dropped_);
    Record record;
    record.mutable_fate()->set_saved(state == Ticket::Status::kSaved);
    record.mutable_fate()->set_at(Now());
    writer_.Append(record);
  }
  if (pending_.size() < before) writer_.Flush();
  return !pending_.empty();
}

void Recorder::Settle(Timeout timeout) {
  while (Poll()) {
    try {
      pending_.front().wait(timeout);
    } catch (const StepDropped&) {
      continue;  // Poll writes it down.
    }
  }
}

void RecordAudit(Observer& observer, const Run& run, Timeout timeout) {
  const std::vector<Mark> all_rows = RowsWritten(run);
  if (all_rows.empty()) return;
  const Table marks = observer.table(MarksTable(run), timeout);
  Record record;
  record.mutable_audit()->set_at(Now());
  for (std::span<const Mark> rest = all_rows; !rest.empty();) {
    const auto rows = rest.first(std::min(rest.size(), kKeysPerAudit / run.shards + 1));
    rest = rest.subspan(rows.size());
    const std::vector<uint64_t> keys = KeysOf(rows, marks, run);
    const paceline::Read read = observer.read({{marks, keys}}, timeout);
    AppendMarks(rows, run, read[marks], *record.mutable_audit()->mutable_marks());
  }
  Writer writer(run, "audit");
  writer.Append(record);
  writer.Flush();
}

}  // namespace paceline::history
