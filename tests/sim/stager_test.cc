#include "core/protocol/client/stager.h"

#include <gtest/gtest.h>

namespace paceline {
namespace {

struct RecordingHost : Host {
  Time Now() const override { return now; }
  void Introduce(const pb::Node&) override {}
  void Send(Peer to, Message message) override { sent.emplace_back(to, message.envelope.stage()); }
  size_t Backlog(Peer) const override { return 0; }
  void Log(std::string_view) override {}

  Time now;
  std::vector<std::pair<Peer, pb::Stage>> sent;
};

// Just after a takeover, every primary may answer so.
TEST(Stager, AsksAgainSoonIfEveryShardSaysLater) {
  constexpr uint32_t kShards = 8;
  JobView job{.shards = kShards};
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    job.placement.add_shards()->set_term(1);
    job.replicas.push_back({shard + 1});
  }
  RecordingHost host;
  Stager stager(host, job);
  stager.OnPlacement();
  stager.Add({1, 0}, std::vector<Payload>(kShards, {Bytes::CopyOf("a slice")}));
  for (const auto& [primary, stage] : std::exchange(host.sent, {})) {
    pb::Receipt receipt;
    receipt.set_source(stage.source());
    receipt.set_attempt(stage.attempt());
    receipt.set_result(pb::Receipt::LATER);
    stager.OnReceipt(primary, receipt);
  }
  host.now += 200ms;
  stager.Tick();
  EXPECT_EQ(host.sent.size(), kShards);
}

}  // namespace
}  // namespace paceline
