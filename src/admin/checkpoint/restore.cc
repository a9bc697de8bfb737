#include "admin/checkpoint/restore.h"

#include <algorithm>
#include <deque>
#include <future>
#include <thread>

#include "client/operator.h"
#include "core/model/footprint.h"
#include "core/protocol/client/restore_script.h"
#include "core/protocol/ledger/pass_files.h"
#include "core/protocol/timing/views.h"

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

}  // namespace

UndoneFiles RestoreCheckpoint(const Checkpoint& checkpoint, const JobAccess& access,
                              RestoreInto into) {
  Operator job(access.path);
  // Damage, and want of room, must show before the job is touched.
  Footprint footprint(job.shards());
  const VisitSection measure = std::bind_front(&Footprint::Add, &footprint);
  checkpoint.ForEachSection(measure, measure);
  pb::LedgerState ledger = checkpoint.ledger();
  AddForebear(checkpoint.index().job_id(), *ledger.mutable_forebears());
  const RestoreScript script({checkpoint.id(), ledger, footprint.OnFullestShard(),
                              std::bind_front(&Checkpoint::ForEachSection, &checkpoint)},
                             {.shards = job.shards(), .replace = into == RestoreInto::kAnyJob});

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
  const pb::Outcome begun = run(script.first_command(), {});
  const Time leases_end = std::chrono::steady_clock::now() + kViewLease;
  script.SendTheRest(begun, {send, [&] { settle_all_but(0); }});
  if (into == RestoreInto::kAnyJob) std::this_thread::sleep_until(leases_end);
  UndoneFiles undone;
  for (const pb::TakenFile& file : begun.undone_files()) {
    undone[file.pass()].push_back(FileNameOf(file.name()));
  }
  return undone;
}

}  // namespace paceline
