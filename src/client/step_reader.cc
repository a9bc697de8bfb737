#include "client/step_reader.h"

#include <algorithm>
#include <limits>

namespace paceline {
namespace {

void FillMissing(const RowCache::Found& found, std::span<const float> rows) {
  const size_t width = rows.size() / found.missing.size();
  for (size_t i = 0; i < found.missing.size(); ++i) {
    std::copy_n(&rows[i * width], width, &found.values.As<float>()[found.missing[i] * width]);
  }
}

}  // namespace

bool TrainsAlone(Driver& driver, std::span<const TableKeys> tables) {
  const auto has_optimizer = [](const TableKeys& table) {
    return table.spec->optimizer().kind() != pb::Optimizer::ADD;
  };
  return std::ranges::any_of(tables, has_optimizer) &&
         driver.With([](const Session& session) { return session.view().live_workers() == 1; });
}

void StepReader::Prefetch(std::span<const TableKeys> tables, const OpenStep& step) {
  if (tables.empty()) return;
  // In both cases the next step needs every update before it, so these rows would be wasted.
  if (step.bound == kLockstep || TrainsAlone(driver_, tables)) return;
  early_.Prefetch(tables, step);
}

void StepReader::NotePush(const OpenStep& step, std::span<const TableRows> updates) {
  cache_.NotePush(step.member, step.clock, updates);
  early_.NotePush(step, updates);
}

Read::State StepReader::Serve(std::span<const TableKeys> tables, const OpenStep& step, bool cached,
                              Deadline deadline) {
  if (!cached) return early_.Serve(tables, step, deadline);
  if (!early_.Has(tables)) return ReadThroughCache(tables, step, deadline);
  std::vector<TableKeys> prefetched;
  std::vector<TableKeys> rest;
  for (const TableKeys& table : tables)
    (early_.Has({&table, 1}) ? prefetched : rest).push_back(table);
  Read::State read = ReadThroughCache(rest, step, deadline);
  return Merge(early_.Serve(prefetched, step, deadline), std::move(read));
}

Read::State StepReader::ServeAfresh(std::span<const TableKeys> tables, const OpenStep& step,
                                    Deadline deadline) {
  early_.Forget();
  return ReadWithNeighbours(driver_, tables, step, deadline);
}

Read::State StepReader::ReadThroughCache(std::span<const TableKeys> tables, const OpenStep& step,
                                         Deadline deadline) {
  const ReadEpoch::Mark epoch =
      driver_.With([&](const Session& session) { return epoch_.At(session.view()); });
  if (std::exchange(cached_in_, epoch) != epoch) cache_.Clear();
  const RowCache::Reader reader = driver_.With([&](Session& session) {
    return RowCache::Reader{step.member, step.clock, step.bound,
                            session.membership().SavedBelow(step.member),
                            session.view().live_workers()};
  });

  Read::State read{.clock = step.clock, .bound = step.bound};
  std::optional<Freshness> freshness;
  OwnedKeys missing;
  std::vector<RowCache::Found> incomplete;
  for (const TableKeys& table : tables) {
    RowCache::Found found = cache_.Find(table, reader);
    read.values[TableIdOf(table.spec->name())] = found.values.Share();
    if (found.freshness && !AgesGradients(table)) {
      found.freshness->progress = std::numeric_limits<double>::max();
    }
    Include(freshness, found.freshness);
    if (found.missing.empty()) continue;
    missing.AddRows(table, found.missing);
    incomplete.push_back(std::move(found));
  }

  const PendingRead::Answer answer =
      GroupRead(driver_, missing.tables, step.member, step.clock).Wait(deadline);
  for (size_t i = 0; i < incomplete.size(); ++i) {
    cache_.Insert(missing.tables[i], answer.values[i].As<float>(), {step.member, step.clock},
                  answer.replies);
    FillMissing(incomplete[i], answer.values[i].As<float>());
  }
  Include(freshness, FreshnessOf(answer.replies));
  read.freshness = freshness ? *freshness : FreshnessOfView(driver_);
  return read;
}

}  // namespace paceline
