#include <cmath>

#include "client/client_test.h"
#include "core/base/hash.h"
#include "runtime/net/address.h"

namespace paceline {
namespace {

using testing::Each;

class Bf16Tables : public ClientTest, public testing::WithParamInterface<const char*> {};

TEST_P(Bf16Tables, RoundWhatWorkersSendAndReadButSumInFloat32) {
  constexpr size_t kFloats = 700'001;
  Start(kLockstep);
  Worker worker = connect(job(), "w", kPatient, {.host_group = GetParam()});
  const Table dense = worker.dense("dense", kFloats, {.init = Constant{1000}, .bf16 = true});
  const Table sparse = worker.sparse("sparse", 3, {.init = Constant{1000}, .bf16 = true});
  const Table exact = worker.sparse("exact", 3, {.init = Constant{1000}});
  const Keys key = {7};
  const Floats row(3, 1);
  worker.begin().push({{dense, {}, Floats(kFloats, 1)}, {sparse, key, row}, {exact, key, row}});

  const Read read = worker.begin().read({{dense}, {sparse, key}, {exact, key}});
  EXPECT_EQ(std::ranges::count(read[dense], 1000), kFloats);
  EXPECT_THAT(Copy(read[sparse]), Each(1000));
  EXPECT_THAT(Copy(read[exact]), Each(1001));
  EXPECT_EQ(std::ranges::count(Observe(dense), 1001), kFloats);
  EXPECT_THAT(Observe(sparse, key), Each(1001));
}

class Bf16Deltas : public ClientTest {};

TEST_F(Bf16Deltas, AreRoundedOnceAndReplayedAlikeFromTheLog) {
  Start(kLockstep, 2);
  Worker one = Connect("one");
  Worker other = Connect("other");
  const Table lossy = one.sparse("lossy", 3, {.bf16 = true});
  const Table exact = one.sparse("exact", 3);
  const Keys key = {7};
  const auto push = [&](Worker& worker, const Floats& row) {
    return worker.begin().push(
        {{worker.table("lossy"), key, row}, {worker.table("exact"), key, row}});
  };
  push(one, Floats(3, 256));
  push(other, Floats(3, 1)).wait(kPatient);
  EXPECT_THAT(Observe(lossy, key), Each(256));
  EXPECT_THAT(Observe(exact, key), Each(257));

  for (const ServerSpec& server : cluster().job().servers) cluster().Kill(server.name);
  for (const ServerSpec& server : cluster().job().servers) cluster().Start(server.name);
  EXPECT_THAT(Observe(lossy, key), Each(256));
  EXPECT_THAT(Observe(exact, key), Each(257));
}

INSTANTIATE_TEST_SUITE_P(AloneAndInAHostGroup, Bf16Tables, testing::Values("", "host"));

// Its scale is 1, and its other values show in how many bits it has travelled.
const Floats kRow = {127, 0x1.001p-20F, 0};
const Floats kRowIn16Bits = {127, 0x1p-20F, 0};
const Floats kRowIn8Bits = {127, 0, 0};

Floats Repeat(const Floats& row, size_t times) {
  Floats rows;
  for (size_t i = 0; i < times; ++i) rows.insert(rows.end(), row.begin(), row.end());
  return rows;
}

class AskedBits : public ClientTest, public testing::WithParamInterface<const char*> {};

TEST_P(AskedBits, RoundPushesWhichReplayAlikeFromTheLog) {
  Start(kLockstep);
  Worker worker = connect(job(), "w", kPatient, {.host_group = GetParam()});
  Keys keys(100'000);
  std::iota(keys.begin(), keys.end(), 0);
  const std::vector<std::pair<Bits, Floats>> cases = {
      {Bits::k8, kRowIn8Bits}, {Bits::k16, kRowIn16Bits}, {Bits::k32, kRow}};
  std::vector<Table> tables;
  for (const auto& [bits, row] : cases) {
    const Table& table = tables.emplace_back(worker.sparse(std::to_string(tables.size()), 3));
    worker.set_bits(table, bits);
    worker.begin().push({{table, keys, Repeat(kRow, keys.size())}}).wait(kPatient);
    EXPECT_EQ(Observe(table, keys), Repeat(row, keys.size()));
  }
  for (const ServerSpec& server : cluster().job().servers) cluster().Kill(server.name);
  for (const ServerSpec& server : cluster().job().servers) cluster().Start(server.name);
  for (size_t i = 0; i < cases.size(); ++i)
    EXPECT_EQ(Observe(tables[i], keys), Repeat(cases[i].second, keys.size()));
}

TEST_P(AskedBits, RoundReadsButLeaveNothingRoundedForAFinerOne) {
  Start(kAsync);
  Worker worker = connect(job(), "w", kPatient, {.host_group = GetParam()});
  const Keys key = {7};
  const Table table = worker.sparse("rows", 3, {.initial_keys = key, .initial_values = kRow});
  for (const auto& [bits, row] : {std::pair(Bits::k8, kRowIn8Bits),
                                  std::pair(Bits::k16, kRowIn16Bits), std::pair(Bits::k32, kRow)}) {
    worker.set_bits(table, bits);
    Step step = worker.begin();
    for (const bool cached : {false, true}) {
      const Read read = step.read({{table, key}}, {.cached = cached});
      EXPECT_EQ(Copy(read[table]), row);
      EXPECT_EQ(read.rounded(), bits != Bits::k32);
    }
    worker.prefetch({{table, key}});
    step.push();
  }
}

// As a share of their length. The servers' rate of 1 has turned the sign of `saved`.
double ErrorOf(const Floats& saved, const Floats& pushed) {
  double errors = 0;
  double squares = 0;
  for (size_t i = 0; i < pushed.size(); ++i) {
    errors += std::pow(saved[i] + pushed[i], 2);
    squares += std::pow(pushed[i], 2);
  }
  return std::sqrt(errors / squares);
}

TEST_P(AskedBits, UnderEightGoByATablesWidthAndReplayAlikeFromTheLog) {
  struct Case {
    Bits bits;
    uint32_t dim;
    double error;  // Of the push and the delta together.
  };
  Start(kLockstep);
  Worker worker = connect(job(), "w", kPatient, {.host_group = GetParam()});
  Keys keys(2000);
  std::iota(keys.begin(), keys.end(), 0);
  std::vector<std::pair<Table, Floats>> saved;
  for (const auto [bits, dim, error] :
       {Case{Bits::k4, 64, 0.15}, Case{Bits::k2, 64, 0.38}, Case{Bits::k2, 16, 0.135},
        Case{Bits::k2, 17, 0.005}, Case{Bits::k4, 0, 0.037}}) {
    const std::string name = std::to_string(saved.size());
    const TableOptions options = {.optimizer = SGD{.lr = 1}, .age_aware = false};
    const Table table =
        dim > 0 ? worker.sparse(name, dim, options) : worker.dense(name, keys.size(), options);
    const Keys rows = dim > 0 ? keys : Keys();
    Floats pushed(keys.size() * std::max(dim, 1U));
    for (size_t i = 0; i < pushed.size(); ++i) pushed[i] = 2 * UnitInterval(Mix(i)) - 1;
    worker.set_bits(table, bits);
    worker.begin().push({{table, rows, pushed}}).wait(kPatient);
    saved.emplace_back(table, Observe(table, rows));
    EXPECT_NEAR(ErrorOf(saved.back().second, pushed), error, error / 4) << name;
  }
  for (const ServerSpec& server : cluster().job().servers) cluster().Kill(server.name);
  for (const ServerSpec& server : cluster().job().servers) cluster().Start(server.name);
  for (const auto& [table, values] : saved)
    EXPECT_EQ(Observe(table, table.dim > 0 ? keys : Keys()), values);
}

INSTANTIATE_TEST_SUITE_P(AloneAndInAHostGroup, AskedBits, testing::Values("", "host"));

class AutomaticBits : public ClientTest {
 protected:
  // This spelling of the loopback address is not known as one.
  Worker ConnectAsOverLinks() {
    Job far = cluster().job();
    far.file.replace_filename("far.toml");
    for (ServerSpec& server : far.servers)
      server.address = ToString({"127.1", ParseAddress(server.address).port});
    far.credentials.trusted_network = true;
    SaveJob(far);
    return connect(far.file, "far", kPatient);
  }

  // What is read of kRow once its table is trained, and what is saved of it.
  std::pair<Floats, Floats> ReadAndPush(Worker& worker, const Optimizer& optimizer = SGD{.lr = 1}) {
    const Keys read_key = {1};
    const Keys pushed_key = {2};
    const Table table = worker.sparse(std::to_string(++tables_), 3,
                                      {.optimizer = optimizer,
                                       .age_aware = false,
                                       .initial_keys = read_key,
                                       .initial_values = kRow});
    worker.set_bits(table, Bits::kAuto);
    Step step = worker.begin();
    EXPECT_EQ(Copy(step.read({{table, read_key}})[table]), kRow);
    const Ticket ticket = step.push({{table, pushed_key, kRow}});
    if (partner_) partner_->begin().push();
    ticket.wait(kPatient);
    Step next = worker.begin();
    const Floats read = Copy(next.read({{table, read_key}})[table]);
    next.push();
    if (partner_) partner_->begin().push();
    Floats saved = Observe(table, pushed_key);
    for (float& value : saved) value = std::abs(value);
    return {read, saved};
  }

  std::optional<Worker> partner_;
  int tables_ = 0;
};

TEST_F(AutomaticBits, RoundOnlyPushesToTrainedTablesOfSeveralWorkers) {
  Start(3);
  Worker worker = ConnectAsOverLinks();
  EXPECT_EQ(ReadAndPush(worker), std::pair(kRow, kRow));
  partner_ = Connect("partner");
  EXPECT_EQ(ReadAndPush(worker), std::pair(kRow, kRowIn16Bits));
  EXPECT_EQ(ReadAndPush(worker, Add{}), std::pair(kRow, kRow));
}

TEST_F(AutomaticBits, AreExactInLockstep) {
  Start(kLockstep, 2);
  partner_ = Connect("partner");
  Worker worker = ConnectAsOverLinks();
  EXPECT_EQ(ReadAndPush(worker), std::pair(kRow, kRow));
}

TEST_F(AutomaticBits, AreExactOnLoopback) {
  Start(3, 2);
  partner_ = Connect("partner");
  Worker worker = Connect("near");
  EXPECT_EQ(ReadAndPush(worker), std::pair(kRow, kRow));
}

}  // namespace
}  // namespace paceline
