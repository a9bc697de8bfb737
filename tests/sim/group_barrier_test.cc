#include "core/protocol/coordinator/group_barrier.h"

#include <gtest/gtest.h>

#include <array>

namespace paceline {
namespace {

pb::Step StepInPair(uint64_t member, Clock clock) {
  pb::Step step;
  step.set_member(member);
  step.set_clock(clock);
  step.mutable_group()->set_member(1);
  step.mutable_group()->set_clock(clock);
  step.mutable_group()->set_size(2);
  return step;
}

TEST(GroupBarrier, HoldsAWholeGroupBackWhileOneOfItsStepsWaitsBehindAnother) {
  const pb::Step unmatched = StepInPair(1, 0);
  const pb::Step behind = StepInPair(1, 1);
  const pb::Step partner = StepInPair(2, 1);
  const pb::Step late = StepInPair(3, 0);
  GroupBarrier book;
  book.Update(1, std::array{&unmatched, &behind});
  EXPECT_EQ(book.Update(2, std::array{&partner}), (GroupBarrier::Holds{{1, 0}, {2, 1}}));
  EXPECT_EQ(book.Update(3, std::array{&late}),
            (GroupBarrier::Holds{{1, std::nullopt}, {2, std::nullopt}, {3, std::nullopt}}));
}

}  // namespace
}  // namespace paceline
