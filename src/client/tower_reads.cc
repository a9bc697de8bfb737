#include "client/tower_reads.h"

#include <algorithm>

#include "core/model/optimizer.h"

namespace paceline {
namespace {

// Hints send the towers twice, which must be a small part of the step.
constexpr size_t kLeastStepBytesPerHintByte = 3;

bool IsTower(const pb::TableSpec* spec) { return spec->dim() == 0 && Learns(spec->optimizer()); }

void AwaitQuorum(Driver& driver, Deadline deadline) {
  const Time start = std::chrono::steady_clock::now();
  // The wait is looked at only once a tick, and half of the time is left for the read itself.
  const Time latest = deadline ? start + (*deadline - start) / 2 - Session::kTick : Time::max();
  driver.Await("for a quorum's round", deadline, [&](Session& session) {
    return session.membership().TryReadTower(std::chrono::steady_clock::now() < latest);
  });
}

std::optional<Read::State> ReadPreview(Driver& driver, std::span<const TableKeys> towers,
                                       const OpenStep& step, Deadline deadline) {
  const ReadPlan plan(towers, driver.config().shards);
  const auto start = [&](Session& session) {
    return session.membership().previews().StartRead(plan.queries());
  };
  if (!driver.With(start)) return std::nullopt;
  std::optional<Previews::Answer> answer;
  driver.Await("for a preview", deadline, [&](Session& session) {
    answer = session.membership().previews().TakeRead();
    return answer.has_value();
  });
  if (!answer || answer->slices.empty()) return std::nullopt;
  Read::State read{.clock = step.clock, .bound = step.bound, .freshness = answer->freshness};
  std::vector<Bytes> values = plan.Assemble(answer->slices);
  for (size_t i = 0; i < towers.size(); ++i) {
    read.values[TableIdOf(towers[i].spec->name())] = std::move(values[i]);
  }
  return read;
}

}  // namespace

Read::State ReadWithFreshTowers(Driver& driver, StepReader& reader,
                                std::span<const TableKeys> tables, const OpenStep& step,
                                const ReadOptions& options, Deadline deadline) {
  const auto serve = [&](std::span<const TableKeys> some) {
    return reader.Serve(some, step, options.cached, deadline);
  };
  std::vector<TableKeys> towers;
  std::vector<TableKeys> rest;
  for (const TableKeys& table : tables) (IsTower(table.spec) ? towers : rest).push_back(table);
  if (towers.empty() || options.cached || reader.Prefetches(towers)) return serve(tables);

  const bool previews = options.preview && driver.With([](Session& session) {
    return session.membership().previews().in_use();
  });
  // Rows that will not hold the quorum's round anyway need not wait for it.
  std::optional<Read::State> rows;
  if (!rest.empty() && (previews || reader.Prefetches(rest))) rows = serve(rest);
  AwaitQuorum(driver, deadline);
  std::optional<Read::State> read;
  if (previews) read = ReadPreview(driver, towers, step, deadline);
  if (!read) read = serve(rows ? towers : tables);
  driver.With([&](Session& session) {
    session.membership().OnTowerRead(read->freshness.progress, options.preview);
  });
  if (!rows) return *std::move(read);

  std::optional<Freshness> freshness = read->freshness;
  const auto has_values = [](const auto& table) { return !table.second.empty(); };
  if (std::ranges::any_of(rows->values, has_values)) Include(freshness, rows->freshness);
  read->freshness = freshness.value();
  read->values.merge(rows->values);
  read->shared.merge(rows->shared);
  return *std::move(read);
}

void AddHints(Driver& driver, std::span<const TableRows> rows, StepContents& contents) {
  std::vector<TableRows> towers;
  size_t hint_bytes = 0;
  for (const TableRows& table : rows) {
    if (IsTower(table.spec)) hint_bytes += towers.emplace_back(table).values.size_bytes();
  }
  size_t step_bytes = 0;
  for (const Payload& slice : contents.slices) step_bytes += SizeOf(slice);
  contents.mostly_rows = hint_bytes > 0 && step_bytes >= kLeastStepBytesPerHintByte * hint_bytes;
  if (contents.mostly_rows &&
      driver.With([](Session& session) { return session.membership().WantsHints(); })) {
    contents.hints = SplitIntoSlices(towers, driver.config().shards);
  }
}

}  // namespace paceline
