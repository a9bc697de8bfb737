#include "client/client_test.h"

namespace paceline {
namespace {

using testing::Each;

class Bf16Tables : public ClientTest, public testing::WithParamInterface<const char*> {};

TEST_P(Bf16Tables, RoundWhatWorkersSendAndReadButSumInFloat32) {
  constexpr size_t kFloats = 700'001;
  Start(kLockstep);
  Worker worker = connect(job(), "w", kPatient, {.host_group = GetParam()});
  const Table dense = worker.dense("dense", kFloats, {.init = Constant{1000}, .bf16 = true});
  const Table sparse = worker.sparse("sparse", 3, {.init = Constant{1000}, .bf16 = true});
  const Table exact = worker.sparse("exact", 3, {.init = Constant{1000}});
  const Keys key = {7};
  const Floats row(3, 1);
  worker.begin().push({{dense, {}, Floats(kFloats, 1)}, {sparse, key, row}, {exact, key, row}});

  const Read read = worker.begin().read({{dense}, {sparse, key}, {exact, key}});
  EXPECT_EQ(std::ranges::count(read[dense], 1000), kFloats);
  EXPECT_THAT(Copy(read[sparse]), Each(1000));
  EXPECT_THAT(Copy(read[exact]), Each(1001));
  EXPECT_EQ(std::ranges::count(Observe(dense), 1001), kFloats);
  EXPECT_THAT(Observe(sparse, key), Each(1001));
}

class Bf16Deltas : public ClientTest {};

TEST_F(Bf16Deltas, AreRoundedOnceAndReplayedAlikeFromTheLog) {
  Start(kLockstep, 2);
  Worker one = Connect("one");
  Worker other = Connect("other");
  const Table lossy = one.sparse("lossy", 3, {.bf16 = true});
  const Table exact = one.sparse("exact", 3);
  const Keys key = {7};
  const auto push = [&](Worker& worker, const Floats& row) {
    return worker.begin().push(
        {{worker.table("lossy"), key, row}, {worker.table("exact"), key, row}});
  };
  push(one, Floats(3, 256));
  push(other, Floats(3, 1)).wait(kPatient);
  EXPECT_THAT(Observe(lossy, key), Each(256));
  EXPECT_THAT(Observe(exact, key), Each(257));

  for (const ServerSpec& server : cluster().job().servers) cluster().Kill(server.name);
  for (const ServerSpec& server : cluster().job().servers) cluster().Start(server.name);
  EXPECT_THAT(Observe(lossy, key), Each(256));
  EXPECT_THAT(Observe(exact, key), Each(257));
}

INSTANTIATE_TEST_SUITE_P(AloneAndInAHostGroup, Bf16Tables, testing::Values("", "host"));

}  // namespace
}  // namespace paceline
