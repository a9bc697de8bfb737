// Which of two histories of a job a recovery goes on with.
#include "core/protocol/coordinator/histories.h"

#include <gmock/gmock.h>

#include <deque>

namespace paceline {
namespace {

using testing::HasSubstr;

class TwoHistories : public testing::Test {
 protected:
  // All share versions 1 to 10. The rest are of one term, in this generation.
  pb::SlotMap& Add(const std::string& holder, uint64_t term_id, uint64_t generation,
                   Version version, Version changed_version) {
    Terms& terms = terms_.emplace_back();
    for (const auto& [first_version, id] : {std::pair<Version, uint64_t>(1, 1), {11, term_id}}) {
      if (first_version > version) continue;
      terms.Add()->set_first_version(first_version);
      terms.rbegin()->set_id(id);
    }
    copies_.push_back({{version, FirstStampOf(generation) + version, &terms, changed_version},
                       &slot_maps_.emplace_back(),
                       holder});
    return slot_maps_.back();
  }

  static void GiveUp(pb::SlotMap& slot_map, const std::string& name, Version at) {
    pb::Release& release = *slot_map.add_releases();
    release.set_name(name);
    release.set_given_up_at(at);
  }

  // Who holds the tip of the chosen one.
  std::string Choice(const std::string& running = "nobody") {
    histories_ = SortIntoHistories(copies_);
    for (History& history : histories_) history.runs = history.copies[0]->holder == running;
    const History* chosen = ChooseHistory(histories_, 0);
    return chosen == nullptr ? "the operator's" : chosen->copies[0]->holder;
  }

  std::deque<Terms> terms_;
  std::deque<pb::SlotMap> slot_maps_;
  std::vector<Copy> copies_;
  std::vector<History> histories_;
};

TEST_F(TwoHistories, ShorterCopiesOfOneMakeNoOther) {
  Add("a", 0, 1, 7, 7);
  Add("b", 2, 2, 50, 50);
  Add("c", 2, 2, 20, 20);
  EXPECT_EQ(Choice(), "b");
  EXPECT_EQ(histories_.size(), 1);
}

TEST_F(TwoHistories, TheOnlyOneWithStepsWinsWhateverItsGeneration) {
  Add("a", 2, 2, 12, 11);
  Add("b", 3, 9, 30, 10);
  EXPECT_EQ(Choice(), "a");
  EXPECT_EQ(Choice("b"), "a");
}

TEST_F(TwoHistories, OfTwoWithStepsTheRunningOneWinsOrElseTheOperatorChooses) {
  Add("a", 2, 2, 50, 50);
  Add("b", 3, 2, 15, 15);
  Add("c", 0, 1, 10, 10);
  EXPECT_EQ(Choice("b"), "b");
  EXPECT_EQ(Choice(), "the operator's");
  EXPECT_THAT(Describe(histories_[1], histories_[0], /*has_resharded=*/false),
              HasSubstr("(versions 11 to 15, on b)"));
  EXPECT_EQ(ChooseHistory(histories_, histories_[1].id()), &histories_[1]);
}

TEST_F(TwoHistories, OneThatWentOnWithoutTheOthersServersHasGivenItUp) {
  pb::SlotMap& of_a = Add("a", 2, 2, 50, 50);
  pb::SlotMap& of_b = Add("b", 3, 2, 15, 15);
  GiveUp(of_b, "a", 5);
  EXPECT_EQ(Choice(), "the operator's");
  of_b.mutable_releases(0)->set_given_up_at(11);
  EXPECT_EQ(Choice(), "b");
  GiveUp(of_a, "b", 11);
  EXPECT_EQ(Choice(), "the operator's");
}

}  // namespace
}  // namespace paceline
