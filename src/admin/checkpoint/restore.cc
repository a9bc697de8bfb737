#include "admin/checkpoint/restore.h"

#include <deque>
#include <future>

#include "client/operator.h"
#include "core/protocol/client/restore_script.h"

namespace paceline {
namespace {

// So that reading, sending, logging and applying overlap.
constexpr size_t kUploadsInFlight = 3;

}  // namespace

void RestoreCheckpoint(const Checkpoint& checkpoint, const JobAccess& access, RestoreInto into) {
  Operator job(access.path);
  uint64_t bytes = 0;
  // Damage must show before the job is touched.
  checkpoint.ForEachSection([&](const Section& section) { bytes += section.bytes(); });
  const RestoreScript script({checkpoint.id(), checkpoint.ledger(), bytes,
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
  script.SendTheRest(run(script.first_command(), {}), {send, [&] { settle_all_but(0); }});
}

}  // namespace paceline
