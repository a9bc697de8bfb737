// A client may call a command refused only if no round can hold it.
#include "core/protocol/client/command_queue.h"

#include <gmock/gmock.h>

namespace paceline {
namespace {

constexpr Peer kPrimary = 1;

class Uploads : public testing::Test, private Host {
 protected:
  Uploads() {
    job_.ledger.set_version(5);
    job_.placement.add_shards();
    job_.replicas.push_back({kPrimary});
    ChangePrimary();
    pb::Command command;
    command.mutable_declare()->set_name("ads");
    id_ = commands_.Submit(command, {{Bytes::CopyOf("rows")}});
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
  uint64_t id_ = 0;

 private:
  Time Now() const override { return {}; }
  void Introduce(const pb::Node& /*node*/) override {}
  void Send(Peer /*to*/, Message message) override { last_stage_ = message.envelope.stage(); }
  size_t Backlog(Peer /*to*/) const override { return 0; }
  void Log(std::string_view /*text*/) override {}

  pb::Stage last_stage_;
};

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
