#include <cmath>
#include <numeric>

#include "client/client_test.h"

namespace paceline {
namespace {

using TablesTest = ClientTest;

TEST_F(TablesTest, ExtremeKeysStayDistinctAndDuplicatesAreSummed) {
  Start(3);
  Worker worker = Connect("w");
  const Table table = worker.sparse("t", 1);
  const Keys keys = {0, (uint64_t{1} << 32) + 2, uint64_t{1} << 63, ~uint64_t{0}, 2, 0};
  worker.begin(kPatient).push({{table, keys, Floats{1, 2, 3, 4, 5, 6}}}).wait(kPatient);
  EXPECT_EQ(Observe(table, keys), (Floats{7, 2, 3, 4, 5, 7}));
}

TEST_F(TablesTest, ThreeKeysRunOnSixteenShards) {
  Start(kLockstep, 1, 16, 1);
  Worker worker = Connect("w");
  const Table rows = worker.sparse("rows", 1);
  const Table bias = worker.dense("bias", 1);
  const Keys keys = {1, 2, 3};
  for (int i = 0; i < 5; ++i) {
    worker.begin(kPatient).push({{rows, keys, Floats{1, 2, 3}}, {bias, {}, Floats{1}}});
  }
  const Read read = worker.begin(kPatient).read({{rows, keys}, {bias}});
  EXPECT_EQ(Copy(read[rows]), (Floats{5, 10, 15}));
  EXPECT_EQ(Copy(read[bias]), Floats{5});
}

TEST_F(TablesTest, LargeDenseTablesOfOddSizesAreLentAndReadBesideRows) {
  Start(kLockstep, 1, 3, 1);
  Worker worker = Connect("w");
  const auto ramp = std::make_shared<Floats>(1'000'001);
  std::iota(ramp->begin(), ramp->end(), 0.0F);
  const Floats part(ramp->begin(), ramp->begin() + 3 * 262'149);
  const Table rows = worker.sparse("rows", 2);
  const Table whole = worker.dense("whole", ramp->size());
  const Table ragged = worker.dense("ragged", part.size());
  const Keys keys = {7};
  worker.begin(kPatient).push(
      {{rows, keys, Floats{1, 2}}, {ragged, {}, part}, {whole, {}, *ramp, ramp}});
  const Read read = worker.begin(kPatient).read({{rows, keys}, {ragged}, {whole}});
  EXPECT_EQ(Copy(read[rows]), (Floats{1, 2}));
  EXPECT_TRUE(std::ranges::equal(read[ragged], part));
  EXPECT_TRUE(std::ranges::equal(read[whole], *ramp));
}

// Shampoo evens out a gradient's singular values, where Adam evens out its elements.
TEST_F(TablesTest, ShampooTurnsTheStepsOfAMatrixThatWorkersDeclareInAnyOrder) {
  Start(kLockstep);
  Worker first = Connect("first");
  Worker second = Connect("second");
  const TableOptions options = {.optimizer = Shampoo{.lr = 1}, .shape = {2, 2}};
  first.dense("other", 4, options);
  const Table table = second.dense("t", 4, options);
  EXPECT_EQ(first.dense("t", 4, options).id, table.id);
  first.close();
  Floats move;
  for (int i = 0; i < 8; ++i) {
    move = Observe(table, {});
    second.begin(kPatient).push({{table, {}, Floats{2, 1, 1, 2}}}).wait(kPatient);
  }
  std::ranges::transform(Observe(table, {}), move, move.begin(), std::minus());
  EXPECT_THAT(move, testing::Pointwise(testing::FloatNear(0.01), Floats{-1.414, 0, 0, -1.414}));
}

TEST_F(TablesTest, RedeclaringIsHarmlessAndAnotherShapeNamesBoth) {
  Start(3);
  Worker first = Connect("first");
  Worker second = Connect("second");
  const Table table = first.sparse("ads", 16, {.init = Normal{0.1}});
  const Floats before = Observe(table, {1});
  EXPECT_EQ(second.sparse("ads", 16, {.init = Normal{0.1}}).id, table.id);
  EXPECT_THAT([&] { second.sparse("ads", 32, {.init = Normal{0.1}}); },
              testing::AllOf(Fails<InvalidArgument>("16"), Fails<InvalidArgument>("32")));
  EXPECT_THAT([&] { second.dense("ads", 16); }, Fails<InvalidArgument>("dense"));
  EXPECT_EQ(Observe(table, {1}), before);
}

TEST_F(TablesTest, OnlyTheFirstDeclarationSuppliesValues) {
  Start(3);
  Worker first = Connect("first");
  Worker second = Connect("second");
  const Table tower = first.dense("tower", 3, {.initial_values = Floats{1, 2, 3}});
  second.dense("tower", 3, {.initial_values = Floats{7, 8, 9}});
  const Table rows = first.sparse(
      "rows", 1,
      {.init = Constant{-1}, .initial_keys = Keys{4, 5}, .initial_values = Floats{40, 50}});
  EXPECT_EQ(Observe(tower), (Floats{1, 2, 3}));
  EXPECT_EQ(Observe(rows, {3, 4, 5}), (Floats{-1, 40, 50}));
}

TEST_F(TablesTest, BadInputAppliesNothingAndLeavesTheStepOpen) {
  Start(3);
  Worker worker = Connect("w");
  const Table good = worker.dense("good", 1);
  const Table rows = worker.sparse("rows", 2);
  const Table wide = worker.sparse("wide", 1 << 16);
  const Table unknown{.name = "nowhere", .dim = 2};
  const Floats one = {1};
  Step step = worker.begin(kPatient);
  const auto push = [&](const Table& table, const Floats& values, const PushOptions& options = {}) {
    return [=, &step] { step.push({{good, {}, one}, {table, Keys{1}, values}}, options); };
  };
  EXPECT_THAT(push(rows, {1, 2, 3}), Fails<InvalidArgument>("rows"));
  EXPECT_THAT(push(rows, {1, NAN}), Fails<InvalidArgument>("rows"));
  EXPECT_THAT(push(rows, {INFINITY, 1}), Fails<InvalidArgument>("rows"));
  EXPECT_THAT(push(unknown, {1, 2}), Fails<InvalidArgument>("nowhere"));
  EXPECT_THAT(push(rows, {1, 2}, {.cursor = std::string(1 << 20, 'x')}),
              Fails<InvalidArgument>("cursor"));
  EXPECT_THAT(push(rows, {1, 2}, {.lr_scale = NAN}), Fails<InvalidArgument>("lr_scale"));
  EXPECT_THAT([&] { step.read({{wide, Keys(1 << 16)}}); }, Fails<InvalidArgument>("limit"));
  EXPECT_THAT([&] { step.read({{unknown, Keys{1}}}); }, Fails<InvalidArgument>("nowhere"));
  EXPECT_THAT([&] { step.read({{good, Keys{1}}}); }, Fails<InvalidArgument>("dense"));
  EXPECT_THAT([&] { worker.sparse("flat", 0); }, Fails<InvalidArgument>("flat"));
  EXPECT_THAT([&] { observe(job()).table("nowhere"); }, Fails<InvalidArgument>("nowhere"));

  step.push({{good, {}, one}}).wait(kPatient);
  EXPECT_THAT([&] { step.push(); }, Fails<InvalidArgument>("is over"));
  EXPECT_EQ(Observe(good), one);
  EXPECT_EQ(Observe(rows, {1}), (Floats{0, 0}));
}

TEST_F(TablesTest, ARestartKeepsWeightsOptimizerStateModeClocksAndCursors) {
  Start(3);
  SetMode(5);
  const TableOptions options{.optimizer = Adagrad{.lr = 1}};
  {
    Worker worker = Connect("w");
    const Table table = worker.sparse("t", 1, options);
    EXPECT_EQ(worker.cursor(), std::nullopt);
    worker.begin(kPatient).push({{table, Keys{1}, Floats{3}}}, {.cursor = "part-7"}).wait(kPatient);
  }
  cluster().Down();
  cluster().Up();
  Worker worker = Connect("w");
  const Table table = worker.sparse("t", 1, options);
  EXPECT_EQ(worker.cursor(), "part-7");
  Step step = worker.begin(kPatient);
  EXPECT_EQ(step.clock(), 1);
  EXPECT_EQ(step.bound(), 5);
  step.push({{table, Keys{1}, Floats{4}}}).wait(kPatient);
  EXPECT_FLOAT_EQ(Observe(table, {1})[0], -1 - 4.0F / 5);
}

TEST_F(TablesTest, ACachedReadSkipsOthersUpdatesWithinTheBoundButNeverItsOwn) {
  Start(3, 2);
  Worker reader = Connect("reader");
  Worker writer = Connect("writer");
  const Table table = reader.sparse("t", 1);
  const Keys key = {1};
  Step step = reader.begin(kPatient);
  EXPECT_EQ(step.read({{table, key}}, {.cached = true})[table][0], 0);
  writer.begin(kPatient).push({{writer.table("t"), key, Floats{100}}}).wait(kPatient);
  writer.close(kPatient);

  Floats seen;
  for (int i = 0; i < 4; ++i) {
    step.push({{table, key, Floats{1}}}).wait(kPatient);
    step = reader.begin(kPatient);
    EXPECT_EQ(step.read({{table, key}})[table][0], 101 + i);
    seen.push_back(step.read({{table, key}}, {.cached = true})[table][0]);
  }
  EXPECT_EQ(seen, (Floats{1, 2, 3, 104}));
}

}  // namespace
}  // namespace paceline
