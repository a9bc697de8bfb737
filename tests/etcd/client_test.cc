#include "runtime/etcd/client.h"

#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "nodes/coordinator/etcd_record.h"
#include "runtime/net/certificates.h"
#include "support/cluster_test.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

template <typename Request>
auto UntilAnswered(const Request& request) {
  std::optional<decltype(request())> answer;
  Eventually([&] {
    try {
      answer = request();
    } catch (const Unavailable&) {
    }
    return answer.has_value();
  });
  return answer.value();
}

// Runs only the three etcd members of a local cluster.
class EtcdTest : public testing::Test {
 protected:
  EtcdTest() {
    cluster_.StartEtcd();
    options_.timeout = 20s;
    EtcdClient client(options_);
    for (size_t i = 0; i < options_.endpoints.size(); ++i) {
      EXPECT_TRUE(Eventually([&] { return client.Health(i).has_leader; }));
    }
  }

  TempFolder folder_;
  LocalCluster cluster_ = LocalCluster::Create(folder_.path() / "job");
  EtcdOptions options_ = cluster_.job().etcd;
};

TEST_F(EtcdTest, SwapsOnlyTheExpectedValueAndTellsWhatIsThere) {
  EtcdClient etcd(options_);
  const std::string binary("\0\xff\"\n", 4);
  EXPECT_EQ(etcd.Read("key"), "");
  EXPECT_EQ(etcd.Swap("key", "wrong", "never"), "");
  EXPECT_EQ(etcd.Swap("key", "", binary), binary);
  EXPECT_EQ(etcd.Swap("key", "", "never"), binary);
  EXPECT_EQ(etcd.Swap("key", "wrong", "never"), binary);
  EXPECT_EQ(etcd.Swap("key", binary, "second"), "second");
  EXPECT_EQ(etcd.Read("key"), "second");
  EXPECT_EQ(etcd.Read("other"), "");
}

TEST_F(EtcdTest, TellsTheTimeOfItsSyncsAndMovesItsLead) {
  EtcdClient etcd(options_);
  EXPECT_GT(etcd.Syncs().time, 0s);
  for (size_t successor = 0; successor < 2; ++successor) {
    EXPECT_TRUE(Eventually([&] {
      // A member that does not lead refuses, and the next is asked.
      return UntilAnswered([&] {
        etcd.MoveLeader(etcd.Health(successor).member);
        return etcd.Health(successor).is_leader;
      });
    }));
  }
}

TEST_F(EtcdTest, ACommitDoesNotWriteTheSlotMapAgain) {
  const auto ask = [](auto request) {
    std::promise<RecordAnswer> answer;
    request([&](RecordAnswer given) { answer.set_value(std::move(given)); });
    return answer.get_future().get();
  };
  EtcdRecord writer(options_, "job");
  EtcdRecord reader(options_, "job");
  EtcdClient etcd(options_);
  pb::CommitRecord record;
  std::string value;
  const auto write = [&] {
    record.set_write(record.write() + 1);
    const std::string desired = record.SerializeAsString();
    EXPECT_EQ(ask(std::bind_front(&EtcdRecord::Swap, &writer, value, desired)), desired);
    EXPECT_EQ(ask(std::bind_front(&EtcdRecord::Swap, &reader, value, "late")), desired);
    EXPECT_EQ(ask(std::bind_front(&EtcdRecord::Read, &reader)), desired);
    value = desired;
    return etcd.Read("/paceline/job/record").size();
  };
  for (int slot = 0; slot < 200; ++slot) {
    record.mutable_slot_map()->add_assignments()->mutable_node()->set_name(std::to_string(slot));
  }
  record.set_format(1);
  EXPECT_GT(write(), 1000);
  record.set_format(2);
  EXPECT_LT(write(), 100);
  record.mutable_slot_map()->mutable_assignments(7)->set_closing(true);
  write();

  const std::string slot_map = etcd.Read("/paceline/job/seating");
  etcd.Swap("/paceline/job/seating", slot_map, "untouched");
  write();
  EXPECT_EQ(etcd.Read("/paceline/job/seating"), "untouched");
  writer.Stop();
  reader.Stop();
}

TEST_F(EtcdTest, ExactlyOneOfSeveralRivalsWins) {
  for (int round = 0; round < 10; ++round) {
    std::atomic<int> winners = 0;
    std::deque<std::jthread> rivals;
    for (const std::string& endpoint : options_.endpoints) {
      rivals.emplace_back([&] {
        EtcdClient etcd({{endpoint}, options_.tls, options_.timeout});
        if (etcd.Swap(std::to_string(round), "", endpoint) == endpoint) ++winners;
      });
    }
    rivals.clear();
    EXPECT_EQ(winners, 1);
  }
}

TEST_F(EtcdTest, MovesOnFromAPausedMemberAndAnswersNothingWithoutAMajority) {
  EtcdClient etcd(cluster_.job().etcd);
  ASSERT_EQ(UntilAnswered([&] { return etcd.Swap("key", "", "first"); }), "first");
  cluster_.Signal("etcd0", SIGSTOP);
  EXPECT_EQ(UntilAnswered([&] { return etcd.Swap("key", "first", "second"); }), "second");
  EXPECT_FALSE(etcd.Health(0).reachable);

  cluster_.Kill("etcd1");
  for (int i = 0; i < 3; ++i) {
    EXPECT_THAT([&] { etcd.Read("key"); }, ThrowsMessage<Unavailable>(HasSubstr("etcd at https")));
  }
  cluster_.Signal("etcd0", SIGCONT);
  EXPECT_EQ(UntilAnswered([&] { return etcd.Read("key"); }), "second");
}

TEST_F(EtcdTest, WaitsLongerWhenEveryRequestTimesOut) {
  options_.timeout = 1ms;
  EtcdClient etcd(options_);
  const std::string slow_to_write(500'000, 'x');
  EXPECT_EQ(UntilAnswered([&] { return etcd.Swap("key", "", slow_to_write); }), slow_to_write);
}

TEST_F(EtcdTest, IsClosedToAnotherAuthoritysCertificate) {
  TlsFiles foreign = Authority(folder_.path() / "foreign").IssueClient("client");
  foreign.ca = options_.tls.value().ca;
  EtcdClient stranger({options_.endpoints, foreign, options_.timeout});
  ASSERT_NE(std::signal(SIGPIPE, SIG_IGN), SIG_ERR);
  EXPECT_THROW(stranger.Read("key"), Unavailable);
}

TEST_F(EtcdTest, SaysWhyAMembersCertificateIsNotValid) {
  TlsFiles suspicious = options_.tls.value();
  suspicious.ca = Authority(folder_.path() / "foreign").IssueClient("client").ca;
  EtcdClient etcd({options_.endpoints, suspicious, options_.timeout});
  EXPECT_THAT([&] { etcd.Read("key"); },
              ThrowsMessage<Unavailable>(HasSubstr("certificate is not valid here")));
}

TEST_F(EtcdTest, ListsItsMembersOfWhichOneLeads) {
  EtcdClient etcd(options_);
  std::vector<std::string> names;
  for (const EtcdMember& member : etcd.Members()) names.push_back(member.name);
  EXPECT_THAT(names, testing::UnorderedElementsAre("etcd0", "etcd1", "etcd2"));
  EXPECT_TRUE(Eventually([&] {
    return std::ranges::count_if(std::array{0, 1, 2},
                                 [&](int i) { return etcd.Health(i).is_leader; }) == 1;
  }));
}

}  // namespace
}  // namespace paceline
