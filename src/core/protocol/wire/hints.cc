#include "core/protocol/wire/hints.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "core/model/kernels.h"
#include "core/model/norm_sketch.h"
#include "core/model/optimizer.h"

namespace paceline {
namespace {

using Floats = google::protobuf::RepeatedField<float>;

std::span<float, kNormSketchFloats> Filled(Floats& sketch) {
  sketch.Resize(kNormSketchFloats, 0);
  return std::span<float, kNormSketchFloats>(sketch.mutable_data(), kNormSketchFloats);
}

bool IsSketch(const Floats& floats) { return floats.empty() || floats.size() == kNormSketchFloats; }

void Add(Floats& sum, const Floats& part) {
  if (part.empty()) return;
  const auto total = Filled(sum);
  std::ranges::transform(part, total, total.begin(), std::plus{});
}

double SquaresIn(const Floats& sketch) {
  return SumOfSquares({sketch.data(), static_cast<size_t>(sketch.size())});
}

}  // namespace

pb::Preview::Sketch SketchOf(std::span<const Payload> slices, std::span<const TableRows> tables) {
  pb::Preview::Sketch sketch;
  sketch.set_steps(1);
  absl::flat_hash_map<TableId, Floats*> targets;
  for (const TableRows& table : tables) {
    if (!Learns(table.spec->optimizer())) continue;
    targets[TableIdOf(table.spec->name())] =
        table.spec->reduce_mean() ? sketch.mutable_of_means() : sketch.mutable_of_sums();
  }
  for (const Payload& slice : slices) {
    for (const Section& section : DecodeSlice(slice)) {
      const auto target = targets.find(section.table);
      if (target != targets.end()) AddToNormSketch(section, Filled(*target->second));
    }
  }
  return sketch;
}

void AddHint(pb::Preview::Hint& sum, const pb::Preview::Hint& part) {
  sum.mutable_steps()->MergeFrom(part.steps());
  sum.set_reshaped_at(part.reshaped_at());
  auto& exact = *sum.mutable_read_exactly();
  exact.MergeFrom(part.read_exactly());
  std::ranges::sort(exact);
  exact.erase(std::unique(exact.begin(), exact.end()), exact.end());
  const pb::Preview::Sketch& added = part.sketch();
  if (!part.has_sketch() || !IsSketch(added.of_means()) || !IsSketch(added.of_sums())) return;
  pb::Preview::Sketch& sketch = *sum.mutable_sketch();
  sketch.set_steps(sketch.steps() + added.steps());
  Add(*sketch.mutable_of_means(), added.of_means());
  Add(*sketch.mutable_of_sums(), added.of_sums());
}

std::optional<pb::Squares> SquaresOf(const pb::Preview::Hint& sum) {
  const pb::Preview::Sketch& sketch = sum.sketch();
  if (std::cmp_not_equal(sketch.steps(), sum.steps_size())) return std::nullopt;
  pb::Squares squares;
  squares.set_of_means(SquaresIn(sketch.of_means()));
  squares.set_of_sums(SquaresIn(sketch.of_sums()));
  if (!std::isfinite(squares.of_means() + squares.of_sums())) return std::nullopt;
  return squares;
}

}  // namespace paceline
