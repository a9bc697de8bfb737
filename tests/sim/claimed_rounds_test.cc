// What a recovery makes of logged rounds that the job went on without, and that replicas claim.
#include <gmock/gmock.h>

#include "core/protocol/coordinator/roll_call.h"

namespace paceline {
namespace {

// Each of two shards has one replica, which has applied version 10. The record is of an idle
// history that went on from there.
class ClaimedRounds : public testing::Test, public Host {
 protected:
  ClaimedRounds() {
    pb::Term& shared = *terms_.Add();
    shared.set_first_version(1);
    shared.set_id(1);
    for (const char* name : {"a", "b"}) {
      pb::PromiseReply& reply = testimony_.replies[name];
      reply.set_shard(config_.shards.size());
      reply.mutable_applied()->set_version(10);
      reply.mutable_applied()->set_round(FirstStampOf(1) + 10);
      *reply.mutable_terms() = terms_;
      testimony_.servers[name].set_name(name);
      config_.shards.push_back({testimony_.servers[name]});
    }
    testimony_.record.set_version(15);
    testimony_.record.set_round(FirstStampOf(2) + 5);
    auto& provenance = *testimony_.record.mutable_provenance();
    provenance.set_quiet_rounds(5);
    *provenance.mutable_terms() = terms_;
    pb::Term& idle = *provenance.add_terms();
    idle.set_first_version(11);
    idle.set_id(2);
  }

  void AddLogged(const std::string& name, Version version, bool is_claimed = true) {
    pb::PromiseReply::Held& held = *testimony_.replies[name].add_logged();
    held.set_version(version);
    held.set_round(FirstStampOf(1) + version);
    if (is_claimed) *held.mutable_claim() = terms_;
  }

  std::string Verdict() {
    const ReplicaRoster roster(config_, *this);
    now_ += 1h;
    const pb::GoOn consent;
    const RollCall roll_call(config_, roster, testimony_, consent);
    if (!roll_call.objection().empty()) return roll_call.objection();
    return std::to_string(roll_call.committed().version);
  }

 private:
  Time Now() const override { return now_; }
  void Introduce(const pb::Node&) override {}
  void Send(Peer, Message) override {}
  size_t Backlog(Peer) const override { return 0; }
  Progress ProgressWith(Peer) const override { return {}; }
  void Log(std::string_view) override {}

  Time now_;
  Terms terms_;
  CoordinatorConfig config_;
  Testimony testimony_;
};

TEST_F(ClaimedRounds, OneThatNobodyClaimsIsPassedOver) {
  for (const char* name : {"a", "b"}) AddLogged(name, 11, /*is_claimed=*/false);
  EXPECT_THAT(Verdict(), testing::HasSubstr("that holds version 15"));  // The record's.
}

TEST_F(ClaimedRounds, TheJobWaitsUntilEveryShardHoldsOne) {
  AddLogged("a", 11);
  EXPECT_THAT(Verdict(), testing::HasSubstr("a replica of shard 1 that holds version 11"));
  AddLogged("b", 11);
  EXPECT_EQ(Verdict(), "11");
}

TEST_F(ClaimedRounds, TheLatestThatEveryShardHoldsWins) {
  for (const char* name : {"a", "b"}) AddLogged(name, 11);
  AddLogged("a", 12);
  EXPECT_EQ(Verdict(), "11");
  AddLogged("b", 12);
  EXPECT_EQ(Verdict(), "12");
}

}  // namespace
}  // namespace paceline
