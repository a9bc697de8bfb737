#include "core/protocol/replica/archive.h"

#include <algorithm>
#include <utility>

#include "core/protocol/timing/replication.h"
#include "core/protocol/wire/capacity.h"
#include "core/protocol/wire/joined_slices.h"

namespace paceline {
namespace {

// Counting each record as a block at least also bounds how many a restart must replay.
constexpr size_t kLeastCost = 4096;
size_t CostOf(const Payload& record) { return std::max<size_t>(SizeOf(record), kLeastCost); }

pb::LogEntry EntryOf(const Payload& record) {
  if (record.empty()) throw InvalidArgument("a log record is empty");
  return Parse<pb::LogEntry>(record[0]);
}

std::vector<RoundPtr> RoundsIn(const pb::LogEntry& entry, const Payload& record) {
  if (entry.has_patch()) return {};
  return DecodeRounds(entry.rounds(), std::span(record).subspan(1));
}

// The log also holds rounds that were abandoned, so the committed ones are picked by their ids.
std::vector<RoundPtr> ReadRounds(Disk& disk, Version after, const std::vector<RoundId>& ids,
                                 size_t max_bytes) {
  std::vector<RoundPtr> rounds;
  size_t bytes = 0;
  disk.ScanLog(after, [&](const Payload& record) {
    for (RoundPtr& round : RoundsIn(EntryOf(record), record)) {
      if (rounds.size() == ids.size() || round->id() != ids[rounds.size()]) continue;
      bytes += CostOf(round->parts);
      rounds.push_back(std::move(round));
    }
    return bytes < max_bytes && rounds.size() < ids.size();
  });
  return rounds;
}

}  // namespace

Archive::Archive(const ReplicaConfig& config, ReplicaHost& host, Disk& disk, const Ledger& ledger,
                 const pb::Promise& promise, ServedShard& served)
    : config_(config),
      host_(host),
      disk_(disk),
      ledger_(ledger),
      promise_(promise),
      served_(served) {}

void Archive::Replay(const std::function<void(const pb::LogEntry&, std::vector<RoundPtr>)>& visit,
                     const std::function<void(RoundId, std::vector<Payload>)>& visit_patch) {
  snapshot_bytes_ = served_.summary().image_bytes();
  disk_.ReadLog([&](const Payload& record) {
    const pb::LogEntry entry = EntryOf(record);
    std::vector<RoundPtr> rounds = RoundsIn(entry, record);
    CountRecord(rounds, CostOf(record));
    visit(entry, std::move(rounds));
    if (const pb::Patch& patch = entry.patch(); entry.has_patch()) {
      visit_patch(patch.since(), SeparateSlices({record.begin() + 1, record.end()}, patch.parts(),
                                                patch.parts_size()));
    }
    logged_bytes_ += CostOf(record);
  });
  unsettled_.SettleThrough(ledger_.version());  // Some may be older than the snapshot.
  unlogged_commit_since_.reset();
}

Version Archive::CountRecord(const std::vector<RoundPtr>& rounds, size_t bytes) {
  Version needed_until = ledger_.version() + 1;
  for (const RoundPtr& round : rounds) needed_until = std::max(needed_until, round->version());
  // The log is dropped from its front.
  const Version dropped_at = std::max(needed_until, kept_.empty() ? 0 : kept_.rbegin()->first);
  kept_[dropped_at] += bytes;
  kept_bytes_ += bytes;
  unsettled_.Add({next_record_++, bytes, dropped_at}, rounds);
  largest_ = std::max(largest_, bytes);
  return needed_until;
}

void Archive::Append(const std::vector<RoundPtr>& rounds, Done done) {
  pb::LogEntry entry;
  *entry.mutable_promise() = promise_;
  entry.set_committed_round(ledger_.round());
  unlogged_commit_since_.reset();
  if (ledger_.state().has_squares()) *entry.mutable_committed_squares() = ledger_.state().squares();
  Payload record(1);
  EncodeRounds(rounds, *entry.mutable_rounds(), record);
  record[0] = Serialize(entry);
  Enqueue(std::move(record), rounds, std::move(done));
}

void Archive::AppendPatch(std::span<const Payload> pieces, Done done) {
  pb::LogEntry entry;
  entry.mutable_patch()->set_since(ledger_.round());
  Payload record = JoinSlices(pieces, *entry.mutable_patch()->mutable_parts());
  record.insert(record.begin(), Serialize(entry));
  Enqueue(std::move(record), {}, std::move(done));
}

void Archive::Enqueue(Payload record, const std::vector<RoundPtr>& rounds, Done done) {
  const size_t bytes = CostOf(record);
  if (queued_bytes_ == 0) busy_since_ = host_.Now();
  queued_bytes_ += bytes;
  unwritten_.push_back({CountRecord(rounds, bytes), std::move(record), std::move(done)});
  if (writes_ == 0) WriteUnwritten();
}

void Archive::WriteUnwritten() {
  if (unwritten_.empty()) return;
  const auto batch = std::make_shared<std::vector<Unwritten>>(std::exchange(unwritten_, {}));
  size_t bytes = 0;
  for (const Unwritten& each : *batch) bytes += CostOf(each.record);
  const auto write = [this, batch] {
    for (Unwritten& each : *batch) {
      const Payload record = std::move(each.record);
      &each == &batch->back() ? disk_.Append(each.needed_until, record)
                              : disk_.AppendAhead(each.needed_until, record);
    }
  };
  ++writes_;
  host_.Run(Lane::kLog, write, [this, batch, bytes] {
    busy_time_ += host_.Now() - std::exchange(busy_since_, host_.Now());
    queued_bytes_ -= bytes;
    logged_bytes_ += bytes;
    if (--writes_ == 0) WriteUnwritten();
    for (const Unwritten& each : *batch) {
      if (each.done) each.done();
    }
  });
}

void Archive::RunOnLog(std::function<void()> work, Done done) {
  WriteUnwritten();
  host_.Run(Lane::kLog, std::move(work), std::move(done));
}

void Archive::AfterAppends(Done done) {
  const auto nothing = [] {};
  RunOnLog(nothing, std::move(done));
}

// Why this can lose nothing that was acknowledged:
//
// - It erases only what the running replica has already forgotten, for the reasons given at
//   Replica::Hold. From then on no vote, promise or answer of this replica has rested on those
//   rounds. So a restart that lacks them says only what the process would have said had it lived.
// - Those reasons hold whether or not the rival reaches this disk. So the room is freed first, and
//   a power cut before the rival is synced leaves a replica that never got either.
// - If a later coordinator goes on from such a round after all, the replica takes it again. It is
//   then written to a new record, ahead of its child, and records are erased by their numbers.
// - A record also holds the promise and the last commit. A newer copy of both is synced first.
void Archive::EraseAbandoned(const pb::Capacity& capacity) {
  std::set<RecordNumber> records =
      unsettled_.WorthErasing(std::min(config_.min_log_bytes, LargeBytes(capacity)));
  if (records.empty()) return;
  Append({}, nullptr);
  const auto erased = std::make_shared<std::set<RecordNumber>>();
  RunOnLog([this, erased, records = std::move(records)] { *erased = disk_.Erase(records); },
           [this, erased] {
             for (const UnsettledRecords::Record& record : unsettled_.OnErased(*erased)) {
               kept_.at(record.dropped_at) -= record.bytes;
               kept_bytes_ -= record.bytes;
             }
           });
}

void Archive::OnCommitted() {
  unsettled_.SettleThrough(ledger_.version());
  committed_.push_back(ledger_.round());
  if (ledger_.state().has_squares()) squares_[ledger_.version()] = ledger_.state().squares();
  if (ledger_.state().quiet_rounds() == 0) unlogged_commit_since_ = host_.Now();
}

void Archive::LogCommitIfDue() {
  if (!unlogged_commit_since_ || writes_ > 0) return;
  if (host_.Now() - *unlogged_commit_since_ >= timing::kLongestUnloggedCommit) Append({}, nullptr);
}

const pb::Squares* Archive::SquaresAt(Version version) const {
  const auto found = squares_.find(version);
  return found == squares_.end() ? nullptr : &found->second;
}

void Archive::ReadAfter(Version version, size_t max_bytes,
                        std::function<void(const std::vector<RoundPtr>&)> done) {
  const auto first = committed_.begin() + static_cast<ptrdiff_t>(version - dropped_through_);
  const auto count = std::min<ptrdiff_t>(committed_.end() - first, max_bytes / kLeastCost);
  const auto rounds = std::make_shared<std::vector<RoundPtr>>();
  RunOnLog(
      [this, version, max_bytes, rounds, ids = std::vector(first, first + count)] {
        *rounds = ReadRounds(disk_, version, ids, max_bytes);
      },
      [rounds, done = std::move(done)] { done(*rounds); });
}

void Archive::Restart() {
  unsettled_.SettleThrough(ledger_.version());
  dropped_through_ = ledger_.version();
  committed_.clear();
  squares_.clear();
  covered_.reset();
}

void Archive::TrimLog(Version needed_after, const pb::Capacity& capacity) {
  if (!covered_) return;
  const bool full = capacity.has_disk() &&
                    logged_bytes_ - logged_at_drop_ > LogCapacity(RoomForSnapshot(), capacity);
  if (needed_after >= covered_->version || full || LacksRoom(capacity)) DropCovered();
}

void Archive::DropCovered() {
  const std::optional<Cut> cut = std::exchange(covered_, std::nullopt);
  if (!cut) return;
  logged_at_drop_ = cut->logged_bytes;
  DropLogThrough(cut->version);
}

void Archive::SnapshotIfDue(const pb::Capacity& capacity) {
  // A snapshot adds to the disk's writes, so it is put off while the log fits and replays quickly.
  constexpr size_t kQuicklyReplayed = size_t{1} << 30;
  const size_t tables = served_.summary().image_bytes();
  size_t limit = std::max(config_.min_log_bytes, 3 * tables);
  const size_t logged = logged_bytes_ - logged_at_snapshot_;
  if (capacity.has_disk()) {
    const size_t put_off = std::max(limit, std::min(12 * tables, kQuicklyReplayed));
    const size_t room = LogCapacity(RoomForSnapshot(), capacity);
    limit = std::min(put_off, room / 3 * 2);  // The rest is for staggering.
    is_tight_ = room / 4 <= kept_bytes_ + LargestRecord();
  }
  // Replicas log the same bytes, so each has its own limit, or all would write at once.
  const auto staggered = [this](uint64_t most) {
    return most + most / 16 * (HashOf(config_.node.name()) % 8);
  };
  const uint64_t work = served_.summary().row_work - work_at_snapshot_;
  const bool replays_slowly =
      config_.can_restart_from_disk &&
      work >= staggered(std::max<uint64_t>(config_.max_replay_work, 2 * tables));
  if (covered_ && LacksRoom(capacity)) DropCovered();
  if (snapshotting_ || RivalsFillLog(capacity)) return;
  if (logged >= staggered(limit) || replays_slowly || LacksRoom(capacity)) Snapshot([] {});
}

// A snapshot would then neither fit nor free them. The next round or commit will.
bool Archive::RivalsFillLog(const pb::Capacity& capacity) const {
  return unsettled_.open_bytes() > RoomForLog(capacity);
}

// Tables may shrink, as at a drop, but their snapshot stays as it is until the next is whole.
size_t Archive::RoomForSnapshot() const {
  return std::max(snapshot_bytes_, served_.summary().image_bytes());
}

// Beside two snapshots.
size_t Archive::RoomForLog(const pb::Capacity& capacity) const {
  if (!capacity.has_disk()) return SIZE_MAX;
  return LongestLog(RoomForSnapshot(), capacity);
}

bool Archive::LacksRoom(const pb::Capacity& capacity) const {
  const bool can_make_room = snapshotting_ || covered_ ||
                             (ledger_.version() > snapshot_version_ && !RivalsFillLog(capacity));
  // Past the limit, the disk has no slack for a round that is larger than any so far.
  const size_t tables = served_.summary().bytes;
  const size_t next = std::max(LargestRecord(), tables > capacity.disk() ? tables : 0);
  return can_make_room && capacity.has_disk() && kept_bytes_ + next > RoomForLog(capacity);
}

bool Archive::IsLarge(const Round& round, const pb::Capacity& capacity) const {
  return SizeOf(round.parts) > LargeBytes(capacity);
}

void Archive::Snapshot(Done done) {
  DropCovered();
  snapshotting_ = true;
  snapshot_version_ = ledger_.version();
  logged_at_snapshot_ = logged_bytes_;
  // Two snapshots may follow one round.
  largest_before_ = std::max(std::exchange(largest_, 0), std::min(largest_before_, kept_bytes_));
  served_.Freeze(ledger_, [this, done = std::move(done)](Image image) {
    const Version version = image.version;
    const size_t bytes = served_.summary().image_bytes();
    snapshot_bytes_ = std::max(snapshot_bytes_, bytes);
    work_at_snapshot_ = served_.summary().row_work;
    WriteSnapshot(
        is_tight_, [image = std::move(image)] { return image.pieces; },
        [this, version, bytes, done] {
          snapshot_bytes_ = bytes;
          snapshotting_ = false;
          served_.Thaw();
          covered_ = {version, logged_at_snapshot_};
          done();
        });
  });
}

void Archive::Install(std::shared_ptr<const ImageLoader> image, Done done) {
  const Version version = image->ledger().version();
  const size_t bytes = image->shard()->bytes() + image->shard()->held_bytes();
  WriteSnapshot(
      /*frees_spares=*/true, [image = std::move(image)] { return image->Freeze().pieces; },
      [this, version, bytes, done = std::move(done)] {
        snapshot_bytes_ = bytes;
        done();
        logged_at_drop_ = logged_at_snapshot_ = logged_bytes_;
        work_at_snapshot_ = served_.summary().row_work;
        DropLogThrough(version);
      });
}

void Archive::WriteSnapshot(bool frees_spares, std::function<ShardImage()> image, Done done) {
  auto write = [this, image = std::move(image), done = std::move(done)]() mutable {
    host_.Run(
        Lane::kSnapshot, [this, image = std::move(image)] { disk_.WriteSnapshot(image()); },
        std::move(done));
  };
  const auto make_room = [this, frees_spares] {
    if (frees_spares) disk_.FreeSpares();
  };
  RunOnLog(make_room, std::move(write));  // In any case, so that snapshots keep their order.
}

void Archive::DropLogThrough(Version version) {
  for (; dropped_through_ < version; ++dropped_through_) committed_.pop_front();
  squares_.erase(squares_.begin(), squares_.upper_bound(version));
  Append({}, nullptr);  // The promise is in the log alone, so a copy must outlive the cut.
  for (; !kept_.empty() && kept_.begin()->first <= version; kept_.erase(kept_.begin())) {
    kept_bytes_ -= kept_.begin()->second;
  }
  unsettled_.DropThrough(version);
  const auto drop = [this, version, is_tight = is_tight_] {
    disk_.DropThrough(version);
    if (is_tight) disk_.FreeSpares();
  };
  RunOnLog(drop, nullptr);
}

}  // namespace paceline
