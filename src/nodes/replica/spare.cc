#include "nodes/replica/spare.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "nodes/replica/self_rescue.h"
#include "runtime/config/files.h"
#include "runtime/metrics/monitor.h"
#include "runtime/net/network.h"
#include "runtime/net/process.h"
#include "runtime/storage/folder_disk.h"

namespace paceline {
namespace {

constexpr Duration kOfferInterval = 100ms;
constexpr int64_t kNoShard = -1;

std::string Describe(const std::string& job_id, uint32_t shard) {
  return fmt::format("format 1: shard {} of job {}\n", shard, job_id);
}

// None if the file is missing or damaged.
std::optional<uint32_t> Recall(const Job& job, const std::filesystem::path& file) {
  if (!exists(file)) return std::nullopt;
  const std::string text = ReadFile(file);
  for (uint32_t shard = 0, shards = job.ShardCount(); shard < shards; ++shard) {
    const auto fits = [&](const std::string& id) { return text == Describe(id, shard); };
    if (fits(job.credentials.job_id) || std::ranges::any_of(job.former_ids, fits)) return shard;
  }
  return std::nullopt;
}

std::optional<uint32_t> Offer(const Job& job, const ServerSpec& spec) {
  std::atomic<int64_t> shard = kNoShard;
  const std::vector<pb::Node> coordinators = job.CoordinatorNodes();
  Message offer;
  *offer.envelope.mutable_spare_offer() = spec.ToProto();
  Network network({.credentials = job.credentials,
                   .role = Role::kNode,
                   .self = PeerOfNode(spec.name),
                   .listen = spec.ListenAddress(),
                   .tick = kOfferInterval});
  for (const pb::Node& node : coordinators) network.Introduce(node);
  const auto on_message = [&](Sender from, const Message& message) {
    if (from.role != Role::kNode || !message.envelope.has_assignment()) return;
    if (message.envelope.assignment().shard() >= job.ShardCount()) {
      throw InvalidArgument("the coordinator's job file has more shards than this spare's");
    }
    shard = message.envelope.assignment().shard();
  };
  const auto on_tick = [&] {
    for (const pb::Node& node : coordinators) network.Send(PeerOfNode(node.name()), offer);
  };
  const Monitor monitor(job, spec, network, [](Metrics&) { return Health{true, "standing by"}; });
  const SelfRescue self_rescue(job, spec.name, /*disk=*/nullptr);
  network.Start({.on_message = on_message, .on_tick = on_tick});
  spdlog::info("standing by as a spare on {}", spec.ListenAddress());
  while (shard == kNoShard) {
    if (WaitForStopSignal(kOfferInterval)) return std::nullopt;
  }
  return shard;
}

}  // namespace

std::optional<uint32_t> AwaitShard(const Job& job, const ServerSpec& spec) {
  const std::filesystem::path file = spec.data_dir / kSpareShardFile;
  if (const auto shard = Recall(job, file)) return shard;
  // A recovery takes a spare that offers itself to hold nothing.
  std::vector<std::string> job_ids = job.former_ids;
  job_ids.insert(job_ids.begin(), job.credentials.job_id);
  auto shard = FolderDisk::ShardIn(spec.data_dir, job.ShardCount(), job_ids);
  MakePrivateFolder(spec.data_dir);
  if (!shard) shard = Offer(job, spec);
  if (shard) WritePrivateFile(file, Describe(job.credentials.job_id, *shard));
  return shard;
}

}  // namespace paceline
