#include "core/protocol/replica/archive.h"

#include <algorithm>
#include <utility>

#include "core/protocol/wire/capacity.h"

namespace paceline {
namespace {

// Counting each record as a block at least also bounds how many a restart must replay.
constexpr size_t kLeastCost = 4096;
size_t CostOf(const Payload& record) { return std::max<size_t>(SizeOf(record), kLeastCost); }

pb::LogEntry EntryOf(const Payload& record) {
  if (record.empty()) throw InvalidArgument("a log record is empty");
  return Parse<pb::LogEntry>(record[0]);
}

// The log also holds rounds that were abandoned, so the committed ones are picked by their ids.
std::vector<RoundPtr> ReadRounds(Disk& disk, Version after, const std::vector<RoundId>& ids,
                                 size_t max_bytes) {
  std::vector<RoundPtr> rounds;
  size_t bytes = 0;
  disk.ScanLog(after, [&](const Payload& record) {
    for (RoundPtr& round : DecodeRounds(EntryOf(record).rounds(), std::span(record).subspan(1))) {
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

void Archive::Replay(const std::function<void(const pb::LogEntry&, std::vector<RoundPtr>)>& visit) {
  disk_.ReadLog([&](const Payload& record) {
    const pb::LogEntry entry = EntryOf(record);
    visit(entry, DecodeRounds(entry.rounds(), std::span(record).subspan(1)));
    logged_bytes_ += CostOf(record);
  });
}

void Archive::Append(const std::vector<RoundPtr>& rounds, Done done) {
  pb::LogEntry entry;
  *entry.mutable_promise() = promise_;
  entry.set_committed_round(ledger_.round());
  if (ledger_.state().has_squares()) *entry.mutable_committed_squares() = ledger_.state().squares();
  Payload record(1);
  EncodeRounds(rounds, *entry.mutable_rounds(), record);
  record[0] = Serialize(entry);
  Version needed_until = ledger_.version() + 1;
  for (const RoundPtr& round : rounds) needed_until = std::max(needed_until, round->version());

  const size_t bytes = CostOf(record);
  if (queued_bytes_ == 0) busy_since_ = host_.Now();
  queued_bytes_ += bytes;
  host_.Run(
      Lane::kLog,
      [this, needed_until, record = std::move(record)] { disk_.Append(needed_until, record); },
      [this, bytes, done = std::move(done)] {
        busy_time_ += host_.Now() - std::exchange(busy_since_, host_.Now());
        queued_bytes_ -= bytes;
        logged_bytes_ += bytes;
        if (done) done();
      });
}

void Archive::AfterAppends(Done done) {
  const auto nothing = [] {};
  host_.Run(Lane::kLog, nothing, std::move(done));
}

void Archive::OnCommitted() {
  committed_.push_back(ledger_.round());
  if (ledger_.state().has_squares()) squares_[ledger_.version()] = ledger_.state().squares();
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
  host_.Run(
      Lane::kLog,
      [this, version, max_bytes, rounds, ids = std::vector(first, first + count)] {
        *rounds = ReadRounds(disk_, version, ids, max_bytes);
      },
      [rounds, done = std::move(done)] { done(*rounds); });
}

void Archive::Restart() {
  dropped_through_ = ledger_.version();
  committed_.clear();
  squares_.clear();
  covered_.reset();
}

void Archive::TrimLog(Version needed_after, const pb::Capacity& capacity) {
  if (!covered_) return;
  const bool full = capacity.has_disk() && logged_bytes_ - logged_at_drop_ >
                                               LogCapacity(served_.summary().bytes, capacity);
  if (needed_after >= covered_->version || full) DropCovered();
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
  const size_t tables = served_.summary().bytes;
  size_t limit = std::max(config_.min_log_bytes, 3 * tables);
  if (capacity.has_disk()) {
    const size_t put_off = std::max(limit, std::min(12 * tables, kQuicklyReplayed));
    limit =
        std::min(put_off, LogCapacity(tables, capacity) / 3 * 2);  // The rest is for staggering.
  }
  // Replicas log the same bytes, so each has its own limit, or all would write at once.
  const size_t staggered = limit + limit / 16 * (HashOf(config_.node.name()) % 8);
  if (!snapshotting_ && logged_bytes_ - logged_at_snapshot_ >= staggered) Snapshot([] {});
}

void Archive::Snapshot(Done done) {
  DropCovered();
  snapshotting_ = true;
  logged_at_snapshot_ = logged_bytes_;
  served_.Freeze(ledger_, [this, done = std::move(done)](Image image) {
    const Version version = image.version;
    host_.Run(
        Lane::kSnapshot, [this, image = std::move(image)] { disk_.WriteSnapshot(image.pieces); },
        [this, version, done] {
          snapshotting_ = false;
          covered_ = {version, logged_at_snapshot_};
          done();
        });
  });
}

void Archive::Install(std::shared_ptr<const ImageLoader> image, Done done) {
  const Version version = image->ledger().version();
  host_.Run(
      Lane::kSnapshot,
      [this, image = std::move(image)] { disk_.WriteSnapshot(image->Freeze().pieces); },
      [this, version, done = std::move(done)] {
        done();
        logged_at_drop_ = logged_at_snapshot_ = logged_bytes_;
        DropLogThrough(version);
      });
}

void Archive::DropLogThrough(Version version) {
  for (; dropped_through_ < version; ++dropped_through_) committed_.pop_front();
  squares_.erase(squares_.begin(), squares_.upper_bound(version));
  Append({}, nullptr);  // The promise is in the log alone, so a copy must outlive the cut.
  const auto drop = [this, version] { disk_.DropThrough(version); };
  host_.Run(Lane::kLog, drop, nullptr);
}

}  // namespace paceline
