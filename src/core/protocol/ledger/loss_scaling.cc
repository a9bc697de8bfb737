#include "core/protocol/ledger/loss_scaling.h"

#include <algorithm>
#include <cmath>

#include "core/model/optimizer.h"
#include "core/protocol/ledger/weighing.h"

namespace paceline {

std::set<TableId> SkippedTables(const pb::LedgerState& state, const pb::Manifest& manifest) {
  const auto overflowed = [](const pb::Step& step) { return step.loss_scale().overflowed(); };
  if (std::ranges::none_of(manifest.steps(), overflowed)) return {};
  if (manifest.steps(0).bound() != kLockstep) return {};
  std::set<TableId> scaled;
  std::set<TableId> plain;
  for (const pb::Step& step : manifest.steps()) {
    if (WeightOf(step, state.shards()) == 0) continue;
    ForEachPushedTable(state, step, [&](uint32_t, const pb::TableRecord& table) {
      if (!Learns(table.spec().optimizer())) return;
      (step.has_loss_scale() ? scaled : plain).insert(TableIdOf(table.spec().name()));
    });
  }
  if (std::ranges::any_of(plain, [&](TableId id) { return scaled.contains(id); })) return {};
  return scaled;
}

// The least scale counts, and only its own overflow lowers it. Otherwise each newcomer's search for
// its level would take the others down with it.
void NoteScales(pb::LedgerState& state, const pb::Manifest& manifest) {
  const bool keeps = state.rules() >= kRulesWithKeptScales;
  if (!keeps && manifest.steps(0).bound() != kLockstep) return state.clear_loss_scale();
  const auto rank = [](const pb::LossScale& each) {
    return std::pair(each.scale(), !each.overflowed());
  };
  const pb::LossScale* least = nullptr;
  for (const pb::Step& step : manifest.steps()) {
    if (!step.has_loss_scale()) continue;
    if (least == nullptr || rank(step.loss_scale()) < rank(*least)) least = &step.loss_scale();
  }
  if (least == nullptr) return;
  pb::LossScale scale = *least;
  scale.set_clock(manifest.steps(0).clock());
  scale.clear_last_finite();
  if (const pb::LossScale& last = state.loss_scale(); keeps && std::isinf(scale.scale())) {
    if (last.has_last_finite()) *scale.mutable_last_finite() = last.last_finite();
    if (state.has_loss_scale() && !std::isinf(last.scale())) *scale.mutable_last_finite() = last;
  }
  *state.mutable_loss_scale() = std::move(scale);
}

void ForgetScaler(pb::LedgerState& state, pb::WorkerRecord& worker) {
  if (!worker.scales_loss() || state.rules() >= kRulesWithKeptScales) return;
  worker.clear_scales_loss();
  if (std::ranges::none_of(state.workers(), &pb::WorkerRecord::scales_loss))
    state.clear_loss_scale();
}

}  // namespace paceline
