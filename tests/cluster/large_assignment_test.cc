// Assignments that take several commands, with pieces far smaller than a real one's.
#include <list>
#include <numeric>

#include "admin/process/poll.h"
#include "client/catalog.h"
#include "client/uploads.h"
#include "cluster/cli_test.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint32_t kDim = 64;
constexpr size_t kPieceBytes = size_t{1} << 20;

class LargeAssignment : public CliTest {
 protected:
  void Start(const ClusterShape& shape, size_t rows) {
    StartCluster(shape);
    keys_.resize(rows);
    std::iota(keys_.begin(), keys_.end(), 0);
    Worker worker = connect(job(), "w", 60s);
    rows_ = worker.sparse("rows", kDim);
    top_ = worker.dense("top", kDim);
    worker.close(60s);
    driver_.emplace(job(), Role::kWorker);
    driver_->Barrier(DeadlineAfter(60s));
  }

  void TearDown() override {
    driver_.reset();
    CliTest::TearDown();
  }

  static pb::Command Assignment() {
    pb::Command command;
    command.mutable_assign();
    command.mutable_condition();
    return command;
  }

  TableRows Fill(const Table& table, float value) {
    const size_t rows = table.dim == 0 ? 0 : keys_.size();
    const auto& values = values_.emplace_back(table.size + rows * kDim, value);
    return {&SpecOf(*driver_, table), std::span(keys_).first(rows), values};
  }

  void SendPiece(uint32_t index, bool last, const std::vector<TableRows>& tables) {
    pb::Command command = Assignment();
    command.mutable_piece()->set_index(index);
    command.mutable_piece()->set_last(last);
    std::vector<Payload> upload;
    if (!tables.empty()) upload = SplitUpload(tables, driver_->config().shards);
    ASSERT_EQ(driver_->Run("for a piece", command, DeadlineAfter(60s), upload).conflict(), 0);
  }

  void Assign(float value, const pb::Command& command = Assignment()) {
    const std::vector tables = {Fill(rows_, value), Fill(top_, value)};
    ASSERT_EQ(AssignInPieces(*driver_, tables, DeadlineAfter(60s), command, kPieceBytes).conflict(),
              0);
  }

  void ExpectAll(float value) const {
    const Read read = observe(job()).read({{rows_, keys_}, {top_}}, 60s);
    for (const Table& table : {rows_, top_}) {
      EXPECT_EQ(std::ranges::count(read[table], value), read[table].size()) << table.name;
    }
  }

  std::vector<uint64_t> keys_;
  std::list<std::vector<float>> values_;
  Table rows_;
  Table top_;
  std::optional<Driver> driver_;
};

