#include "admin/checkpoint/restore.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <mutex>
#include <numeric>
#include <thread>

#include "client/operator.h"
#include "core/base/task_pool.h"
#include "core/model/footprint.h"
#include "core/protocol/client/restore_script.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/tables.h"
#include "core/protocol/timing/views.h"
#include "runtime/config/job.h"

namespace paceline {
namespace {

// Each takes a shard of the checkpoint at a time, and has an upload in flight.
constexpr uint32_t kMostReaders = 8;
// So that reading, sending, logging and applying overlap.
constexpr size_t kMoreUploadsInFlight = 2;
constexpr int kForebearsKept = 256;

void AddForebear(const std::string& job, google::protobuf::RepeatedPtrField<std::string>& jobs) {
  if (std::ranges::count(jobs, job) > 0) return;
  if (jobs.size() == kForebearsKept) jobs.DeleteSubrange(0, 1);
  *jobs.Add() = job;
}

// What the fullest shard holds of the dense tables beyond the mean.
uint64_t Unevenness(const Catalog& catalog, uint32_t shards) {
  std::vector<uint64_t> bytes(shards);
  for (uint32_t shard = 0; shard < shards; ++shard) {
    for (const auto& [id, spec] : catalog) bytes[shard] += DenseBytesOn(spec, {shard, shards});
  }
  return std::ranges::max(bytes) - std::reduce(bytes.begin(), bytes.end()) / shards;
}

// Commands that are on their way. Any thread may add one. After a failure, every call throws that.
class InFlight {
 public:
  explicit InFlight(size_t most) : most_(most) {}

  void Add(std::function<void()> run) {
    const std::scoped_lock lock(mutex_);
    SettleAllBut(most_ - 1);
    commands_.push_back(std::async(std::launch::async, std::move(run)));
  }
  void Settle() {
    const std::scoped_lock lock(mutex_);
    SettleAllBut(0);
  }

 private:
  void SettleAllBut(size_t count) {
    for (; commands_.size() > count; commands_.pop_front()) commands_.front().get();
  }

  size_t most_;
  std::mutex mutex_;
  std::deque<std::shared_future<void>> commands_;
};

}  // namespace

Undone RestoreCheckpoint(const Checkpoint& checkpoint, const JobAccess& access, RestoreInto into) {
  const auto hold = into == RestoreInto::kEmptyJob ? nullptr : checkpoint.HoldForRollback();
  Operator job(access.path);
  job.Barrier(access.timeout);  // The job file may have another number of shards.
  // Damage, and want of room, must show before the job is touched.
  Footprint footprint(job.shards());
  const uint32_t threads = std::min({kMostReaders, checkpoint.shards(), job.shards()});
  TaskPool readers("restore", threads - 1);
  const auto for_each_section = [&](const VisitSection& tables, const VisitSection& archive) {
    std::atomic<bool> has_failed = false;
    readers.ForEach(checkpoint.shards(), [&](size_t shard) {
      if (has_failed) return;
      absl::Cleanup note_failure = [&] { has_failed = true; };
      checkpoint.ForEachSectionOf(shard, tables, archive);
      std::move(note_failure).Cancel();
    });
  };
  std::mutex footprint_mutex;
  const VisitSection measure = [&](const Section& section) {
    const std::scoped_lock lock(footprint_mutex);
    footprint.Add(section);
  };
  for_each_section(measure, measure);
  pb::LedgerState ledger = checkpoint.ledger();
  AddForebear(checkpoint.index().job_id(), *ledger.mutable_forebears());
  const Job file = LoadJob(access.path);
  const std::string& saved_by = checkpoint.index().job_id();
  const bool is_own =
      saved_by == file.credentials.job_id || std::ranges::count(file.former_ids, saved_by) > 0;
  const RestoreScript script(
      {checkpoint.id(), ledger,
       footprint.OnFullestShard() + Unevenness(checkpoint.catalog(), job.shards()),
       for_each_section},
      {.shards = job.shards(),
       .replace = into != RestoreInto::kEmptyJob,
       .keeps_through = is_own ? ledger.version() : 0,
       .undo_ended = into == RestoreInto::kAnyJob});

  const auto run = [&](pb::Command command, std::vector<Payload> upload) {
    command.set_author(access.author);
    return job.Run(std::move(command), access.timeout, std::move(upload));
  };
  InFlight in_flight(threads + kMoreUploadsInFlight);
  const auto send = [&](pb::Command command, std::vector<Payload> upload) {
    in_flight.Add([&run, command = std::move(command), upload = std::move(upload)]() mutable {
      run(std::move(command), std::move(upload));
    });
  };
  // With a slice for every shard, it cannot run before each primary has taken one from this
  // machine.
  const pb::Outcome begun =
      run(script.first_command(), std::vector(job.shards(), SliceWithoutSections()));
  const Time leases_end = std::chrono::steady_clock::now() + kViewLease;
  script.SendTheRest(begun, {send, [&] { in_flight.Settle(); }});
  if (into != RestoreInto::kEmptyJob) std::this_thread::sleep_until(leases_end);
  Undone undone;
  undone.shards = job.shards();
  undone.ended_workers.assign(begun.ended_workers().begin(), begun.ended_workers().end());
  for (const pb::TakenFile& file : begun.undone_files()) {
    undone.files[file.pass()].push_back(FileNameOf(file.name()));
  }
  for (const pb::TakenFile& each : begun.excluded_files()) {
    undone.excluded[each.pass()].push_back(each.path());
  }
  return undone;
}

}  // namespace paceline
