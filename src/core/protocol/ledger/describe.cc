#include "core/protocol/ledger/describe.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/protocol/ledger/named_files.h"
#include "core/protocol/ledger/tables.h"

namespace paceline {
namespace {

constexpr int kHoldersNamed = 8;

void DescribeFormerSnapshots(const pb::LedgerState& state, pb::Status& status) {
  for (const pb::Pin& pin : state.pins().pins()) {
    if (pin.version() > state.resharded_at()) continue;
    status.set_former_snapshots(status.former_snapshots() + pin.holds_size());
    for (const pb::Pin::Hold& hold : pin.holds()) {
      const std::string holder = hold.holder().empty() ? "an unknown process" : hold.holder();
      if (status.former_holders_size() < kHoldersNamed &&
          std::ranges::count(status.former_holders(), holder) == 0)
        status.add_former_holders(holder);
    }
  }
  if (status.former_snapshots() == 0) return;
  status.add_warnings(
      fmt::format("the servers from before the reshard are still needed, for snapshots of {}",
                  fmt::join(status.former_holders(), ", ")));
}

}  // namespace

void DescribeLedger(const pb::LedgerState& state, pb::Status& status) {
  status.set_version(state.version());
  *status.mutable_schedule() = state.schedule();
  status.set_minimum(state.minimum());
  status.set_median(state.median());
  status.set_horizon(state.horizon());
  status.set_examples(state.examples());
  if (state.has_promotion()) *status.mutable_promotion() = state.promotion();
  *status.mutable_settings() = state.settings();
  if (state.has_resharding()) *status.mutable_resharding() = state.resharding();
  status.set_reshard_failure(state.reshard_failure());
  status.set_abandoned_layout(state.abandoned_layout());
  DescribeFormerSnapshots(state, status);
  for (const pb::TableRecord& table : state.tables()) {
    if (!IsDropped(table)) *status.add_tables() = table;
  }
  for (const pb::PassRecord& pass : state.passes()) {
    pb::PassRecord& brief = *status.add_passes() = pass;
    brief.clear_parts();
    brief.clear_earlier_parts();
    brief.clear_contents();
    brief.clear_places();
    brief.clear_families();
    brief.clear_wholes();
    brief.clear_heads();
    brief.clear_table_files();
    brief.clear_text_files();
    brief.clear_files();
    for (std::string& warning : WarningsOf(pass)) status.add_warnings(std::move(warning));
  }
  status.set_unlisted_workers(state.archived_workers());
  status.set_unlisted_passes(state.archived_passes());
  for (const pb::WorkerRecord& record : state.workers()) {
    pb::Status::Worker& worker = *status.add_workers();
    worker.set_name(record.name());
    worker.set_state(record.state());
    worker.set_parked(record.state() == pb::WorkerRecord::PARKED);
    worker.set_next_clock(record.next_clock());
    worker.set_begun(record.next_clock() - 1);
  }
}

}  // namespace paceline
