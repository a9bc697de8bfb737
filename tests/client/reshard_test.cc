#include "client/client_test.h"

namespace paceline {
namespace {

using Reshard = ClientTest;

TEST_F(Reshard, TakesPreparedServersAndKeepsAStepThatIsOpen) {
  Start(kLockstep, 1, 1, 1);
  Worker worker = Connect("w");
  const Table rows = worker.sparse("rows", 1);
  const Keys keys = {1, 2, 3, 4, 5, 6};
  const Floats ones(keys.size(), 1);
  worker.begin().push({{rows, keys, ones}}).wait();
  Step open = worker.begin();

  EXPECT_THAT([&] { reshard(job(), 3, kPatient); }, Fails<InvalidArgument>("--prepare"));
  Paceline({"reshard", "3", "--prepare"});
  reshard(job(), 3, kPatient);
  reshard(job(), 3, kPatient);
  EXPECT_EQ(Operator(job()).FetchStatus(kPatient).replicas_size(), 3);

  EXPECT_EQ(Copy(open.read({{rows, keys}})[rows]), ones);
  open.push({{rows, keys, ones}}).wait();
  EXPECT_EQ(Observe(rows, keys), Floats(keys.size(), 2));
}

}  // namespace
}  // namespace paceline
