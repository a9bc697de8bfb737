#include "client/serving/promotion.h"
#include "client/client_test.h"

namespace paceline {
namespace {

using Promotion = ClientTest;

TEST_F(Promotion, GatesAFollowerAndTakesTheOperatorsCredentials) {
  Start(kAsync, 1, 1, 1);
  Worker worker = Connect("w");
  const Table steps = worker.dense("steps", 1);
  const Floats one = {1};
  const std::string file = scratch() / "validated";
  worker.begin().push({{steps, {}, one}}).wait();
  Paceline({"export", file});
  const uint64_t version = load_export({file}).version();
  worker.begin().push({{steps, {}, one}}).wait();

  EXPECT_THAT(
      [&] {
        Promote(Location::Parse(file), {}, [&](const pb::Command& command) {
          Operator(job(), Role::kWorker).Run(command, kPatient);
        });
      },
      Fails<InvalidArgument>("a worker's credentials"));
  EXPECT_THAT([&] { follow(job(), {.promoted = true}); },
              Fails<InvalidArgument>("nothing has been promoted"));
  EXPECT_EQ(promote(job(), file, {.version = version}), version);
  EXPECT_EQ(Copy(follow(job(), {.promoted = true}).latest().read({{steps}})[steps]), one);
}

}  // namespace
}  // namespace paceline
