#include "core/protocol/client/restore_script.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "core/protocol/client/command_queue.h"
#include "core/protocol/ledger/pass_queue.h"
#include "core/protocol/ledger/restored_versions.h"
#include "core/protocol/ledger/settings.h"

namespace paceline {
namespace {

constexpr int kRecordsInCommand = 256;
// Of the first command, unless what cannot go to the archive is more.
constexpr size_t kBytesInCommand = kMaxCommandBytes * 2 / 3;

pb::WorkerRecord PositionOf(const pb::WorkerRecord& worker) {
  pb::WorkerRecord position;
  position.set_name(worker.name());
  position.set_member(worker.member());
  position.set_default_name(worker.default_name());
  // The archive keeps no default name that has left.
  position.set_state(worker.default_name() ? pb::WorkerRecord::DEAD : pb::WorkerRecord::LEFT);
  if (worker.has_cursor()) position.set_cursor(worker.cursor());
  position.set_trained_below(worker.trained_below());
  position.set_trained_by(worker.trained_by());
  position.set_own_batch_version(worker.own_batch_version());
  if (worker.has_part()) *position.mutable_part() = worker.part();
  return position;
}

// Shares go back to their passes, and only names that can be resumed stay. Those include any whose
// process may still be in its loop: its job may be rolled back to a checkpoint of this one's too.
void EndMemberships(pb::LedgerState& saved, bool is_rollback) {
  std::map<std::string_view, pb::PassRecord*> passes;
  for (pb::PassRecord& pass : *saved.mutable_passes()) {
    passes[pass.name()] = &pass;
    pass.clear_permits();  // It may go to the archive, and not through the ledger.
  }
  google::protobuf::RepeatedPtrField<pb::WorkerRecord> resumable;
  for (pb::WorkerRecord& worker : *saved.mutable_workers()) {
    if (const auto pass = passes.find(worker.pass()); pass != passes.end()) {
      ReturnShare(*pass->second, *worker.mutable_share());
    }
    const bool may_loop = worker.trained_below() > 0 && !IsPasserBy(worker);
    if (worker.default_name() && !is_rollback) worker.clear_cursor();
    if ((worker.has_cursor() && !worker.default_name()) || may_loop) {
      *resumable.Add() = PositionOf(worker);
    }
  }
  *saved.mutable_workers() = std::move(resumable);
}

// Returns how many names have one. A restored ledger takes no others, so those must be archived.
int PutCursorsLast(pb::LedgerState& saved) {
  auto& workers = *saved.mutable_workers();
  const auto lacks_cursor = [](const pb::WorkerRecord& worker) { return !worker.has_cursor(); };
  const auto first = std::stable_partition(workers.begin(), workers.end(), lacks_cursor);
  return static_cast<int>(workers.end() - first);
}

// Returns how many it moved.
template <typename Record>
uint64_t MoveOldest(google::protobuf::RepeatedPtrField<Record>& records, int kept,
                    std::vector<ArchiveEntry>& entries) {
  const int moved = std::max(records.size() - kept, 0);
  std::for_each_n(records.begin(), moved, [&](const Record& record) {
    if (std::optional<ArchiveEntry> entry = EntryOf(record)) entries.push_back(*std::move(entry));
  });
  records.DeleteSubrange(0, moved);
  return moved;
}

// Likewise, of the passes that so many bytes do not hold. The newest stay, and first those with
// items left, since a rollback compares them with the job's.
uint64_t MoveLarge(google::protobuf::RepeatedPtrField<pb::PassRecord>& passes, size_t room,
                   std::vector<ArchiveEntry>& entries) {
  std::set<int, std::greater<>> moved;
  for (const bool is_finished : {false, true}) {
    for (int place = passes.size(); place-- > 0;) {
      if (passes[place].unclaimed().empty() != is_finished) continue;
      if (const size_t bytes = passes[place].ByteSizeLong(); bytes <= room) {
        room -= bytes;
      } else {
        moved.insert(place);
      }
    }
  }
  for (const int place : moved) {
    entries.push_back(EntryOf(passes[place]));
    passes.DeleteSubrange(place, 1);
  }
  return moved.size();
}

// Finds what a checkpoint holds of some names, in its ledger or among its archive's rows.
class PositionFinder {
 public:
  explicit PositionFinder(const google::protobuf::RepeatedPtrField<std::string>& names)
      : names_(names.begin(), names.end()) {
    if (names.empty()) return;
    for (const std::string& name : names) rows_[KeyOfWorker(name)];
    // A default name lies under the member that it had then, which nobody knows any more.
    for (MemberId member = 0; member < kDefaultNameKeys; ++member) rows_[KeyOfDefaultName(member)];
  }

