// A client may call a command refused only if no round can hold it. Its writes run once, in order,
// and what its caller has given up does not pile up.
#include "core/protocol/client/command_queue.h"

#include <gmock/gmock.h>

#include "core/protocol/coordinator/command_filter.h"
#include "core/protocol/timing/staging.h"
#include "ledger/rounds.h"

namespace paceline {
namespace {

constexpr Peer kPrimary = 1;

class Commands : public testing::Test, private Host {
 protected:
  Commands() {
    job_.ledger.set_version(5);
    job_.placement.add_shards();
    job_.replicas.push_back({kPrimary});
    ChangePrimary();
  }

  struct Call {
    uint64_t id;
    uint64_t fingerprint;
  };
  Call Submit(const pb::Command& command, const std::vector<Payload>& upload = {}) {
    const uint64_t fingerprint = FingerprintOf(command, upload);
    return {commands_.Submit(command, upload, fingerprint, job_.ledger.reshaped_at()), fingerprint};
  }
  Call Assign(std::string_view rows) {
    pb::Command command;
    command.mutable_assign();
    return Submit(command, {{Bytes::CopyOf(rows)}});
  }
  bool TimeOut(Call call) { return commands_.Abandon(call.id, call.fingerprint, {}); }
  void Commit(uint64_t sequence) {
    pb::Outcome outcome;
    outcome.set_sequence(sequence);
    outcome.set_version(job_.ledger.version());
    commands_.OnOutcome(outcome);
  }

  void ChangePrimary() {
    job_.placement.mutable_shards(0)->set_term(job_.placement.shards(0).term() + 1);
    stager_.OnPlacement();
  }

  void Answer(pb::Receipt::Result result) {
    pb::Receipt receipt;
    receipt.set_source(last_stage_.source());
    receipt.set_index(last_stage_.index());
    receipt.set_attempt(last_stage_.attempt());
    receipt.set_result(result);
    if (result == pb::Receipt::INVALID) receipt.set_error("no room");
    stager_.OnReceipt(kPrimary, receipt);
    commands_.OnReceipts();
  }

  pb::ClientBeat Beat() {
    pb::ClientBeat beat;
    commands_.FillBeat(beat);
    return beat;
  }

  JobView job_{.session = PeerOfSession(7)};
  Stager stager_{*this, job_};
  Reader reader_{*this, job_};
  CommandQueue commands_{job_, stager_, reader_};

 private:
  Time Now() const override { return {}; }
  void Introduce(const pb::Node& /*node*/) override {}
  void Send(Peer /*to*/, Message message) override { last_stage_ = message.envelope.stage(); }
  size_t Backlog(Peer /*to*/) const override { return 0; }
  void Log(std::string_view /*text*/) override {}

  pb::Stage last_stage_;
};

class Uploads : public Commands {
 protected:
  Uploads() {
    pb::Command command;
    command.mutable_declare()->set_name("ads");
    id_ = commands_.Submit(command, {{Bytes::CopyOf("rows")}});
  }

