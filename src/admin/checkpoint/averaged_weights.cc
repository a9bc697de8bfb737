#include "admin/checkpoint/averaged_weights.h"

#include "core/model/row_layout.h"

namespace paceline {
namespace {

std::vector<float> Unpair(const Section& pairs, const MovingAverage* average) {
  std::vector<float> weights(pairs.rows);
  std::vector<float> lags(pairs.rows);
  for (size_t i = 0; i < pairs.rows; ++i) {
    weights[i] = pairs.values[2 * i];
    lags[i] = pairs.values[2 * i + 1];
  }
  if (average != nullptr) average->ReadRun(weights, lags.data(), weights.data());
  return weights;
}

std::vector<float> AveragesOf(const Section& rows, const MovingAverage& average,
                              const RowLayout& layout) {
  std::vector<float> averages(size_t{rows.rows} * layout.dim);
  for (size_t i = 0; i < rows.rows; ++i) {
    average.ReadRow(rows.Row(i).data(), &rows.Row(i)[layout.lags], &averages[i * layout.dim]);
  }
  return averages;
}

}  // namespace

// A table's time may come after its rows, from an older layer of the checkpoint.
AveragedWeights::AveragedWeights(const Checkpoint& checkpoint, bool averaged)
    : checkpoint_(&checkpoint) {
  if (!averaged) return;
  RequireAverage(checkpoint.catalog());
  for (const auto& [id, spec] : checkpoint.catalog()) {
    if (spec.average() > 0) averages_.emplace(id, spec);
  }
  checkpoint.ForEachSection([&](const Section& section) {
    if (section.kind == SectionKind::kProgress && section.plane != 0)
      averages_.at(section.table).Load(section);
  });
}

void AveragedWeights::ForEachSection(const VisitSection& visit) const {
  checkpoint_->ForEachSection([&](const Section& section) {
    const auto found = averages_.find(section.table);
    const MovingAverage* average = found == averages_.end() ? nullptr : &found->second;
    Section plain{section.header(), section.keys};
    std::vector<float> values;
    if (section.kind == SectionKind::kDense && section.plane == kAveragePlane) {
      values = Unpair(section, average);
      plain.width = 1;
      plain.plane = 0;
    } else if (section.kind == SectionKind::kSparse && average != nullptr) {
      values = AveragesOf(section, *average, RowLayout(checkpoint_->catalog().at(section.table)));
      plain.width = section.shape;
    } else {
      return visit(section);
    }
    plain.values = values;
    visit(plain);
  });
}

}  // namespace paceline