  void Add(const Section& archive) {
    for (size_t i = 0; i < archive.keys.size(); ++i) {
      auto entry = rows_.upper_bound(archive.keys[i]);
      if (entry == rows_.begin()) continue;
      const uint64_t row = archive.keys[i] - (--entry)->first;
      if (row >= kMaxCursorBytes) continue;  // Far past any record's end.
      const std::span<const float> values = archive.Row(i);
      std::vector<float>& floats = entry->second;
      floats.resize(std::max<size_t>(floats.size(), (row + 1) * values.size()));
      std::ranges::copy(values, &floats[row * values.size()]);
    }
  }

  std::vector<pb::WorkerRecord> Finish(const pb::LedgerState& saved) && {
    std::map<std::string, pb::WorkerRecord> latest;
    for (const auto& [key, floats] : rows_) {
      const std::optional<std::string> record = floats.empty() ? std::nullopt : RecordIn(floats);
      pb::WorkerRecord worker;
      if (!record || !worker.ParseFromString(*record)) continue;
      pb::WorkerRecord& position = latest[worker.name()];
      if (worker.member() >= position.member()) position = PositionOf(worker);
    }
    for (const pb::WorkerRecord& worker : saved.workers())
      latest[worker.name()] = PositionOf(worker);
    std::vector<pb::WorkerRecord> positions;
    for (auto& [name, position] : latest) {
      if (names_.contains(name)) positions.push_back(std::move(position));
    }
    return positions;
  }

 private:
  std::set<std::string> names_;
  std::map<ArchiveKey, std::vector<float>> rows_;
};

// Sends rows a round's worth at a time.
class Uploads {
 public:
  Uploads(pb::Command command, const RestoreScript::Target& target, const RestoreScript::Sink& sink,
          Catalog blocked = {})
      : command_(std::move(command)),
        round_bytes_(target.round_bytes),
        sink_(sink),
        slices_(target.shards, std::move(blocked)) {}

  SliceBuilder& WithCapacity() {
    if (slices_.bytes() >= round_bytes_) Flush();
    return slices_;
  }
  void Flush() {
    if (slices_.bytes() > 0) sink_.send(command_, slices_.Finish());
  }

 private:
  pb::Command command_;
  size_t round_bytes_;
  const RestoreScript::Sink& sink_;
  SliceBuilder slices_;
};

// The same for several threads, each of which borrows a builder for a section.
class SharedUploads {
 public:
  explicit SharedUploads(std::function<std::unique_ptr<Uploads>()> make) : make_(std::move(make)) {}

  void Add(const Section& section) {
    std::unique_lock lock(mutex_);
    if (idle_.empty()) idle_.push_back(make_());
    std::unique_ptr<Uploads> uploads = std::move(idle_.back());
    idle_.pop_back();
    lock.unlock();
    uploads->WithCapacity().Add(section);
    lock.lock();
    idle_.push_back(std::move(uploads));
  }
  void Flush() {
    for (const std::unique_ptr<Uploads>& uploads : idle_) uploads->Flush();
  }

