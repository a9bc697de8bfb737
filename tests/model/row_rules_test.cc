#include "model/sharded_model.h"

namespace paceline {
namespace {

// The clocks of decay that each key gets from a round of these steps.
Floats ClocksOf(const std::vector<Keys>& steps, double clocks, bool counts_steps = true) {
  pb::TableSpec spec = SparseSpec("t", 1);
  *spec.mutable_optimizer() = MakeOptimizer("SGD", {{"lr", 0.125}, {"weight_decay", 1}});
  ShardedModel model(2, {spec});
  const Keys all = KeysBelow(3);
  const Floats ones(all.size(), 1);
  model.Upload(SplitIntoSlices({{{&spec, all, ones}}}, 2));
  for (const Keys& keys : steps) model.Push({{&spec, keys, Floats(keys.size(), 0)}});
  TableScale asked = {.lr = 0.125, .momentum = {}, .clocks = clocks};
  if (counts_steps) asked.steps = steps.size();
  model.Commit({.tables = {{TableIdOf("t"), asked}}, .share = clocks, .caps_shares = true});
  Floats decayed = model.Read(spec, all);
  for (float& weight : decayed) weight = (1 - weight) * 8;
  return decayed;
}

auto Are(const Floats& clocks) { return testing::Pointwise(testing::FloatNear(1e-5), clocks); }

TEST(RowRules, ALoneWorkersRowGetsAClockForEachStep) {
  EXPECT_THAT(ClocksOf({{0, 1, 2}, {1, 2}, {2}}, 3), Are({1, 2, 3}));
}

TEST(RowRules, AFleetsRowGetsTheMeanOfWhatItsStepsMaySpan) {
  EXPECT_THAT(ClocksOf({{0, 1, 2}, {2}, {1, 2}, {2}}, 2), Are({1, 5.0F / 3, 2}));
  EXPECT_THAT(ClocksOf({{0, 1, 2}, {1, 2}, {2}}, 1), Are({1, 1, 1}));
}

TEST(RowRules, EarlierRoundsGiveEveryRowOneClock) {
  EXPECT_THAT(ClocksOf({{0, 1, 2}, {1, 2}, {2}}, 3, false), Are({1, 1, 1}));
}

}  // namespace
}  // namespace paceline
