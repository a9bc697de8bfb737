#include "paceline/c_api.h"

#include "client/client_test.h"

namespace paceline {
namespace {

// Callers allocate these, so one that grew would break the programs built against 0.1.0.
static_assert(sizeof(paceline_optimizer) == 72 && sizeof(paceline_initializer) == 48 &&
              sizeof(paceline_rows) == 40 && sizeof(paceline_table_options) == 192 &&
              sizeof(paceline_pass) == 32 && sizeof(paceline_push_options) == 56 &&
              sizeof(paceline_read_info) == 32 && PACELINE_PUSH_REFUSED == 7);

class CApiTest : public ClientTest {
 protected:
  // Calls a function whose last argument receives a handle.
  template <typename Handle, typename Function, typename... Arguments>
  Handle* Make(Function function, Arguments... arguments) {
    Handle* handle = nullptr;
    if (function(arguments..., &handle) != PACELINE_OK) throw Error(paceline_last_error());
    handles_.emplace_back(handle, paceline_free);
    return handle;
  }

  void TearDown() override {
    handles_.clear();
    ClientTest::TearDown();
  }

 private:
  std::vector<std::shared_ptr<void>> handles_;
};

// The Python package, which tests the other functions, uses none of the worker's calls below.
TEST_F(CApiTest, TheFirstReleasesCallsTrainAPass) {
  Start(kLockstep);
  const std::string path = job();
  auto* worker = Make<paceline_worker>(paceline_connect, path.c_str(), "w", "", 60);
  // A kind ignores the fields that it has no use for.
  const paceline_table_options options{.optimizer = {.kind = PACELINE_SGD, .lr = 0.5, .beta1 = 7},
                                       .init = {.kind = PACELINE_NORMAL, .value = 9, .std = 1e-9}};
  auto* dense = Make<paceline_table>(paceline_worker_dense, worker, "d", 1, &options, 60);
  auto* sparse = Make<paceline_table>(paceline_worker_sparse, worker, "s", 1, &options, 60);
  const paceline_pass pass{.name = "p", .items = 10, .batch = 4};
  const uint64_t key = 3;
  while (auto* step = Make<paceline_step>(paceline_worker_next, worker, &pass, true, true, 60)) {
    const paceline_range* ranges = nullptr;
    size_t count = 0;
    ASSERT_EQ(paceline_step_items(step, &ranges, &count), PACELINE_OK);
    float items = 0;
    for (const paceline_range& range : std::span(ranges, count)) items += range.end - range.begin;
    const std::array<paceline_rows, 2> rows = {
        {{dense, nullptr, 0, &items, 1}, {sparse, &key, 1, &items, 1}}};
    const paceline_push_options push{.lr_scale = 2};
    Make<paceline_ticket>(paceline_step_push, step, rows.data(), rows.size(), &push);
  }
  EXPECT_THAT(Observe({.name = "d", .size = 1}), testing::ElementsAre(testing::FloatEq(-10)));
  EXPECT_THAT(Observe({.name = "s", .dim = 1}, {key}), testing::ElementsAre(testing::FloatEq(-10)));
}

TEST_F(CApiTest, AScaleThatWasLeftOutIsRefused) {
  Start(kLockstep);
  const std::string path = job();
  auto* worker = Make<paceline_worker>(paceline_connect, path.c_str(), "w", "", 60);
  const paceline_table_options options{.optimizer = {.kind = PACELINE_SGD, .lr = 1}};
  auto* dense = Make<paceline_table>(paceline_worker_dense, worker, "d", 1, &options, 60);
  const paceline_pass pass{.name = "p", .items = 2, .batch = 1};
  const float one = 1;
  const paceline_rows rows{dense, nullptr, 0, &one, 1};
  const paceline_push_options zeroed{};
  const paceline_tuning tuning{.table = dense};
  paceline_push_options push{.lr_scale = PACELINE_ZERO_SCALE};
  while (auto* step = Make<paceline_step>(paceline_worker_next, worker, &pass, true, true, 60)) {
    paceline_ticket* none = nullptr;
    ASSERT_EQ(paceline_step_push(step, &rows, 1, &zeroed, &none), PACELINE_INVALID_ARGUMENT);
    ASSERT_EQ(paceline_step_push_tuned(step, &rows, 1, &push, &tuning, 1, &none),
              PACELINE_INVALID_ARGUMENT);
    Make<paceline_ticket>(paceline_step_push, step, &rows, 1, &push);
    push.lr_scale = 1;
  }
  EXPECT_THAT(Observe({.name = "d", .size = 1}), testing::ElementsAre(-1));
}

TEST_F(CApiTest, AnEmptyBatchHasAConstantOfItsOwn) {
  Start(kLockstep);
  const std::string path = job();
  auto* worker = Make<paceline_worker>(paceline_connect, path.c_str(), "w", "", 60);
  const paceline_table_options options{};
  auto* dense = Make<paceline_table>(paceline_worker_dense, worker, "d", 1, &options, 60);
  auto* step = Make<paceline_step>(paceline_worker_next, worker, nullptr, true, true, 60);
  float value = 1;
  const paceline_rows rows{dense, nullptr, 0, &value, 1};
  const paceline_push_options empty{.examples = PACELINE_ZERO_EXAMPLES, .lr_scale = 1};
  paceline_ticket* none = nullptr;
  ASSERT_EQ(paceline_step_push(step, &rows, 1, &empty, &none), PACELINE_INVALID_ARGUMENT);
  EXPECT_THAT(paceline_last_error(), testing::HasSubstr("Push nothing"));
  value = 0;
  auto* ticket = Make<paceline_ticket>(paceline_step_push, step, &rows, 1, &empty);
  ASSERT_EQ(paceline_ticket_wait(ticket, 60), PACELINE_OK);
  EXPECT_FALSE(connect(path, "later").found_trained());
}

TEST_F(CApiTest, AStepsMarksOutlastARefusedPush) {
  Start(kLockstep);
  const std::string path = job();
  auto* worker = Make<paceline_worker>(paceline_connect, path.c_str(), "w", "", 60);
  const paceline_table_options options{};
  auto* dense = Make<paceline_table>(paceline_worker_dense, worker, "d", 1, &options, 60);
  auto* step = Make<paceline_step>(paceline_worker_next, worker, nullptr, true, true, 60);
  const float value = 1;
  const float factor = 3;
  ASSERT_EQ(paceline_step_set_factors(step, &factor, 1), PACELINE_OK);
  ASSERT_EQ(paceline_step_mark_weightless(step), PACELINE_OK);
  const paceline_rows rows{dense, nullptr, 0, &value, 1};
  paceline_push_options push{.examples = 1, .lr_scale = 1};
  paceline_ticket* none = nullptr;
  ASSERT_EQ(paceline_step_push(step, &rows, 1, &push, &none), PACELINE_INVALID_ARGUMENT);
  push.examples = 0;
  auto* ticket = Make<paceline_ticket>(paceline_step_push, step, &rows, 1, &push);
  ASSERT_EQ(paceline_ticket_wait(ticket, 60), PACELINE_OK);
  EXPECT_THAT(Observe({.name = "d", .size = 1}), testing::ElementsAre(3));
  EXPECT_FALSE(connect(path, "later").found_trained());
}

TEST_F(CApiTest, APassCanDropItsShortBatch) {
  Start(kLockstep);
  const std::string path = job();
  auto* worker = Make<paceline_worker>(paceline_connect, path.c_str(), "w", "", 60);
  const paceline_pass pass{.name = "p", .items = 10, .batch = 4};
  const paceline_pass_options options{.drop_last = true};
  const paceline_push_options push{.lr_scale = 1};
  int steps = 0;
  while (auto* step = Make<paceline_step>(paceline_worker_next_in_pass, worker, &pass, &options,
                                          true, true, 60)) {
    Make<paceline_ticket>(paceline_step_push, step, nullptr, 0, &push);
    ++steps;
  }
  EXPECT_EQ(steps, 2);
}

}  // namespace
}  // namespace paceline