 private:
  std::function<std::unique_ptr<Uploads>()> make_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Uploads>> idle_;
};

}  // namespace

RestoreScript::RestoreScript(Source source, Target target)
    : source_(std::move(source)), target_(target) {
  pb::Command::Restore& restore = *first_.mutable_restore();
  restore.set_checkpoint(source_.id);
  restore.set_replace(target_.replace);
  restore.set_keeps_through(target_.keeps_through);
  restore.set_undo_ended(target_.undo_ended);
  restore.set_shard_bytes(source_.shard_bytes);
  pb::LedgerState& saved = *restore.mutable_begin() = source_.ledger;
  saved.clear_events();
  saved.clear_outcomes();
  saved.clear_ended_members();
  saved.clear_undone_files();
  EndMemberships(saved, target_.replace);
  // A rollback keeps the job's own records of workers, which tell each what became of its steps.
  const int workers_kept = target_.replace ? 0 : std::min(PutCursorsLast(saved), kRecordsInCommand);
  saved.set_archived_workers(saved.archived_workers() +
                             MoveOldest(*saved.mutable_workers(), workers_kept, overflow_));
  saved.set_archived_passes(saved.archived_passes() +
                            MoveOldest(*saved.mutable_passes(), kRecordsInCommand, overflow_));
  size_t rest = first_.ByteSizeLong();
  for (const pb::PassRecord& pass : saved.passes()) rest -= pass.GetCachedSize();
  const size_t room = kBytesInCommand - std::min(rest, kBytesInCommand);
  saved.set_archived_passes(saved.archived_passes() +
                            MoveLarge(*saved.mutable_passes(), room, overflow_));
}

std::string RestoreScript::SizeError(const pb::LedgerState& ledger) {
  return CommandSizeError(RestoreScript({.ledger = ledger}, {}).first_command());
}

void RestoreScript::SendTheRest(const pb::Outcome& begun, const Sink& sink) const {
  pb::Command command;
  command.mutable_restore()->set_checkpoint(source_.id);
  command.mutable_restore()->set_began_at(begun.restore_began_at());
  pb::Command for_archive = command;
  for_archive.mutable_restore()->set_archive(true);

  Catalog blocked;
  for (const pb::TableRecord& table : source_.ledger.tables()) {
    if (table.spec().has_blocks()) blocked[TableIdOf(table.spec().name())] = table.spec();
  }
  SharedUploads tables([&] { return std::make_unique<Uploads>(command, target_, sink, blocked); });
  Uploads archive(for_archive, target_, sink);
  PositionFinder positions(begun.names());
  // The saved ledger is newer than its archive. Each row is sent with one value only, so that
  // neither an earlier try nor another restore of this checkpoint can put an older one over it.
  absl::flat_hash_set<ArchiveKey> outdated;
  for (const ArchiveEntry& entry : overflow_) {
    for (size_t row = 0; row < RowsOfEntry(entry); ++row) outdated.insert(entry.key + row);
  }
  std::mutex archive_mutex;
  const auto add_archived = [&](const Section& section) {
    const std::scoped_lock lock(archive_mutex);
    positions.Add(section);
    if (section.kind != SectionKind::kSparse) return archive.WithCapacity().Add(section);
    for (size_t row = 0; row < section.rows; ++row) {
      if (outdated.contains(section.keys[row])) continue;
      archive.WithCapacity().AddRow(section.table, section.shape, section.keys[row],
                                    section.Row(row));
    }
  };
  source_.for_each_section([&](const Section& section) { tables.Add(section); }, add_archived);
  tables.Flush();
  for (const ArchiveEntry& entry : overflow_) AddRows(entry, archive.WithCapacity());
  archive.Flush();
  for (pb::WorkerRecord& position : std::move(positions).Finish(source_.ledger)) {
    if (command.restore().positions_size() == kRecordsInCommand) {
      sink.send(command, {});
      command.mutable_restore()->clear_positions();
    }
    *command.mutable_restore()->add_positions() = std::move(position);
  }
  sink.settle();

  std::set<std::string> named(begun.names().begin(), begun.names().end());
  for (const pb::WorkerRecord& worker : first_.restore().begin().workers())
    named.insert(worker.name());
  if (auto batches = BatchesOf(source_.ledger, named))
    *command.mutable_restore()->mutable_batches() = *std::move(batches);
  command.mutable_restore()->set_finish(true);
  sink.send(std::move(command), {});
  sink.settle();
}

}  // namespace paceline
