#include <future>
#include <numeric>

#include "client/client_test.h"
#include "core/base/hash.h"

namespace paceline {
namespace {

using testing::Each;

constexpr size_t kFloats = 600'000;

class HostGroupTest : public ClientTest {
 protected:
  Worker Join(const std::string& name, const std::string& group) const {
    return connect(job(), name, kPatient, {.host_group = group});
  }

  uint64_t PushedBytes() const {
    uint64_t bytes = 0;
    const pb::Status status = Operator(job()).FetchStatus(kPatient);
    for (const auto& replica : status.replicas()) bytes += replica.totals().pushed_bytes();
    return bytes;
  }
};

TEST_F(HostGroupTest, LockstepIsExactAndSendsFewerBytes) {
  constexpr int kWorkers = 4;
  constexpr int kSteps = 40;
  Start(kLockstep, kWorkers);
  const auto train = [&](int index) {
    Worker worker = Join("w" + std::to_string(index), "host");
    const Table dense = worker.dense("dense", kFloats);
    const Table sparse = worker.sparse("sparse", 1);
    const Keys keys = {0, static_cast<uint64_t>(index + 1)};
    for (int clock = 0; clock < kSteps; ++clock) {
      Step step = worker.begin(kPatient);
      const Read read = step.read({{dense}, {sparse, keys}});
      EXPECT_EQ(std::ranges::count(read[dense], clock * kWorkers), kFloats);
      EXPECT_THAT(Copy(read[sparse]), testing::ElementsAre(clock * kWorkers, clock));
      EXPECT_EQ(read.min_clock(), clock);
      step.push({{dense, {}, Floats(kFloats, 1)}, {sparse, keys, Floats(2, 1)}});
    }
    worker.close(kPatient);
  };
  std::vector<std::future<void>> workers;
  workers.reserve(kWorkers);
  for (int i = 0; i < kWorkers; ++i) workers.push_back(std::async(std::launch::async, train, i));
  for (std::future<void>& worker : workers) worker.get();
  EXPECT_LT(PushedBytes(), kWorkers * kSteps * kFloats * sizeof(float));
}

// Keys repeat within a read and between reads, and each row says which key it belongs to.
TEST_F(HostGroupTest, SharedAndPrefetchedRowsAreEachWorkersOwn) {
  constexpr int kWorkers = 4;
  constexpr size_t kDim = 3;
  constexpr size_t kRows = 30'000;
  const auto rows_of = [](const Keys& keys) {
    Floats rows;
    for (const uint64_t key : keys) rows.insert(rows.end(), kDim, static_cast<float>(key));
    return rows;
  };
  Start(kAsync);
  Keys all(kRows);
  std::iota(all.begin(), all.end(), 0);
  Worker first = Join("first", "host");
  first.begin(kPatient).push({{first.sparse("rows", kDim), all, rows_of(all)}}).wait(kPatient);
  first.close(kPatient);
  const auto train = [&](int index) {
    Worker worker = Join("w" + std::to_string(index), "host");
    const Table table = worker.table("rows");
    const Table unread = worker.sparse("unread", 1);
    const auto keys_at = [&](uint64_t count) {
      Keys keys(10'000 + 1000 * index);
      for (size_t i = 0; i < keys.size(); ++i) keys[i] = Mix(count << 32 | i * (index + 1)) % kRows;
      return keys;
    };
    for (uint64_t count = 0; count < 30; ++count) {
      Step step = worker.begin(kPatient);
      const Keys keys = keys_at(count);
      EXPECT_EQ(Copy(step.read({{unread, {}}, {table, keys}})[table]), rows_of(keys));
      if (index == 0) worker.prefetch({{table, keys_at(count + 1)}});
      step.push({});
    }
    worker.close(kPatient);
  };
  std::vector<std::future<void>> workers;
  workers.reserve(kWorkers);
  for (int i = 0; i < kWorkers; ++i) workers.push_back(std::async(std::launch::async, train, i));
  for (std::future<void>& worker : workers) worker.get();
}

TEST_F(HostGroupTest, LargeDenseTablesAreSharedUnlessGroupsAreOff) {
  constexpr size_t kLarge = 3'000'000;
  constexpr int kSteps = 8;
  constexpr size_t kBytesAlone = size_t{2} * kSteps * kLarge * sizeof(float);
  Start(kLockstep);
  for (const std::string group : {"off", ""}) {
    std::array workers = {Join("a", group), Join("b", group)};
    const Table dense = workers[0].dense("dense", kLarge);
    workers[1].table("dense");
    const uint64_t before = PushedBytes();
    const auto train = [&](Worker* worker) {
      const Floats ones(kLarge, 1);
      for (int i = 0; i < kSteps; ++i) worker->begin(kPatient).push({{dense, {}, ones}});
      worker->close(kPatient);
    };
    std::future<void> other = std::async(std::launch::async, train, &workers[1]);
    train(workers.data());
    other.get();
    if (group == "off") {
      EXPECT_TRUE(Eventually([&] { return PushedBytes() - before >= kBytesAlone; }));
    } else {
      EXPECT_LT(PushedBytes() - before, kBytesAlone - kLarge);
    }
  }
}

TEST_F(HostGroupTest, AllocatedRowsInOrderAreLentAndSummed) {
  constexpr size_t kDim = 5;
  Start(kLockstep, 2);
  std::array workers = {Join("aggregator", "host"), Join("neighbour", "host")};
  Keys unordered(20'000);
  std::iota(unordered.begin(), unordered.end(), 0);
  Keys keys;
  Floats expected;
  for (const uint32_t i : workers[0].order(workers[0].sparse("rows", kDim), unordered)) {
    keys.push_back(unordered[i]);
    expected.insert(expected.end(), kDim, 2 * static_cast<float>(i));
  }
  for (Worker& worker : workers) {
    const Table table = worker.table("rows");
    const std::shared_ptr<float> memory = worker.allocate(expected.size());
    std::ranges::transform(expected, memory.get(), [](float sum) { return sum / 2; });
    worker.begin(kPatient).push({{table, keys, {memory.get(), expected.size()}, memory}});
    if (&worker == workers.data()) {
      EXPECT_GT(memory.use_count(), 1);
    }
  }
  const Table table = workers[1].table("rows");
  EXPECT_EQ(Copy(workers[1].begin(kPatient).read({{table, keys}})[table]), expected);
}

TEST_F(HostGroupTest, AReadIsSharedUntilItIsChanged) {
  Start(kAsync);
  std::array workers = {Join("aggregator", "host"), Join("neighbour", "host")};
  const Floats ones(kFloats, 1);
  const Table dense = workers[0].dense("dense", kFloats, {.initial_values = ones});
  workers[1].table("dense");
  for (Worker& worker : workers) {
    Step step = worker.begin(kPatient);
    Read read = step.read({{dense}});
    // A worker reads alone until it has found its aggregator.
    while (read.writable(dense).data() == read[dense].data()) read = step.read({{dense}});
    EXPECT_EQ(Copy(read.writable(dense)), ones);
    std::ranges::fill(read.writable(dense), 2);
    EXPECT_EQ(Copy(read.writable(dense)), Floats(kFloats, 2));
    for (Worker& other : workers) EXPECT_EQ(Copy(other.begin().read({{dense}})[dense]), ones);
  }
}

TEST_F(HostGroupTest, AReadOutlivesItsWorkerAndTheAggregator) {
  Start(kAsync);
  std::optional<Worker> aggregator = Join("aggregator", "host");
  const Table dense = aggregator->dense("dense", kFloats);
  const auto add_one = [&](Worker& worker) {
    Step step = worker.begin(kPatient);
    Read read = step.read({{dense}});
    step.push({{dense, {}, Floats(kFloats, 1)}}).wait(kPatient);
    return read;
  };
  add_one(*aggregator);
  std::optional<Worker> neighbour = Join("neighbour", "host");
  neighbour->table("dense");
  const Read kept = add_one(*neighbour);
  neighbour.reset();
  for (int i = 0; i < 10; ++i) add_one(*aggregator);
  aggregator.reset();
  EXPECT_THAT(Copy(kept[dense]), Each(1));
}

}  // namespace
}  // namespace paceline