  uint64_t id_ = 0;
};

TEST_F(Commands, NoBeatIsLargerThanAReceiverTakes) {
  const auto submit = [&](size_t bytes) {
    pb::Command command;
    command.mutable_restore()->add_positions()->set_cursor(std::string(bytes, 'c'));
    return Submit(command).id;
  };
  EXPECT_THAT(commands_.TakeOutcome(submit(kMaxCommandBytes)).value().error(),
              testing::HasSubstr("60 MB at most"));
  const uint64_t first = submit(kMaxCommandBytes / 2);
  const uint64_t second = submit(kMaxCommandBytes / 2);
  EXPECT_EQ(Beat().commands_size(), 1);
  Commit(first);
  EXPECT_EQ(Beat().commands(0).sequence(), second);
}

TEST_F(Commands, ARepeatTakesUpTheWriteThatTimedOut) {
  const Call first = Assign("rows");
  TimeOut(first);
  for (int repeat = 0; repeat < 3; ++repeat) {
    const Call again = Assign("rows");
    EXPECT_EQ(again.id, first.id);
    TimeOut(again);
  }
  Answer(pb::Receipt::STAGED);
  EXPECT_EQ(Beat().commands_size(), 1);
  Commit(first.id);
  EXPECT_TRUE(commands_.TakeOutcome(Assign("rows").id));
  EXPECT_NE(Assign("rows").id, first.id);  // That call succeeded, so this one is new.
}

TEST_F(Commands, AWriteThatARollbackHasUndoneIsRunAgain) {
  pb::Command declaration;
  declaration.mutable_declare()->set_name("ads");
  const Call first = Submit(declaration);
  TimeOut(first);
  Commit(first.id);
  job_.ledger.set_reshaped_at(6);
  EXPECT_NE(Submit(declaration).id, first.id);
}

// The checkpoint may hold it. Its caller asks the tables, and then assigns anew what they lack.
TEST_F(Commands, AnAssignmentIsTakenUpOnceEvenAfterARollback) {
  const Call first = Assign("rows");
  TimeOut(first);
  Commit(first.id);
  job_.ledger.set_reshaped_at(6);
  EXPECT_EQ(Assign("rows").id, first.id);
  EXPECT_NE(Assign("rows").id, first.id);
}

TEST_F(Commands, OtherWritesWaitUntilTheAbandonedOneIsWithdrawn) {
  const Call old = Assign("old");
  Answer(pb::Receipt::STAGED);
  Beat();
  TimeOut(old);
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(TimeOut(Assign(std::to_string(i))));
  const Call last = Assign("new");
  EXPECT_TRUE(commands_.Withdrawing());
  ASSERT_EQ(Beat().commands_size(), 1);
  EXPECT_THAT(Beat().commands(0).refusal(), testing::HasSubstr("withdrew"));

  Commit(old.id);
  EXPECT_FALSE(commands_.Withdrawing());
  EXPECT_FALSE(commands_.TakeOutcome(old.id));
  Answer(pb::Receipt::STAGED);
  ASSERT_EQ(Beat().commands_size(), 1);
  EXPECT_EQ(Beat().commands(0).sequence(), last.id);
}

TEST_F(Commands, StepsWaitForAnAbandonedWriteThatHasNoUpload) {
  pb::Command command;
  command.mutable_alter()->mutable_declared()->set_name("ads");
  const Call change = Submit(command);
  Beat();
  TimeOut(change);
  commands_.Supersede();
  EXPECT_TRUE(commands_.Withdrawing());
  Commit(change.id);
  EXPECT_FALSE(commands_.Withdrawing());
}

TEST_F(Commands, AWriteThatNobodyRepeatsIsWithdrawn) {
  TimeOut(Assign("rows"));
  commands_.Tick(Time() + timing::kRepeatWindow);
  EXPECT_FALSE(commands_.Withdrawing());
  commands_.Tick(Time() + timing::kRepeatWindow + 1s);
  EXPECT_TRUE(commands_.Withdrawing());
}

TEST_F(Commands, AbandonedReadsAndSnapshotsDoNotPileUp) {
  pb::Command barrier;
  barrier.mutable_barrier();
  pb::Command pin;
  pin.mutable_pin();
  for (int i = 0; i < 100; ++i) {
    const Call read = Submit(barrier);
    const Call take = Submit(pin);
    Beat();
    TimeOut(read);
    if (!TimeOut(take)) continue;
    pb::Command release;
    release.mutable_pin()->set_hold(take.id);
    release.mutable_pin()->set_release(true);
    TimeOut(Submit(release));
  }
  ASSERT_EQ(Beat().commands_size(), 1);
  Commit(Beat().commands(0).sequence());
  Submit(pin);
  EXPECT_EQ(Beat().commands_size(), 1);
}

TEST_F(LedgerTest, TheAssignmentOfAReplacedWorkerGetsNoRound) {
  Begin(kAsync, {"w"});
  pb::Command late = Command(Worker("w").session());
  next_.clear_commands();
  late.mutable_assign();
  late.set_author("w");
  EXPECT_TRUE(CommandFilter(ledger_).NeedsRound(Role::kWorker, late));
  Join("w");
  Commit();
  EXPECT_FALSE(CommandFilter(ledger_).NeedsRound(Role::kWorker, late));
}

TEST_F(Uploads, OneThatNoCoordinatorHasSeenIsRefusedAtOnce) {
  EXPECT_EQ(Beat().commands_size(), 0);
  Answer(pb::Receipt::INVALID);
  EXPECT_THAT(commands_.TakeOutcome(id_).value().error(), testing::HasSubstr("no room"));
}

TEST_F(Uploads, OneThatAnEarlierPrimaryTookIsWithdrawnThroughTheLedger) {
  Answer(pb::Receipt::STAGED);
  ASSERT_EQ(Beat().commands_size(), 1);
  ChangePrimary();
  Answer(pb::Receipt::INVALID);
  EXPECT_FALSE(commands_.TakeOutcome(id_));
  const pb::ClientBeat beat = Beat();
  ASSERT_EQ(beat.commands_size(), 1);
  EXPECT_THAT(beat.commands(0).refusal(), testing::HasSubstr("no room"));
  EXPECT_FALSE(beat.commands(0).has_upload());
}

}  // namespace
}  // namespace paceline
