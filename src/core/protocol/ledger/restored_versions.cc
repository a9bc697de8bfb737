#include "core/protocol/ledger/restored_versions.h"

#include <algorithm>

namespace paceline {
namespace {

// More rollbacks than fit into the minute in which a write can be repeated.
constexpr int kRestoresKept = 32;

// 0 if the terms do not reach back to it.
uint64_t TermIdAt(const Terms& terms, Version version) {
  const Terms since = TermsSince(terms, version);
  return since.empty() || since[0].first_version() > version ? 0 : since[0].id();
}

}  // namespace

void NoteRestore(const pb::LedgerState& saved, pb::TableRecord& table) {
  if (table.restored_size() >= kRestoresKept) table.mutable_restored()->DeleteSubrange(0, 1);
  pb::RestoredVersions& held = *table.add_restored();
  held.set_first(table.declared_version());
  held.set_last(saved.version());
  held.set_term(TermIdAt(saved.terms(), saved.version()));
}

bool HoldsWrite(const pb::TableRecord& table, Version written, const Terms& terms) {
  const auto has_it = [&](const pb::RestoredVersions& held) {
    return held.first() <= written && written <= held.last() && held.term() != 0 &&
           held.term() == TermIdAt(terms, held.last());
  };
  return written >= table.declared_version() || std::ranges::any_of(table.restored(), has_it);
}

std::optional<pb::RestoredBatches> BatchesOf(const pb::LedgerState& saved,
                                             const std::set<std::string>& named) {
  Version latest = saved.archived_own_batch_version();
  Version nameless = latest;
  for (const pb::WorkerRecord& worker : saved.workers()) {
    latest = std::max(latest, worker.own_batch_version());
    if (!named.contains(worker.name())) nameless = std::max(nameless, worker.own_batch_version());
  }
  if (latest == 0) return std::nullopt;
  pb::RestoredBatches batches;
  batches.set_through(TermIdAt(saved.terms(), latest) != 0 ? latest : saved.version());
  batches.set_term(TermIdAt(saved.terms(), batches.through()));
  batches.set_saved_at(saved.version());
  batches.set_nameless_through(nameless);
  return batches;
}

void NoteRestore(const pb::RestoredBatches& batches, pb::LedgerState& state) {
  auto& restored = *state.mutable_restored_batches();
  if (restored.size() >= kRestoresKept) restored.DeleteSubrange(0, 1);
  (*restored.Add() = batches).set_restored_at(state.version());
}

Version RestoredBatchesKeptBy(const pb::LedgerState& saved, const pb::LedgerState& state) {
  Version kept = 0;
  for (const pb::RestoredBatches& batches : state.restored_batches()) {
    const bool had_them = saved.version() >= batches.through() &&
                          TermIdAt(saved.terms(), batches.through()) == batches.term();
    if (had_them && saved.rolled_back_at() <= batches.saved_at()) kept = batches.restored_at();
  }
  return kept;
}

}  // namespace paceline
