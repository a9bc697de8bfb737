#include "nodes/replica/loading_reporter.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <cstdlib>
#include <mutex>

#include "core/protocol/timing/replication.h"
#include "runtime/net/network.h"
#include "runtime/net/process.h"

namespace paceline {
namespace {

// False as soon as a stop is asked for.
bool Sleep(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, timing::kLoadingReportGap,
                                                 [&] { return stop.stop_requested(); });
}

// A load can take minutes. The replica has nothing yet that its disk lacks, so it need not finish.
void ExitIfTold() {
  if (!WaitForStopSignal(Duration::zero())) return;
  spdlog::info("stopping before it has loaded its disk");
  std::_Exit(0);
}

void Report(const std::stop_token& stop, const Job& job, Peer self, pb::Loading loading,
            const FolderDisk& disk) {
  if (!Sleep(stop)) return;
  spdlog::info("loading {} MB from its disk", loading.total_bytes() / 1'000'000);
  // The replica's own network stays shut, since clients would wait for its answers.
  Network network({.credentials = job.credentials, .role = Role::kNode, .self = self});
  const std::vector<pb::Node> coordinators = job.CoordinatorNodes();
  for (const pb::Node& node : coordinators) network.Introduce(node);
  network.Start({});
  do {
    ExitIfTold();
    loading.set_bytes(disk.loaded_bytes());
    Message message;
    *message.envelope.mutable_loading() = loading;
    for (const pb::Node& node : coordinators) network.Send(PeerOfNode(node.name()), message);
  } while (Sleep(stop));
}

}  // namespace

LoadingReporter::LoadingReporter(const Job& job, const ServerSpec& spec, uint64_t boot,
                                 const FolderDisk& disk) {
  pb::Loading loading;
  loading.set_boot(boot);
  loading.set_total_bytes(disk.StoredBytes());
  thread_ = std::jthread(Report, std::cref(job), PeerOfNode(spec.name), loading, std::cref(disk));
}

}  // namespace paceline
