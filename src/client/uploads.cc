#include "client/uploads.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "client/catalog.h"
#include "core/model/size_limits.h"

namespace paceline {
namespace {

// Doubled at each takeover, so that loaders who are merely slow cannot oust each other for ever.
constexpr Duration kLoaderPatience = 10s;
constexpr uint32_t kMostDoublings = 10;

std::vector<TableRows> CutIntoPieces(const TableRows& rows) {
  const size_t dim = rows.spec->dim();
  const size_t most = kUploadPieceBytes / (sizeof(uint64_t) + dim * sizeof(float));
  std::vector<TableRows> pieces;
  for (size_t first = 0; first < rows.keys.size(); first += most) {
    const size_t count = std::min(most, rows.keys.size() - first);
    pieces.push_back({rows.spec, rows.keys.subspan(first, count),
                      rows.values.subspan(first * dim, count * dim)});
  }
  return pieces;
}

}  // namespace

size_t BytesOf(const TableRows& rows) { return rows.keys.size_bytes() + rows.values.size_bytes(); }

void CheckUpload(const TableRows& rows) {
  const pb::TableSpec& spec = *rows.spec;
  if (spec.dim() == 0 && !rows.keys.empty()) {
    throw InvalidArgument(fmt::format("table '{}' is dense, so it takes no keys", spec.name()));
  }
  const size_t needed = spec.size() + rows.keys.size() * spec.dim();
  if (rows.values.size() != needed) {
    throw InvalidArgument(
        fmt::format("table '{}' needs {} values, not {}", spec.name(), needed, rows.values.size()));
  }
  const auto bad =
      std::ranges::find_if(rows.values, [](float value) { return !std::isfinite(value); });
  if (bad == rows.values.end()) return;
  throw InvalidArgument(fmt::format("value {} for table '{}' is {}, which is not finite",
                                    bad - rows.values.begin(), spec.name(), *bad));
}

pb::Outcome AssignRows(Driver& driver, std::span<const TableRows> tables, Deadline deadline,
                       pb::Command command) {
  for (const TableRows& table : tables) {
    CheckUpload(table);
    if (std::ranges::count(tables, table.spec, &TableRows::spec) == 1) continue;
    throw InvalidArgument(fmt::format("the assignment names table '{}' twice", table.spec->name()));
  }
  size_t bytes = 0;
  for (const TableRows& table : tables) bytes += BytesOf(table);
  if (bytes == 0 && !command.has_condition()) return {};
  if (bytes > kMaxStepBytes) {
    throw InvalidArgument(
        fmt::format("an assignment is applied whole, so it holds {} GiB at most, and this one has "
                    "{} bytes: assign its tables or rows in several calls",
                    kMaxStepBytes >> 30, bytes));
  }
  command.mutable_assign();
  if (bytes == 0) return driver.Run("to assign values", std::move(command), deadline);
  return driver.Run("to assign values", std::move(command), deadline,
                    SplitUpload(tables, driver.config().shards));
}

TableLoad::TableLoad(Driver& driver, pb::TableSpec spec, Deadline deadline)
    : driver_(driver), spec_(std::move(spec)) {
  pb::Command::Load first;
  first.set_afresh(true);
  Send(first, deadline);
  for (pb::TableRecord seen = Record(); seen.loader() != 0 && !wanted(); seen = Record()) {
    if (AwaitProgress(seen, deadline)) continue;
    driver_.Log(
        fmt::format("the worker that was loading table '{}' has stalled, so this one offers to "
                    "load it afresh",
                    spec_.name()));
    first.set_take_over_at(seen.changed_version());
    Send(first, deadline);
  }
}

bool TableLoad::wanted() const { return Record().loader() == driver_.config().session; }

void TableLoad::Add(std::span<const uint64_t> keys, std::span<const float> values,
                    Deadline deadline) {
  const TableRows rows{&spec_, keys, values};
  CheckUpload(rows);
  for (const TableRows& piece : CutIntoPieces(rows)) {
    if (wanted()) Send({}, deadline, SplitUpload({&piece, 1}, driver_.config().shards));
  }
}

void TableLoad::Finish(Deadline deadline) {
  if (wanted()) {
    pb::Command::Load last;
    last.set_finish(true);
    Send(std::move(last), deadline);
  }
  for (pb::TableRecord seen = Record(); seen.loader() != 0; seen = Record()) {
    if (AwaitProgress(seen, deadline)) continue;
    // The rows that this worker had are spent, so it cannot take over in turn.
    throw Error(
        fmt::format("this worker was too slow in loading table '{}', and the one that took "
                    "over has stalled too: declare it again",
                    spec_.name()));
  }
}

pb::TableRecord TableLoad::Record() const {
  return driver_.With([&](const Session& session) { return RecordOf(session, spec_.name()); });
}

bool TableLoad::AwaitProgress(const pb::TableRecord& seen, Deadline deadline) {
  const Time stalled_at = std::chrono::steady_clock::now() +
                          kLoaderPatience * (1 << std::min(seen.takeovers(), kMostDoublings));
  bool moved = false;
  driver_.Await(fmt::format("for another worker to load table '{}'", spec_.name()), deadline,
                [&](const Session& session) {
                  moved =
                      RecordOf(session, spec_.name()).changed_version() != seen.changed_version();
                  return moved || std::chrono::steady_clock::now() >= stalled_at;
                });
  return moved;
}

void TableLoad::Send(pb::Command::Load load, Deadline deadline, std::vector<Payload> upload) {
  *load.mutable_spec() = spec_;
  pb::Command command;
  *command.mutable_load() = std::move(load);
  driver_.Run(fmt::format("to load table '{}'", spec_.name()), std::move(command), deadline,
              std::move(upload));
}

}  // namespace paceline
