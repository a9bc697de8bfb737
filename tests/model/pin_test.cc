#include <map>

#include "model/sharded_model.h"

namespace paceline {
namespace {

void MaybeChange(ShardedModel& model, const pb::TableSpec& spec, std::mt19937_64& random) {
  const Keys keys = RandomKeys(spec.dim() == 0 ? 0 : 400, 3000, random);
  const Floats values = RandomFloats(keys.size() * spec.dim() + spec.size(), random);
  const std::vector<TableRows> rows = {{&spec, keys, values}};
  const uint64_t choice = random() % 4;
  if (choice == 0) model.Upload(SplitUpload(rows, 2));
  if (choice == 1) model.Push(rows);
}

TEST(Pins, ReadAsTheShardDidWhateverHappensLater) {
  auto expiring = Trained(SparseSpec("expiring", 3), pb::Optimizer::ADAM);
  expiring.set_expire_after(4);
  const std::vector specs = {expiring, SparseSpec("counts", 17),
                             Trained(DenseSpec("tower", 600'001), pb::Optimizer::ADAGRAD)};
  const auto keys_of = [](const pb::TableSpec& spec) {
    return KeysBelow(spec.dim() == 0 ? 0 : 3000);
  };
  std::mt19937_64 random(1);
  ShardedModel model(2, specs, RunOnThreads);
  std::map<uint64_t, std::vector<Floats>> pinned;
  for (int round = 1; round <= 40; ++round) {
    for (const pb::TableSpec& spec : specs) MaybeChange(model, spec, random);
    model.Commit({.share = 1, .clock = round});
    if (round % 5 == 1) {
      for (const pb::TableSpec& spec : specs)
        pinned[round].push_back(model.Read(spec, keys_of(spec)));
      if (pinned.size() > 3) pinned.erase(std::next(pinned.begin(), round % 2));
      Keys versions;
      for (const auto& [version, tables] : pinned) versions.push_back(version);
      for (Shard& shard : model.shards()) {
        shard.Pin(round);
        shard.UnpinAllBut(versions);
      }
    }
    for (const auto& [version, tables] : pinned) {
      for (size_t i = 0; i < specs.size(); ++i) {
        ASSERT_TRUE(model.Read(specs[i], keys_of(specs[i]), version) == tables[i])
            << specs[i].name() << " of round " << version << ", in round " << round;
      }
    }
  }
}

TEST(Pins, HoldOnlyWhatChangedAndLeaveTheDigestAlone) {
  const auto spec = SparseSpec("t", 64);
  ShardedModel model(1, {spec});
  ShardedModel unpinned(1, {spec});
  Shard& shard = model.shards().front();
  for (const size_t rows : {20'000, 100}) {
    for (ShardedModel* each : {&model, &unpinned}) {
      each->Push({{&spec, KeysBelow(rows), Floats(rows * 64, 1)}});
      each->Commit();
    }
    shard.Pin(1);
  }
  EXPECT_GT(shard.pinned_bytes(), 0);
  EXPECT_LT(shard.pinned_bytes(), shard.bytes() / 50);
  EXPECT_EQ(model.digests(), unpinned.digests());
  shard.UnpinAllBut({});
  EXPECT_EQ(shard.pinned_bytes(), 0);
}

TEST(Pins, TheOldestAreLostWhenMemoryIsShort) {
  const auto spec = DenseSpec("t", 1000);
  ShardedModel model(1, {spec});
  Shard& shard = model.shards().front();
  for (uint64_t version = 1; version <= 10; ++version) shard.Pin(version);
  model.Push({{&spec, {}, Floats(spec.size(), 1)}});
  model.Commit();
  shard.LimitPins(10 * shard.bytes());
  EXPECT_FALSE(shard.IsPinned(1));
  EXPECT_TRUE(shard.IsPinned(2));
}

TEST(Pins, LackTablesThatCameLater) {
  const auto late = DenseSpec("late", 1);
  ShardedModel model(1, {});
  model.shards().front().Pin(1);
  model.shards().front().Declare(late);
  EXPECT_THAT([&] { model.Read(late, {}, 1); }, Refuses("'late' was declared after this snapshot"));
}

}  // namespace
}  // namespace paceline
