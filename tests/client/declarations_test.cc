// Declarations that race each other, or that follow a change of rate.
#include <fmt/core.h>

#include <future>
#include <set>

#include "client/client_test.h"

namespace paceline {
namespace {

using Declarations = ClientTest;

TEST_F(Declarations, ThoseThatRaceStayWithinTheLimitAndNoRefusedOneCommits) {
  constexpr uint64_t kFloats = (5 << 20) / sizeof(float);  // Three fit in 48 MB, with their pushes.
  StartCluster({.shards = 1, .edit = [](Job& job) { job.resources.memory_bytes = 96 << 20; }});
  std::vector<Worker> workers;
  std::map<std::string, std::future<void>> answers;
  workers.reserve(12);
  for (int i = 0; i < 12; ++i) workers.push_back(Connect(fmt::format("w{}", i)));
  for (Worker& worker : workers) {
    const std::string name = fmt::format("tower{}", answers.size());
    answers[name] = std::async(std::launch::async,
                               [&worker, name] { worker.dense(name, kFloats, {}, kPatient); });
  }
  std::set<std::string> accepted;
  for (auto& [name, answer] : answers) {
    try {
      answer.get();
      accepted.insert(name);
    } catch (const InvalidArgument& refusal) {
      EXPECT_THAT(refusal.what(), testing::HasSubstr("needs 5 MB on each shard"));
    }
  }
  EXPECT_EQ(accepted.size(), 3);

  cluster().Kill(cluster().ActiveCoordinator());
  SetMode(kAsync);
  const pb::Status status = cluster().Status();
  std::set<std::string> committed;
  for (const pb::TableRecord& table : status.tables()) committed.insert(table.spec().name());
  EXPECT_EQ(committed, accepted);
}

TEST_F(Declarations, ScriptsThatNameTheOldRateOrTheNewBothTrainAtTheNew) {
  Start(kLockstep);
  Connect("first").dense("bias", 1, {.optimizer = SGD{0.5}});
  ASSERT_EQ(Paceline({"lr", "0.25"}).exit_code, 0);
  float expected = 0;
  for (const double lr : {0.5, 0.25}) {
    Worker worker = Connect("w");
    const Table bias = worker.dense("bias", 1, {.optimizer = SGD{lr}}, kPatient);
    worker.begin(kPatient).push({{bias, {}, Floats{1}}}).wait(kPatient);
    EXPECT_EQ(Observe(bias), Floats{expected -= 0.25F});
  }
  EXPECT_THAT([&] { Connect("w").dense("bias", 1, {.optimizer = SGD{0.1}}); },
              Fails<InvalidArgument>("lr=0.25"));
}

}  // namespace
}  // namespace paceline
