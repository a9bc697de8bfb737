// What each encoding costs on one thread, for one shard's part of a host's sum. The arguments are
// the Encoding and the width, which is 0 for a tower. `copy` is the roofline.
#include <benchmark/benchmark.h>

#include <cstring>
#include <random>

#include "core/model/key_order.h"
#include "core/model/rounding.h"
#include "core/model/sharding.h"
#include "core/model/slice.h"
#include "core/model/summer.h"
#include "core/protocol/wire/packed_keys.h"

namespace paceline {
namespace {

constexpr size_t kRows = 17'600;
constexpr uint32_t kShards = 64;
constexpr uint32_t kTowerFloatsARow = 64;

struct Slices {
  explicit Slices(const benchmark::State& state) {
    pb::TableSpec spec;
    spec.set_name("table");
    spec.set_dim(state.range(1));
    if (spec.dim() == 0) spec.set_size(kRows * kTowerFloatsARow);
    std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    while (spec.dim() > 0 && keys.size() < kRows) {
      const uint64_t key = random();
      if (ShardOfKey(TableIdOf(spec.name()), key, kShards) == 0) keys.push_back(key);
    }
    values.resize(spec.size() + keys.size() * spec.dim());
    for (float& value : values) value = std::normal_distribution<float>()(random);
    const TableRows rows{.spec = &spec,
                         .keys = keys,
                         .values = values,
                         .coarsest = static_cast<Encoding>(state.range(0))};
    exact = SplitIntoSlices({&rows, 1}, 1)[0];
    rounded = RoundSlice(exact, /*seed=*/1);
    PackKeys(packed = {.payload = rounded});
  }

  std::vector<uint64_t> keys;
  std::vector<float> values;
  Payload exact;
  Payload rounded;
  Message packed;
};

void Time(benchmark::State& state, void (*work)(Slices&)) {
  Slices slices(state);
  for ([[maybe_unused]] auto _ : state) work(slices);
  state.counters["row"] = {
      kRows, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
  state.counters["bytes_a_row"] = static_cast<double>(SizeOf(slices.packed.payload)) / kRows;
}

void Copy(Slices& it) {
  const Buffer copy(it.values.size() * sizeof(float));
  std::memcpy(copy.data(), it.values.data(), copy.size());
  benchmark::ClobberMemory();
}
void Sort(Slices& it) { benchmark::DoNotOptimize(OrderByKey(TableIdOf("table"), it.keys)); }
void Round(Slices& it) { RoundSlice(it.exact, /*seed=*/1); }
void Widen(Slices& it) { WidenSlice(it.rounded); }
void Sum(Slices& it) {
  Summer summer({}, RunInTurn);
  summer.Add({&it.rounded, 1});
  summer.Finish();
}
void Pack(Slices& it) {
  Message message{.payload = it.rounded};
  PackKeys(message);
}
void Unpack(Slices& it) {
  Message message = it.packed;
  UnpackKeys(message);
}

void EachEncoding(benchmark::internal::Benchmark* each) {
  each->ArgsProduct({{0, 1, 2, 3, 4}, {16, 64}})->ArgsProduct({{1, 5}, {0}});
}

BENCHMARK_CAPTURE(Time, copy, Copy)->ArgsProduct({{0}, {16, 64}});
BENCHMARK_CAPTURE(Time, sort, Sort)->Args({0, 16});
BENCHMARK_CAPTURE(Time, round, Round)->Apply(EachEncoding);
BENCHMARK_CAPTURE(Time, widen, Widen)->Apply(EachEncoding);
BENCHMARK_CAPTURE(Time, sum, Sum)->Apply(EachEncoding);
BENCHMARK_CAPTURE(Time, pack, Pack)->ArgsProduct({{0, 2}, {16}});
BENCHMARK_CAPTURE(Time, unpack, Unpack)->Args({2, 16});

}  // namespace
}  // namespace paceline