TEST_F(LargeAssignment, OverwritesOrAdds) {
  Start({.shards = 2, .replicas = 1}, 20'000);
  Assign(2);
  ExpectAll(2);
  pb::Command command = Assignment();
  for (const char* table : {"rows", "top"})
    command.mutable_condition()->add_added(TableIdOf(table));
  Assign(3, command);
  ExpectAll(5);
}

TEST_F(LargeAssignment, OrASmallOneSumsTheRepeatedKeysThatItAdds) {
  Start({.shards = 2, .replicas = 1}, 2);
  const std::vector<uint64_t> keys = {1, 0, 1, 0};
  std::vector<float> values(2 * kDim, 1);
  values.resize(4 * kDim, 10);
  const std::vector<float> top(kDim, 11);
  Worker worker = connect(job(), "w", 60s);
  worker.assign_if({{rows_, keys, values}, {top_, {}, top}}, {.added = {"rows", "top"}}, 60s);
  ExpectAll(11);
}

// Its last piece takes much the longest, so some try is nearly sure to end there.
TEST_F(LargeAssignment, GoesOnWhereItTimedOutAndAddsOnce) {
  Start({.shards = 1, .replicas = 1}, 10'000);
  Worker worker = connect(job(), "w", 60s);
  top_ = worker.dense("tower", 16 << 20);
  worker.close(60s);
  driver_->Barrier(DeadlineAfter(60s));
  pb::Command command = Assignment();
  for (const char* table : {"rows", "tower"})
    command.mutable_condition()->add_added(TableIdOf(table));
  const std::vector tables = {Fill(rows_, 1), Fill(top_, 1)};
  for (Duration timeout = 1ms;; timeout += timeout / 2) {
    try {
      const Deadline deadline = DeadlineAfter(timeout);
      ASSERT_EQ(AssignInPieces(*driver_, tables, deadline, command, kPieceBytes).conflict(), 0);
      break;
    } catch (const Unavailable&) {
      ASSERT_LT(timeout, 60s);
    }
  }
  ExpectAll(1);
}

TEST_F(LargeAssignment, IsMadeAgainIfATableOfAnEarlierPieceWasDroppedBeforeItsRepeat) {
  Start({.shards = 1, .replicas = 1}, 100);
  Worker worker = connect(job(), "w", 60s);
  top_ = worker.dense("tower", 16 << 20);
  driver_->Barrier(DeadlineAfter(60s));
  bool dropped = false;
  for (int attempt = 1; !dropped; ++attempt) {
    ASSERT_LE(attempt, 10) << "no try timed out in the last piece";
    const auto value = static_cast<float>(attempt);
    const std::vector tables = {Fill(rows_, value), Fill(top_, value)};
    const auto has_landed = [&] {
      return observe(job()).read({{rows_, keys_}}, 60s)[rows_][0] == value;
    };
    for (Duration timeout = Duration(20ms) / attempt;; timeout *= 2) {
      try {
        AssignInPieces(*driver_, tables, DeadlineAfter(timeout), Assignment(), kPieceBytes);
        break;
      } catch (const Unavailable&) {
        ASSERT_LT(timeout, 120s);
      }
      if (dropped || !PollUntil(has_landed, 2s)) continue;
      Succeed({"table", "drop", "rows"});
      rows_ = connect(job(), "other", 60s).sparse("rows", kDim);
      driver_->Barrier(DeadlineAfter(60s));
      dropped = true;
    }
    ExpectAll(value);
  }
}

TEST_F(LargeAssignment, IsUnseenUntilItsLastPieceAndOutlastsRebuildsAndRestarts) {
  Start({.shards = 1}, 20'000);
  SendPiece(0, false, {});
  SendPiece(1, false, {Fill(rows_, 7)});
  ExpectAll(0);
  const std::string saved = scratch() / "saved";
  Succeed({"checkpoint", saved});
  for (const char* replica : {"shard0-a", "shard0-b", "shard0-c"}) {
    cluster().Kill(replica);
    cluster().Wipe(replica);
    cluster().Start(replica);
    cluster().WaitUntilHealthy();
  }
  for (const char* replica : {"shard0-a", "shard0-b", "shard0-c"}) cluster().Kill(replica);
  cluster().Up();
  ExpectAll(0);
  SendPiece(2, true, {Fill(top_, 7)});
  ExpectAll(7);
  Succeed({"restore", saved, "--replace"});
  ExpectAll(0);
}

TEST_F(LargeAssignment, LeavesNothingOfAnAttemptThatWasGivenUp) {
  Start({.shards = 1, .replicas = 1}, 100);
  SendPiece(0, false, {});
  SendPiece(1, false, {Fill(rows_, 7)});
  SendPiece(0, false, {});
  SendPiece(1, true, {Fill(top_, 0)});
  ExpectAll(0);
}

TEST_F(LargeAssignment, ChangesNothingIfItsRowsWouldNotFit) {
  Start(
      {.shards = 1, .replicas = 1, .edit = [](Job& job) { job.resources.memory_bytes = 32 << 20; }},
      80'000);
  EXPECT_THAT([&] { Assign(2); }, ThrowsMessage<InvalidArgument>(HasSubstr("was refused")));
  ExpectAll(0);
  keys_.resize(20'000);
  Assign(2);
  ExpectAll(2);
}

}  // namespace
}  // namespace paceline
