// However its items go back and forth, a pass has one short batch.
#include "sim/story.h"

namespace paceline::sim {
namespace {

using ShortBatches = Story;

// Steps are quicker than commits, so several are unsaved when a laggard gives its share back.
TEST_F(ShortBatches, AreOneAPassThoughLaggardsGiveItemsBack) {
  plan_.habits = {.step_time = 5ms, .catches_up = true};
  plan_.pass_items = 61;
  Start(4);
  worker(0).habits().step_time = 15ms;
  Await(
      "200 passes", [&] { return worker(1).passes_done() == 200; }, 1000s);
  ASSERT_EQ(deaths(), 0);
  EXPECT_GE(world_.counted("short batch offered"), 200);
  EXPECT_LE(world_.counted("short batch offered"), 201);
}

using PutBackItems = Story;

TEST_F(PutBackItems, StayWithALaggardAtThePassesEnd) {
  plan_.habits = {.step_time = 5ms, .catches_up = true};
  plan_.pass_items = 61;
  Start(4);
  worker(0).habits().step_time = 15ms;
  worker(0).habits().puts_back = true;
  Await(
      "50 passes", [&] { return worker(1).passes_done() == 50; }, 1000s);
  ASSERT_EQ(deaths(), 0);
  EXPECT_GT(world_.counted("item came back"), 50);
  EXPECT_EQ(world_.counted("item went to another"), 0);
}

}  // namespace
}  // namespace paceline::sim
