#include "client/step_reader.h"

#include <algorithm>
#include <limits>

#include "core/model/optimizer.h"

namespace paceline {
namespace {

constexpr size_t kMaxPrefetches = 16;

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

bool AgesGradients(const TableKeys& table) {
  return Learns(table.spec->optimizer()) && (table.spec->dim() == 0 || !table.keys.empty());
}

void StepReader::Fetch::Add(const pb::TableSpec* spec, std::vector<uint64_t> table_keys) {
  tables.push_back({spec, keys.emplace_back(std::move(table_keys))});
}

void StepReader::Prefetch(std::span<const TableKeys> tables, const OpenStep& step) {
  // In both cases the next step needs every update before it, so these rows would be wasted.
  if (step.bound == kLockstep || TrainsAlone(driver_, tables)) return;
  FollowTables();
  std::list<Fetch> added(1);
  Fetch& fetch = added.front();
  fetch.request = {step.member, step.clock, /*prefetch=*/true};
  for (const TableKeys& table : tables)
    fetch.Add(table.spec, {table.keys.begin(), table.keys.end()});
  fetch.read.emplace(driver_, fetch.tables, step.member, step.clock);
  prefetches_.splice(prefetches_.end(), added);
  if (prefetches_.size() > kMaxPrefetches) prefetches_.pop_front();
}

bool StepReader::Prefetches(std::span<const TableKeys> tables) const {
  return std::ranges::any_of(tables, [&](const TableKeys& table) {
    const auto has_table = [&](const Fetch& fetch) {
      return std::ranges::count(fetch.tables, table.spec, &TableKeys::spec) > 0;
    };
    return cache_.HasPrefetched(TableIdOf(table.spec->name())) ||
           std::ranges::any_of(prefetches_, has_table);
  });
}

void StepReader::Forget() {
  prefetches_.clear();
  cache_.Clear();
}

// A table that was dropped may be back under the same name.
void StepReader::FollowTables() {
  const Version reshaped_at =
      driver_.With([](const Session& session) { return session.view().reshaped_at(); });
  if (std::exchange(reshaped_at_, reshaped_at) != reshaped_at) Forget();
}

void StepReader::NotePush(const OpenStep& step, std::span<const TableRows> updates) {
  cache_.NotePush(step.member, step.clock, updates);
}

Read::State StepReader::Serve(std::span<const TableKeys> tables, const OpenStep& step, bool cached,
                              Deadline deadline) {
  if (cached || !prefetches_.empty() || cache_.bytes() > 0) FollowTables();
  // Those that this step started are for the next one, and must not hold this one up.
  while (!prefetches_.empty() && prefetches_.front().request.clock < step.clock) {
    try {
      Finish(prefetches_.front(), /*keep=*/true, deadline);
    } catch (const InvalidArgument& refusal) {
      driver_.Log(std::string("a prefetch failed: ") + refusal.what());
    }
    prefetches_.pop_front();
  }
  const bool prefetched = std::ranges::any_of(tables, [&](const TableKeys& table) {
    return cache_.HasPrefetched(TableIdOf(table.spec->name()));
  });
  if (cached || prefetched) return ReadThroughCache(tables, step, cached, deadline);
  return ReadWithNeighbours(driver_, tables, step, deadline);
}

Read::State StepReader::ServeAfresh(std::span<const TableKeys> tables, const OpenStep& step,
                                    Deadline deadline) {
  prefetches_.clear();
  return ReadWithNeighbours(driver_, tables, step, deadline);
}

PendingRead::Answer StepReader::Finish(Fetch& fetch, bool keep, Deadline deadline) {
  PendingRead::Answer answer = fetch.read->Wait(deadline);
  for (size_t i = 0; keep && i < fetch.tables.size(); ++i) {
    cache_.Insert(fetch.tables[i], answer.values[i].As<float>(), fetch.request, answer.replies);
  }
  return answer;
}

Read::State StepReader::ReadThroughCache(std::span<const TableKeys> tables, const OpenStep& step,
                                         bool cached, Deadline deadline) {
  const RowCache::Reader reader = driver_.With([&](const Session& session) {
    const pb::LedgerView& view = session.view();
    return RowCache::Reader{step.member, step.clock, step.bound, view.worker().next_clock(),
                            view.live_workers()};
  });

  Read::State read{.clock = step.clock, .bound = step.bound};
  std::optional<Freshness> freshness;
  Fetch fetch{.request = {step.member, step.clock}};
  std::vector<RowCache::Found> incomplete;
  for (const TableKeys& table : tables) {
    RowCache::Found found = cache_.Find(table, reader, cached);
    read.values[TableIdOf(table.spec->name())] = found.values.Share();
    if (found.freshness && !AgesGradients(table)) {
      found.freshness->progress = std::numeric_limits<double>::max();
    }
    Include(freshness, found.freshness);
    if (found.missing.empty()) continue;
    std::vector<uint64_t> keys;
    if (!table.keys.empty()) {
      for (const size_t row : found.missing) keys.push_back(table.keys[row]);
    }
    fetch.Add(table.spec, std::move(keys));
    incomplete.push_back(std::move(found));
  }

  fetch.read.emplace(driver_, fetch.tables, step.member, step.clock);
  const PendingRead::Answer answer = Finish(fetch, /*keep=*/cached, deadline);
  for (size_t i = 0; i < incomplete.size(); ++i) {
    FillMissing(incomplete[i], answer.values[i].As<float>());
  }
  Include(freshness, FreshnessOf(answer.replies));
  read.freshness = freshness ? *freshness : FreshnessOfView(driver_);
  return read;
}

}  // namespace paceline
