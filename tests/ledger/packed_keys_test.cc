#include "core/protocol/wire/packed_keys.h"

#include <gmock/gmock.h>

#include <functional>
#include <numeric>

#include "core/base/hash.h"
#include "core/model/joint_read.h"
#include "core/model/key_order.h"
#include "core/model/read_plan.h"
#include "core/model/rounding.h"
#include "core/model/slice.h"
#include "core/model/slice_format.h"

namespace paceline {
namespace {

constexpr size_t kKeys = 50'000;

pb::TableSpec Spec(const std::string& name, uint32_t dim, uint64_t size = 0) {
  pb::TableSpec spec;
  spec.set_name(name);
  spec.set_dim(dim);
  spec.set_size(size);
  return spec;
}

std::vector<uint64_t> Keys(const std::function<uint64_t(uint64_t)>& key_at) {
  std::vector<uint64_t> keys;
  keys.reserve(kKeys);
  for (uint64_t i = 0; i < kKeys; ++i) keys.push_back(key_at(i));
  return keys;
}

// Returns the bytes that packing saves for each key.
double SavedInRoundTrip(const Payload& slice, size_t keys) {
  Message message{.payload = slice};
  PackKeys(message);
  const size_t saved = SizeOf(slice) - SizeOf(message.payload);
  UnpackKeys(message);
  const auto same = [](const Section& one, const Section& other) {
    return one.header() == other.header() && std::ranges::equal(one.keys, other.keys) &&
           std::ranges::equal(one.values, other.values);
  };
  EXPECT_TRUE(std::ranges::equal(DecodeSlice(message.payload), DecodeSlice(slice), same));
  return static_cast<double>(saved) / static_cast<double>(keys);
}

void ExpectBytesAKey(const std::vector<uint64_t>& keys, double bytes) {
  const pb::TableSpec narrow = Spec("narrow", 1);
  const pb::TableSpec dense = Spec("dense", 0, 7);
  const pb::TableSpec wide = Spec("wide", 33);
  const auto values = std::make_shared<std::vector<float>>();
  for (size_t i = 0; i < kKeys * wide.dim(); ++i) values->push_back(static_cast<float>(i));
  const std::span<const float> all = *values;
  const std::vector<TableRows> rows = {
      {&narrow, keys, all.first(kKeys)}, {&dense, {}, all.first(7)}, {&wide, keys, all, values}};
  EXPECT_NEAR(8 - SavedInRoundTrip(SplitIntoSlices(rows, 1)[0], 2 * kKeys), bytes, 0.01);
  const std::vector<TableKeys> tables = {{&narrow, keys}, {&dense}, {&wide, keys}};
  EXPECT_NEAR(8 - SavedInRoundTrip(ReadPlan(tables, 1).queries()[0], 2 * kKeys), bytes, 0.01);
}

// Logs hold these bytes, so they must mean the same in every release.
TEST(PackedKeys, AreTheCommonBytesAndThenAPlaneForEachOther) {
  using std::literals::operator""sv;
  Payload parts = {
      Bytes::CopyOf("\0\7\0\0\0\0\0\1"
                    "\2\0\0\0"
                    "\5\0\0\0"
                    "\1\2"
                    "\3\4"sv)};
  PackedParts packed;
  packed.Add(0);
  UnpackKeys(parts, packed);
  const std::span<const uint64_t> keys = parts[0].As<uint64_t>();
  EXPECT_EQ(std::vector(keys.begin(), keys.end()),
            (std::vector<uint64_t>{0x0100000000030701, 0x0100000000040702}));
}

TEST(PackedKeys, CostTheBytesInWhichTheyDiffer) {
  ExpectBytesAKey(Keys([](uint64_t i) { return i * 7919 % 9'000'000; }), 3);
  ExpectBytesAKey(Keys([](uint64_t i) { return ~(i * 7919 % 9'000'000) - (i % 26 << 56); }), 4);
  ExpectBytesAKey(Keys(Mix), 8);
}

TEST(PackedKeys, OneLateOutlierIsKept) {
  std::vector<uint64_t> keys = Keys([](uint64_t i) { return i; });
  keys.back() = ~uint64_t{0};
  const pb::TableSpec spec = Spec("rows", 1);
  SavedInRoundTrip(ReadPlan(std::array{TableKeys{&spec, keys}}, 1).queries()[0], kKeys);
}

TEST(PackedKeys, InOrderAreTheFirstAndThenTheirGaps) {
  using std::literals::operator""sv;
  Payload parts = {
      Bytes::CopyOf("\5\0\0\0\0\0\0\0"
                    "\3\0\0\0"
                    "\0\1\0\0"
                    "\0\0\0\0\0\0\0\0"
                    "\14"
                    "\1\x22\0"
                    "\0\0\0\0\0\0\0\0"sv)};
  PackedParts packed;
  packed.Add(0);
  UnpackKeys(parts, packed);
  const std::span<const uint64_t> keys = parts[0].As<uint64_t>();
  EXPECT_THAT(std::vector(keys.begin(), keys.end()), testing::ElementsAre(5, 0x206, 0x208));
}

TEST(PackedKeys, AreSortedStablyWhateverTheirSpread) {
  for (int bits = 0; bits < 64; ++bits) {
    std::vector<uint64_t> keys(65 + 7 * bits);
    for (size_t i = 0; i < keys.size(); ++i)
      keys[i] = Mix(i % 400) >> bits >> (bits % 2 == 0 ? 0 : Mix(i) % 60);
    const std::vector<uint32_t> order = OrderByKey(TableIdOf("rows"), keys);
    std::vector<uint32_t> expected(keys.size());
    std::iota(expected.begin(), expected.end(), 0);
    const bool are_hashes = DifferingBits(keys) >> 56 != 0;
    std::ranges::stable_sort(expected, {}, [&](uint32_t at) {
      return are_hashes ? RankOfHash(TableIdOf("rows"), keys[at]) : keys[at];
    });
    ASSERT_EQ(order, expected) << bits;
    std::vector<uint64_t> sorted(keys.size());
    std::ranges::transform(order, sorted.begin(), [&](uint32_t at) { return keys[at]; });
    const pb::TableSpec spec = Spec("rows", 1);
    const std::vector<float> values(keys.size());
    SavedInRoundTrip(SplitUpload(std::array{TableRows{&spec, sorted, values}}, 1)[0], keys.size());
  }
}

// On one of 16 shards, in a rounded push and in a host's rounded read.
void ExpectBytesASortedKey(const std::vector<uint64_t>& keys, double bytes) {
  const pb::TableSpec spec = Spec("rows", 3);
  const std::vector<float> values(keys.size() * spec.dim());
  const TableRows rows{.spec = &spec, .keys = keys, .values = values, .coarsest = Encoding::kInt8};
  const Payload push = RoundSlice(SplitIntoSlices({&rows, 1}, 16)[3], /*seed=*/1);
  const size_t count = DecodeSlice(push)[0].rows;
  EXPECT_NEAR(8 - SavedInRoundTrip(push, count), bytes, 0.05);
  const std::vector<TableKeys> tables = {
      {.spec = &spec, .keys = keys, .coarsest = Encoding::kInt8}};
  JointRead read({&tables, 1});
  read.Plan(16, nullptr, RunInTurn);
  EXPECT_NEAR(8 - SavedInRoundTrip(read.queries()[3], count), bytes, 0.05);
}

TEST(PackedKeys, OfRoundedRowsCostTheirGaps) {
  ExpectBytesASortedKey(Keys([](uint64_t i) { return i * 7919 % 9'000'000; }), 1.8);
  ExpectBytesASortedKey(Keys(Mix), 6.4);
}

class MalformedKeys : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(AsGapsAndAsPlanes, MalformedKeys, testing::Values(0, 1));

TEST_P(MalformedKeys, AreRefused) {
  const std::vector<uint64_t> keys = Keys([](uint64_t i) { return i ^ GetParam(); });
  const pb::TableSpec spec = Spec("rows", 1);
  Message packed{.payload = ReadPlan(std::array{TableKeys{&spec, keys}}, 1).queries()[0]};
  PackKeys(packed);
  const uint32_t part = packed.envelope.packed_parts(0);
  for (const size_t size : {size_t{3}, packed.payload[part].size() - 1}) {
    Message cut = packed;
    cut.payload[part] = cut.payload[part].Slice(0, size);
    EXPECT_THROW(UnpackKeys(cut), InvalidArgument);
  }
  packed.envelope.set_packed_parts(0, packed.payload.size());
  EXPECT_THROW(UnpackKeys(packed), InvalidArgument);
}

}  // namespace
}  // namespace paceline
