#include <future>

#include "client/client_test.h"
#include "runtime/config/job.h"

namespace paceline {
namespace {

using WorkersTest = ClientTest;

TEST_F(WorkersTest, ASecondConnectUnderALiveNameReplacesTheFirst) {
  Start(3);
  Worker first = Connect("w");
  for (int i = 0; i < 20; ++i) {
    first.begin(kPatient).push({}, {.cursor = std::to_string(i)}).wait(kPatient);
    Worker second = Connect("w");
    EXPECT_THAT([&] { first.begin(kPatient); }, Fails<Replaced>("replaced"));
    EXPECT_EQ(second.cursor(), std::to_string(i));
    first = std::move(second);
  }
}

TEST_F(WorkersTest, TheCursorWaitsForStepsOnTheirWay) {
  Start(3);
  Worker worker = Connect("w");
  for (int i = 0; i < 20; ++i) {
    worker.begin(kPatient).push({}, {.cursor = std::to_string(i)});
    EXPECT_EQ(worker.cursor(), std::to_string(i));
  }
}

TEST_F(WorkersTest, ADeadWorkersStepIsDroppedWholeAndItsNextStepRejoins) {
  Start(3);
  Worker worker = Connect("w");
  const Table table = worker.dense("t", 1);
  Step step = worker.begin(kPatient);
  Evict("w");
  EXPECT_EQ(step.read({{table}}, {.timeout = kPatient})[table][0], 0);
  const Ticket ticket = step.push({{table, {}, Floats{1}}}, {.cursor = "lost"});
  EXPECT_THAT([&] { ticket.wait(kPatient); }, Fails<StepDropped>("dead"));
  EXPECT_EQ(ticket.state(), Ticket::Status::kDropped);
  worker.begin(kPatient).push({{table, {}, Floats{10}}});
  worker.close(kPatient);
  EXPECT_EQ(Observe(table), Floats{10});
  EXPECT_EQ(worker.cursor(), std::nullopt);
}

TEST_F(WorkersTest, ClosingReportsADropThatNobodySaw) {
  Start(3);
  Worker worker = Connect("w");
  Step step = worker.begin(kPatient);
  Evict("w");
  step.push();
  EXPECT_THAT([&] { worker.close(kPatient); }, Fails<StepDropped>("dropped"));
  worker.close(kPatient);
  EXPECT_THAT([&] { worker.begin(); }, Fails<Error>("closed"));
}

TEST_F(WorkersTest, AStepThatWasNotPushedGivesItsClockToTheNext) {
  Start(3);
  Worker worker = Connect("w");
  Step abandoned = worker.begin(kPatient);
  Step again = worker.begin(kPatient);
  EXPECT_EQ(again.clock(), abandoned.clock());
  EXPECT_THAT([&] { abandoned.push(); }, Fails<InvalidArgument>("is over"));
  again.push().wait(kPatient);
}

TEST_F(WorkersTest, WaitsTimeOutOrAreInterruptedAndCanBeRepeated) {
  Start(3, 2);
  Worker worker = Connect("w");
  EXPECT_THAT([&] { worker.begin(kBrief); }, Fails<Unavailable>("to begin a step"));
  set_interrupt_check([] { return true; });
  EXPECT_THROW(worker.begin(), Interrupted);
  set_interrupt_check({});
  const Worker other = Connect("other");
  EXPECT_EQ(worker.begin(kPatient).clock(), 0);
}

TEST_F(WorkersTest, LeavingSurvivesAnErrorThatIsNotTheLibrarys) {
  Start(3, 1, 1, 1);
  Worker worker = Connect("w");
  cluster().Down();
  int checks = 0;
  set_interrupt_check([&]() -> bool {
    ++checks;
    throw std::logic_error("the program's own");
  });
  worker.leave(kPatient);
  set_interrupt_check({});
  EXPECT_GT(checks, 0);
}

TEST_F(WorkersTest, AnotherJobsCredentialsAreRefusedWithoutATimeout) {
  Start(3);
  Job other = cluster().job();
  other.file = scratch() / "other.toml";
  other.secret_file = scratch() / "other.secret";
  other.credentials.secret = NewSecret();
  SaveJob(other);
  EXPECT_THAT([&] { connect(other.file, "w", kPatient); }, Fails<Error>("cannot enter the job"));
  EXPECT_THAT([&] { observe(other.file).table("t", kPatient); }, Fails<Error>("secret"));
}

TEST(ConnectTest, RefusesANameThatIsEmptyTooLongOrNotText) {
  for (const std::string& name : {std::string(), std::string(1000, 'w'), std::string("\xff")}) {
    EXPECT_THAT([&] { connect("unused", name); }, Fails<InvalidArgument>("needs a name"));
  }
}

class PassTest : public ClientTest, public testing::WithParamInterface<int64_t> {};

TEST_P(PassTest, EachItemIsSavedOnceThoughWorkersTrimDieAndLeave) {
  Start(GetParam(), 3);
  const Pass pass{.name = "epoch", .items = 1003, .batch = 10, .chunk = 25, .fingerprint = "items"};
  const auto run = [&](const std::string& name) {
    Worker worker = Connect(name);
    const Table seen = worker.sparse("seen", 1);
    for (int i = 0; std::optional<Step> step = worker.next(pass, {.timeout = kPatient}); ++i) {
      if (name == "quitter" && i == 4) break;
      if (name == "mortal" && i == 2) Evict(name);
      Keys keys;
      for (const Range& range : name == "trimmer" ? step->take(3) : step->items()) {
        for (uint64_t item = range.begin; item < range.end; ++item) keys.push_back(item);
      }
      step->push({{seen, keys, Floats(keys.size(), 1)}}, {.examples = keys.size()});
    }
    worker.close(kPatient);
  };
  std::array runs = {std::async(std::launch::async, run, "quitter"),
                     std::async(std::launch::async, run, "mortal"),
                     std::async(std::launch::async, run, "trimmer")};
  for (std::future<void>& finished : runs) finished.get();

  Keys all(pass.items + 1);
  std::iota(all.begin(), all.end(), 0);
  Floats once(pass.items, 1);
  once.push_back(0);
  EXPECT_EQ(Observe(observe(job()).table("seen"), all), once);

  Worker late = Connect("late");
  EXPECT_FALSE(late.next(pass, {.timeout = kPatient}));
  EXPECT_THAT(
      [&] {
        late.next({"epoch", 7, 1}, {.timeout = kPatient});
      },
      Fails<InvalidArgument>("1003"));
  late.begin(kPatient).push().wait(kPatient);
}

INSTANTIATE_TEST_SUITE_P(, PassTest, testing::Values(kLockstep, 3, kAsync));

}  // namespace
}  // namespace paceline
