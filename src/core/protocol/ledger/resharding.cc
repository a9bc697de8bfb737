#include "core/protocol/ledger/resharding.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/protocol/ledger/fault.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/ledger/max_rows.h"
#include "core/protocol/ledger/pins.h"
#include "core/protocol/ledger/tables.h"

namespace paceline {
namespace {

bool IsSound(const pb::Layout& layout) {
  const auto is_own = [&](const pb::Node& node) { return node.layout() == layout.number(); };
  return !layout.shards().empty() && std::ranges::all_of(layout.spares(), is_own) &&
         std::ranges::all_of(layout.shards(), [&](const pb::Layout::Shard& shard) {
           return !shard.replicas().empty() && std::ranges::all_of(shard.replicas(), is_own) &&
                  shard.replicas_size() == layout.shards(0).replicas_size();
         });
}

}  // namespace

void MoveSlotMap(const pb::Layout& layout, RoundId after, pb::SlotMap& slot_map) {
  slot_map.clear_assignments();
  *slot_map.mutable_layout() = layout;
  slot_map.set_stamp(std::max(slot_map.stamp(), after) + 1);
}

pb::LedgerState Resharded(pb::LedgerState state) {
  const pb::Layout& layout = state.resharding().layout();
  state.set_shards(layout.shards_size());
  state.set_resharded_at(state.version());
  MoveSlotMap(layout, state.round(), *state.mutable_slot_map());
  DropFollowers(*state.mutable_pins());
  state.clear_resharding();
  return state;
}

std::string ReshardError(const pb::LedgerState& state, uint64_t table_bytes,
                         uint64_t capacity_bytes) {
  const auto shards = static_cast<uint32_t>(state.resharding().layout().shards_size());
  uint64_t dense = 0;
  std::vector<uint64_t> dense_on(shards);
  for (const pb::TableRecord& table : state.tables()) {
    if (IsDropped(table)) continue;
    std::string error = MaxRowsError(table.spec(), state, shards, capacity_bytes);
    if (!error.empty()) return error;
    for (uint32_t shard = 0; shard < shards; ++shard) {
      const uint64_t bytes = DenseBytesOn(table.spec(), {shard, shards});
      dense += bytes;
      dense_on[shard] += bytes + DenseRoundBytes(table.spec(), shards);
    }
  }
  const uint64_t needed =
      (table_bytes - std::min(dense, table_bytes)) / shards + std::ranges::max(dense_on);
  if (needed <= capacity_bytes) return "";
  return fmt::format(
      "the tables need {} MB on a shard, but a new one has room for only {} MB: use more shards, "
      "or give the servers more memory or disk",
      needed >> 20, capacity_bytes >> 20);
}

// False if that very reshard is under way.
bool Ledger::BeginReshard(const pb::Layout& layout) {
  if (!IsSound(layout))
    Refuse("a layout needs shards, each with the same number of its own servers");
  if (layout.number() <= state_.slot_map().layout().number())
    Refuse(fmt::format("the job has layout {} already", state_.slot_map().layout().number()));
  if (layout.number() <= state_.abandoned_layout()) Refuse("that reshard has been abandoned");
  if (state_.has_resharding()) {
    const pb::Layout& begun = state_.resharding().layout();
    if (begun.SerializeAsString() == layout.SerializeAsString()) return false;
    Refuse(fmt::format(
        "the job is moving to {} shards on other servers. Wait for that, or abandon it with "
        "`paceline reshard {}`",
        begun.shards_size(), state_.shards()));
  }
  *state_.mutable_resharding()->mutable_layout() = layout;
  state_.clear_reshard_failure();
  return true;
}

// False if none is under way.
bool Ledger::AbandonReshard(uint32_t layout) {
  if (layout <= state_.slot_map().layout().number())
    Refuse(fmt::format("the job has moved to {} shards already", state_.shards()));
  state_.set_abandoned_layout(std::max(state_.abandoned_layout(), layout));
  if (!state_.has_resharding() || state_.resharding().layout().number() > layout) return false;
  state_.clear_resharding();
  state_.set_reshard_failure("an operator abandoned it");
  return true;
}

void Ledger::AdvanceReshard(const pb::Manifest& manifest, RoundEffect& effect) {
  effect.trims_all = state_.resharded_at() != 0 && version() == state_.resharded_at() + 1;
  const auto is_bounded = [](const pb::TableRecord& table) { return table.spec().max_rows() > 0; };
  if (effect.trims_all && std::ranges::any_of(state_.tables(), is_bounded))
    NoteTablesChanged(*state_.mutable_pins(), version());
  if (manifest.reshard_case() == pb::Manifest::RESHARD_NOT_SET) return;
  Insist(state_.has_resharding() && !IsFenced(state_) && manifest.commands().empty(),
         "only a reshard that is under way advances, in a round without commands");
  pb::Resharding& resharding = *state_.mutable_resharding();
  if (manifest.has_copy()) {
    Insist(!restoring() && !state_.has_held(), "a copy is of whole tables");
    pb::Copy& copy = *resharding.mutable_copy() = manifest.copy();
    copy.set_round(round());
    copy.set_version(version());
    resharding.set_copies(resharding.copies() + 1);
    effect.copy = true;
  } else if (manifest.has_fence()) {
    Insist(manifest.parent() == resharding.copy().round(), "a fence follows a copy");
    resharding.set_fenced(true);
  } else {
    Note("reshard", "the reshard was given up: " + manifest.reshard_failure());
    state_.set_reshard_failure(manifest.reshard_failure());
    state_.clear_resharding();
  }
}

}  // namespace paceline
