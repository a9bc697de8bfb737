// What Shampoo costs one of six shards, on one thread. A block of 1 is Adam.
#include <benchmark/benchmark.h>

#include <chrono>
#include <random>

#include "core/model/block_layout.h"
#include "core/model/shard.h"
#include "core/model/slice.h"

namespace paceline {
namespace {

template <typename Work>
double Milliseconds(const Work& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start)
      .count();
}

void Shampoo(benchmark::State& state) {
  constexpr uint32_t kShards = 6;
  constexpr uint32_t kColumns = 640;
  pb::TableSpec spec;
  spec.set_name("matrix");
  spec.set_size(state.range(0) * kColumns);
  spec.add_shape(state.range(0));
  spec.add_shape(kColumns);
  *spec.mutable_optimizer() = MakeOptimizer("Shampoo", {{"block", state.range(1)}});
  CutIntoBlocks(spec);
  Shard shard({0, kShards}, RunInTurn);
  shard.Declare(spec);
  std::vector<float> gradient(spec.size());
  const TableRows rows{&spec, {}, gradient};
  std::minstd_rand random(1);
  std::map<std::string, std::vector<double>> times;
  while (state.KeepRunning()) {
    std::ranges::generate(gradient, [&] { return static_cast<int16_t>(random()); });
    std::vector<Payload> slices;
    times["split_ms"].push_back(Milliseconds([&] {
      slices = SplitIntoSlices({&rows, 1}, kShards);
    }));
    times["preview_ms"].push_back(Milliseconds([&] {
      shard.CopyFor({slices.data(), 1}).Apply(slices[0], {.share = 1});
    }));
    Chores chores;
    times["apply_ms"].push_back(
        Milliseconds([&] { chores = shard.Apply(slices[0], {.share = 1}); }));
    if (chores.empty()) continue;
    times["renewal_ms"].push_back(Milliseconds([&] {
      for (const auto& chore : chores) chore();
    }));
  }
  for (auto& [name, all] : times) {
    std::ranges::sort(all);
    state.counters[name] = all[all.size() / 2];
  }
}
// Half a million weights, and twenty million.
BENCHMARK(Shampoo)->ArgsProduct({{768, 31'488}, {1, 128}})->Iterations(20);

}  // namespace
}  // namespace paceline
