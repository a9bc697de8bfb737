#include <gmock/gmock.h>

#include "ledger/rounds.h"

namespace paceline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Pieces : public LedgerTest {
 protected:
  Pieces() { Begin(kAsync, {"a", "b"}); }

  pb::Command& Piece(const std::string& worker, uint32_t index, bool last = false) {
    pb::Command& command = Command(Worker(worker).session());
    command.set_author(worker);
    command.mutable_assign();
    command.mutable_piece()->set_index(index);
    command.mutable_piece()->set_last(last);
    command.set_has_upload(index > 0);
    command.mutable_condition()->set_watched(1);
    command.mutable_condition()->set_written(1);
    return command;
  }

  RoundEffect Send(const std::string& worker, uint32_t index, bool last = false) {
    Piece(worker, index, last);
    return Commit();
  }

  void ExpectDiscardedByNextRound() {
    EXPECT_TRUE(Commit().discards_held);
    EXPECT_THAT(Send("a", 2, true).uploads, IsEmpty());
    EXPECT_EQ(LastOutcome().conflict(), pb::Condition::LAPSED);
  }
};

TEST_F(Pieces, ChangeNothingUntilTheLastAndOtherSendersWaitForIt) {
  const Version changed = state().pins().tables_changed();
  Send("a", 0);
  const RoundEffect first = Send("a", 1);
  EXPECT_THAT(first.held, ElementsAre(0));
  EXPECT_THAT(first.uploads, IsEmpty());
  EXPECT_FALSE(Send("b", 0).discards_held);
  EXPECT_EQ(LastOutcome().conflict(), pb::Condition::BUSY);
  EXPECT_EQ(state().pins().tables_changed(), changed);

  ledger_ = Ledger(state());
  const RoundEffect last = Send("a", 2, true);
  EXPECT_EQ(last.last_piece, 0);
  EXPECT_THAT(last.uploads, ElementsAre(0));
  EXPECT_EQ(state().pins().tables_changed(), ledger_.version());
  Send("b", 0);
  EXPECT_EQ(LastOutcome().conflict(), pb::Condition::WRITTEN);
}

TEST_F(Pieces, AreAllDiscardedIfTheConditionFailsAtTheLast) {
  Send("a", 0);
  Send("a", 1);
  Step("b").set_examples(1);
  Piece("a", 2, true).mutable_condition()->set_untrained(true);
  const RoundEffect effect = Commit();
  EXPECT_EQ(LastOutcome().conflict(), pb::Condition::TRAINED);
  EXPECT_TRUE(effect.discards_held);
  EXPECT_FALSE(effect.last_piece.has_value());
  EXPECT_THAT(effect.uploads, IsEmpty());
}

TEST_F(Pieces, AreDiscardedWhenTheirAuthorDies) {
  Send("a", 0);
  Send("a", 1);
  Depart("a", "it hung up");
  ExpectDiscardedByNextRound();
}

TEST_F(Pieces, AreDiscardedWhenATableIsDropped) {
  pb::TableSpec& spec = *Command().mutable_declare();
  spec.set_name("t");
  spec.set_dim(1);
  Send("a", 0);
  Send("a", 1);
  Command().set_drop("t");
  ExpectDiscardedByNextRound();
}

TEST_F(Pieces, AreDiscardedAfterTwoMinutesWithoutAnother) {
  Send("a", 0);
  Send("a", 1);
  for (int second = 0; second < 120; ++second) {
    unix_millis_ += 1000;
    ASSERT_FALSE(Commit().discards_held);
  }
  unix_millis_ += 1000;
  ExpectDiscardedByNextRound();
}

TEST_F(Pieces, CannotFollowAGapOrAClaimInTheirOwnRound) {
  Piece("a", 0);
  EXPECT_THAT(Send("a", 1).held, IsEmpty());
  EXPECT_EQ(LastOutcome().conflict(), pb::Condition::LAPSED);
  Send("a", 0);
  EXPECT_THAT(Send("a", 2, true).uploads, IsEmpty());
  EXPECT_EQ(LastOutcome().conflict(), pb::Condition::LAPSED);
}

}  // namespace
}  // namespace paceline
