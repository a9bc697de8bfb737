#include "core/protocol/client/stager.h"

#include <gtest/gtest.h>

#include "core/protocol/replica/staging_area.h"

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

TEST(Stager, GivesUpAGrantThatAPrimaryPutsOffAndAsksForAnother) {
  JobView job{.shards = 1};
  job.placement.add_shards()->set_term(1);
  job.replicas.push_back({1});
  RecordingHost host;
  Stager stager(host, job);
  stager.OnPlacement();
  stager.Add({1, 0}, {{Bytes::CopyOf("a slice")}});
  const auto need_after = [&](pb::Receipt::Result result) {
    stager.OnReceipt(1, ReceiptFor(host.sent.back().second, result, "").envelope.receipt());
    pb::ClientBeat beat;
    stager.FillBeat(beat);
    return beat.memory();
  };
  const uint64_t first = need_after(pb::Receipt::FULL).item();
  stager.OnGrant(first);
  EXPECT_TRUE(host.sent.back().second.priority().granted());
  EXPECT_EQ(need_after(pb::Receipt::QUEUED).granted_share(), 1);
  EXPECT_EQ(need_after(pb::Receipt::LATER).granted_share(), 0);
  stager.OnGrant(first);  // A late view.
  EXPECT_GT(need_after(pb::Receipt::FULL).item(), first);
}

}  // namespace
}  // namespace paceline
