#include "core/model/key_counts.h"
#include "model/sharded_model.h"

namespace paceline {
namespace {

using testing::Each;
using testing::ElementsAre;

pb::TableSpec Admitting(uint32_t min_count, int64_t expire_after = 0) {
  pb::TableSpec spec = SparseSpec("t", 1);
  spec.set_min_count(min_count);
  spec.set_expire_after(expire_after);
  return spec;
}

void Step(ShardedModel& model, const pb::TableSpec& spec, const Keys& keys) {
  model.Push({{&spec, keys, Floats(keys.size(), 1)}});
}

void Round(ShardedModel& model, const pb::TableSpec& spec, const Keys& keys, int64_t clock = 0) {
  Step(model, spec, keys);
  model.Commit({.share = 1, .clock = clock});
}

TEST(Admission, CountsStepsAndNeitherRoundsNorRepeatedKeys) {
  const auto spec = Admitting(3);
  ShardedModel model(2, {spec});
  Step(model, spec, {1, 2, 3, 3, 3, 3});
  Step(model, spec, {1, 2});
  Round(model, spec, {1});
  EXPECT_THAT(model.Read(spec, {1, 2, 3}), ElementsAre(3, 0, 0));
  EXPECT_EQ(model.rows(), 1);
  Round(model, spec, {1, 2, 3});
  EXPECT_THAT(model.Read(spec, {1, 2, 3}), ElementsAre(4, 1, 0));
}

TEST(Admission, CountsEachStepOfAHostGroupsSum) {
  const auto spec = Admitting(4);
  ShardedModel model(1, {spec});
  Summer aggregator({0, 1}, RunInTurn);
  for (const Keys& keys : {Keys{1, 2}, Keys{1, 2}, Keys{1}}) {
    const Floats ones(keys.size(), 1);
    aggregator.Add(SplitIntoSlices({{{&spec, keys, ones}}}, 1), {TableIdOf("t")});
  }
  model.PushSlices({aggregator.Finish()});
  Round(model, spec, {1, 2});
  EXPECT_THAT(model.Read(spec, {1, 2}), ElementsAre(4, 0));
}

TEST(Admission, SuppliedRowsNeedNone) {
  const auto spec = Admitting(5);
  ShardedModel model(1, {spec});
  model.Upload(SplitUpload({{{&spec, Keys{1}, Floats{7}}}}, 1));
  Round(model, spec, {1});
  EXPECT_THAT(model.Read(spec, {1}), ElementsAre(8));
}

TEST(Admission, ACountLastsAsLongAsARowWouldAndAnExpiredRowStartsAgain) {
  for (int64_t start = 1; start < 12; ++start) {
    const auto spec = Admitting(2, /*expire_after=*/4);
    ShardedModel model(1, {spec});
    Round(model, spec, {1, 2}, start);
    model.Commit({.clock = start + 4});
    Round(model, spec, {1}, start + 5);
    EXPECT_THAT(model.Read(spec, {1}), ElementsAre(1));
    model.Commit({.clock = start + 10});
    Round(model, spec, {1, 2}, start + 11);
    EXPECT_THAT(model.Read(spec, {1, 2}), Each(0));
  }
}

TEST(Admission, IsExactThroughImagesAndRestoresOntoOtherShards) {
  std::mt19937_64 random(1);
  const auto spec = Admitting(4, /*expire_after=*/6);
  ShardedModel steady(3, {spec});
  ShardedModel restarted(3, {spec});
  ShardedModel moved(1, {spec});
  for (int64_t clock = 1; clock < 60; ++clock) {
    const Keys keys = RandomKeys(60, 500, random);
    for (ShardedModel* model : {&steady, &restarted, &moved}) Round(*model, spec, keys, clock);
    restarted.Load(restarted.Freeze());
    ShardedModel next(1 + random() % 5, {spec});
    next.Commit({.clock = clock});
    next.Restore(moved.Freeze());
    moved = std::move(next);
    ASSERT_EQ(restarted.digests(), steady.digests());
    ASSERT_EQ(moved.Read(spec, KeysBelow(500)), steady.Read(spec, KeysBelow(500)));
  }
  EXPECT_GT(steady.rows(), 20);
}

TEST(Admission, KeepsItsCountsWhenTheOptionsChange) {
  auto spec = Admitting(5);
  ShardedModel model(1, {spec});
  Round(model, spec, {1}, 1);
  model.Alter(spec = Admitting(3, /*expire_after=*/10));
  Round(model, spec, {1, 2}, 2);
  Round(model, spec, {1, 2}, 3);
  EXPECT_THAT(model.Read(spec, {1, 2}), ElementsAre(1, 0));
  model.Alter(spec = Admitting(0, /*expire_after=*/10));
  Round(model, spec, {3}, 4);
  EXPECT_THAT(model.Read(spec, {3}), ElementsAre(1));
}

TEST(Admission, IsExactForMillionsOfKeys) {
  const auto spec = Admitting(2);
  ShardedModel spread(2, {spec});
  Round(spread, spec, KeysBelow(2 * KeyCounts::kMostExactKeys + 100'000));
  ShardedModel model(1, {spec});
  model.Restore(spread.Freeze());
  Keys fresh = KeysBelow(100'000);
  for (uint64_t& key : fresh) key = ~key;
  Round(model, spec, fresh);
  EXPECT_EQ(model.rows(), 0);
  Round(model, spec, fresh);
  EXPECT_EQ(model.rows(), fresh.size());
}

TEST(Admission, InAnOldLogMillionsOfKeysTakeBoundedMemoryAndNoneIsLate) {
  const auto spec = Admitting(3);
  ShardedModel model(1, {spec});
  const Keys all = KeysBelow(2 * KeyCounts::kMostExactKeys);
  Keys twice;  // From before and after the counts become a sketch.
  for (size_t key = 0; key < all.size(); key += 1000) twice.push_back(key);
  Step(model, spec, all);
  model.Commit({.share = 1, .sketches_counts = true});
  const std::vector<ShardImage> early = model.Freeze();
  Round(model, spec, twice);
  EXPECT_LT(model.rows(), all.size() / 1000);
  EXPECT_LT(model.bytes(), CountSketch::kBytes + (1 << 20));

  ShardedModel restarted(1, {spec});
  restarted.Load(early);
  Round(restarted, spec, twice);
  EXPECT_EQ(restarted.digests(), model.digests());

  ShardedModel spread(3, {spec});
  spread.Restore(model.Freeze());
  ShardedModel gathered(2, {spec});
  gathered.Restore(spread.Freeze());
  for (ShardedModel* each : {&model, &spread, &gathered}) {
    Round(*each, spec, twice);
    EXPECT_THAT(each->Read(spec, twice), Each(testing::Ge(1)));
    const size_t before = each->rows();
    Round(*each, spec, {all.begin(), all.begin() + 100'000});
    EXPECT_LT(each->rows() - before, 1000);
  }
}

// Logs and checkpoints hold these, so a later release must read them alike.
TEST(Admission, StoredRepeatsAndSketchesKeepTheirMeaning) {
  const auto spec = Admitting(4);
  const TableId id = TableIdOf("t");
  constexpr uint64_t kOne = 0x3f800000;
  constexpr uint64_t kThree = 0x40400000;
  constexpr uint64_t kHigh = uint64_t{1} << 32;
  const std::vector<uint64_t> delta = {0x01534c50 + 2 * kHigh,
                                       id,
                                       kHigh,
                                       1 + kHigh,
                                       0,  // A row.
                                       id,
                                       4 + kHigh,
                                       1 + kHigh,
                                       0,  // Its repeats.
                                       7,
                                       kOne,
                                       7,
                                       kThree};
  ShardedModel model(1, {spec});
  model.shards().front().Apply({Bytes(nullptr, delta.data(), delta.size() * 8)}, {.share = 1});
  EXPECT_THAT(model.Read(spec, {7}), ElementsAre(1));

  CountSketch sketch(id, {1, 3});
  for (uint64_t key = 0; key < 1000; ++key) {
    if (ShardOfKey(id, key, 3) == 1) sketch.Raise(key, key % 250);
  }
  std::vector<PieceMaker> pieces;
  sketch.Freeze({.kind = SectionKind::kSketch, .width = kSketchBlockFloats}, pieces);
  uint64_t digest = 0;
  for (const PieceMaker& make : pieces) {
    const Payload piece = make();
    const Section blocks = DecodeSlice(piece).front();
    digest = HashOf(blocks.ShareValues().text(), digest + blocks.keys.back());
  }
  EXPECT_EQ(digest, 13848344989259561714U);
}

TEST(Admission, NeedsASparseTableAndASmallCount) {
  EXPECT_THAT([] { CheckSpec(Admitting(256)); }, Refuses("min_count must be from 0 to 255"));
  pb::TableSpec dense = DenseSpec("t", 4);
  dense.set_min_count(2);
  EXPECT_THAT([&] { CheckSpec(dense); }, Refuses("min_count needs a sparse table"));
}

}  // namespace
}  // namespace paceline
