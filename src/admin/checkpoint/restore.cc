#include "admin/checkpoint/restore.h"

#include <algorithm>
#include <deque>
#include <future>
#include <numeric>
#include <thread>

#include "client/operator.h"
#include "core/model/footprint.h"
#include "core/protocol/client/restore_script.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/ledger/tables.h"
#include "core/protocol/timing/views.h"
#include "runtime/config/job.h"

namespace paceline {
namespace {

// So that reading, sending, logging and applying overlap.
constexpr size_t kUploadsInFlight = 3;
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

}  // namespace

Undone RestoreCheckpoint(const Checkpoint& checkpoint, const JobAccess& access, RestoreInto into) {
  const auto hold = into == RestoreInto::kEmptyJob ? nullptr : checkpoint.HoldForRollback();
  Operator job(access.path);
  job.Barrier(access.timeout);  // The job file may have another number of shards.
  // Damage, and want of room, must show before the job is touched.
  Footprint footprint(job.shards());
  const VisitSection measure = std::bind_front(&Footprint::Add, &footprint);
  checkpoint.ForEachSection(measure, measure);
  pb::LedgerState ledger = checkpoint.ledger();
  AddForebear(checkpoint.index().job_id(), *ledger.mutable_forebears());
  const Job file = LoadJob(access.path);
  const std::string& saved_by = checkpoint.index().job_id();
  const bool is_own =
      saved_by == file.credentials.job_id || std::ranges::count(file.former_ids, saved_by) > 0;
  const RestoreScript script(
      {checkpoint.id(), ledger,
       footprint.OnFullestShard() + Unevenness(checkpoint.catalog(), job.shards()),
       std::bind_front(&Checkpoint::ForEachSection, &checkpoint)},
      {.shards = job.shards(),
       .replace = into != RestoreInto::kEmptyJob,
       .keeps_through = is_own ? ledger.version() : 0,
       .undo_ended = into == RestoreInto::kAnyJob});

  const auto run = [&](pb::Command command, std::vector<Payload> upload) {
    command.set_author(access.author);
    return job.Run(std::move(command), access.timeout, std::move(upload));
  };
  std::deque<std::future<pb::Outcome>> in_flight;
  const auto settle_all_but = [&](size_t count) {
    for (; in_flight.size() > count; in_flight.pop_front()) in_flight.front().get();
  };
  const auto send = [&](pb::Command command, std::vector<Payload> upload) {
    settle_all_but(kUploadsInFlight - 1);
    in_flight.push_back(std::async(std::launch::async, run, std::move(command), std::move(upload)));
  };
  // With a slice for every shard, it cannot run before each primary has taken one from this
  // machine.
  const pb::Outcome begun =
      run(script.first_command(), std::vector(job.shards(), SliceWithoutSections()));
  const Time leases_end = std::chrono::steady_clock::now() + kViewLease;
  script.SendTheRest(begun, {send, [&] { settle_all_but(0); }});
  if (into != RestoreInto::kEmptyJob) std::this_thread::sleep_until(leases_end);
  Undone undone;
  undone.ended_workers.assign(begun.ended_workers().begin(), begun.ended_workers().end());
  for (const pb::TakenFile& file : begun.undone_files()) {
    undone.files[file.pass()].push_back(FileNameOf(file.name()));
  }
  return undone;
}

}  // namespace paceline
