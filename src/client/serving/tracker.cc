#include "client/serving/tracker.h"

#include <algorithm>

#include "client/catalog.h"
#include "client/read.h"
#include "client/row_listing.h"
#include "core/protocol/ledger/archive_rows.h"
#include "core/protocol/ledger/tables.h"

namespace paceline {
namespace {

constexpr uint32_t kMostWriters = 4;
constexpr int kMixedFetchesPerComplaint = 8;
// For each answer. It is longer than any failover, since giving up wastes what has been fetched.
constexpr Duration kPatience = 30s;

}  // namespace

Tracker::Tracker(const std::string& job, const std::vector<std::string>& tables, bool averaged)
    : observer_(std::make_shared<Observer::State>(job)),
      copy_(std::make_shared<LocalCopy>(observer_->driver.shards(), averaged)),
      writers_("follower", std::min(observer_->driver.shards(), kMostWriters) - 1) {
  for (const std::string& name : tables) wanted_.insert(TableIdOf(name));
}

// After a wait that was cut short, a driver would not wait to release the snapshots.
Tracker::~Tracker() {
  spent_ = nullptr;
  if (held_) held_->rides = false;
  try {
    if (has_asked_for_snapshot_ && observer_->driver.gave_up())
      observer_->driver.Barrier(DeadlineAfter(1s));
  } catch (const Error&) {
    return;
  }
}

uint64_t Tracker::RefusedViews() const {
  return observer_->driver.With([](const Session& session) { return session.refused_views(); });
}

void Tracker::ThrowIfRefused(uint64_t views) const {
  observer_->driver.With([&](const Session& session) {
    if (!session.refusal().empty() && session.refused_views() > views)
      throw Error(session.refusal());
  });
}

Version Tracker::NeededVersion() {
  observer_->driver.Barrier(DeadlineAfter(kPatience));
  return observer_->driver.With(
      [](const Session& session) { return session.view().tables_changed(); });
}

pb::Promotion Tracker::Promotion() const {
  return observer_->driver.With([](const Session& session) { return session.view().promotion(); });
}

// A client knows only the latest tables. None if those are not the tables of that version.
std::optional<Catalog> Tracker::CatalogAt(Version version, LearningRates& rates) {
  return observer_->driver.With([&](const Session& session) -> std::optional<Catalog> {
    Catalog catalog;
    for (const auto& [id, spec] : session.catalog()) {
      if (id == ArchiveTable() || (!wanted_.empty() && !wanted_.contains(id))) continue;
      const pb::TableRecord& record = *session.RecordOf(id);
      if (record.loader() != 0) continue;
      if (record.changed_version() > version) return std::nullopt;
      catalog[id] = spec;
      rates[id] = RateAt(record, kLastClock);
    }
    return catalog;
  });
}

std::optional<Model> Tracker::Advance(Version needed, Duration max_age) {
  pb::PinRequest request;
  request.set_follower(true);
  request.set_at_least(std::max(needed, newest_rows_));
  if (newest_rows_ > published_) max_age = {};
  request.set_max_age_millis(
      std::chrono::duration_cast<std::chrono::milliseconds>(max_age).count());
  if (held_) request.set_base(held_->hold);
  has_asked_for_snapshot_ = true;
  auto snapshot = TakeSnapshot(observer_, request, DeadlineAfter(kPatience));
  const Version version = snapshot->version;
  // A reshard ends a follower's holds.
  if (version <= observer_->driver.With([](const Session& it) { return it.view().resharded_at(); }))
    return std::nullopt;
  LearningRates rates;
  std::optional<Catalog> catalog = CatalogAt(version, rates);
  // An older version's changes would not overwrite all the rows that an unpublished fetch has left.
  if (!catalog || version <= published_ || version < newest_rows_) return std::nullopt;
  if (copy_->averaged()) RequireAverage(*catalog);
  newest_rows_ = version;
  ServedClocks clocks;
  try {
    clocks = Fetch(*catalog, snapshot->base_version, version);
  } catch (const SnapshotLost&) {
    held_ = nullptr;
    throw;
  }
  held_tables_.clear();
  for (const auto& [id, spec] : *catalog) held_tables_.insert(id);
  snapshot->base_after = 0;
  spent_ = std::exchange(held_, std::move(snapshot));
  if (spent_) spent_->base_after = held_->hold;
  first_rest_due_ = !spent_;
  if (newest_rows_ > version) {
    if (++mixed_fetches_ % kMixedFetchesPerComplaint != 0) return std::nullopt;
    throw SnapshotLost(
        "each snapshot is lost while it is fetched, since the servers lack the memory for the rows "
        "that change meanwhile. Raise their memory_mb");
  }
  mixed_fetches_ = 0;
  published_ = version;
  return copy_->Publish(version, clocks, *std::move(catalog), std::move(rates));
}

void Tracker::Tidy() {
  spent_ = nullptr;
  if (std::exchange(first_rest_due_, false)) held_->Tell(/*release=*/false, held_->hold);
  copy_->FreeUnused();
}

ServedClocks Tracker::Fetch(const Catalog& catalog, Version since, Version version) {
  const uint32_t shards = ShardsAt(observer_->driver, version);
  if (copy_->shards() != shards) {  // The models that are published keep the old one.
    copy_ = std::make_shared<LocalCopy>(shards, copy_->averaged());
    held_tables_.clear();
  }
  pb::ListQuery query;
  query.set_since(since);
  query.set_catches_up(true);
  query.set_averaged(copy_->averaged());
  for (const auto& [id, spec] : catalog) {
    pb::ListQuery::Table& table = *query.add_tables();
    table.set_id(id);
    table.set_whole(!held_tables_.contains(id));
  }
  RowListing listing(observer_->driver, std::move(query), version, /*outlasts_reshard=*/false);
  if (listing.shards() != shards) throw SnapshotLost("the job has moved to other shards");
  while (!listing.done()) {
    const std::vector<std::optional<ListedRows>> pages = listing.Next(DeadlineAfter(kPatience));
    for (const std::optional<ListedRows>& listed : pages) {
      if (!listed) continue;
      newest_rows_ = std::max(newest_rows_, listed->page.changed_through());
      for (const TableId table : listed->page.begun()) held_tables_.erase(table);
    }
    writers_.ForEach(pages.size(), [&](size_t shard) {
      const std::optional<ListedRows>& listed = pages[shard];
      if (!listed) return;
      copy_->StartPage(shard, listed->page, catalog);
      for (const Section& section : DecodeSlice(listed->slice)) copy_->Write(shard, section);
    });
  }
  return {listing.minimum(), listing.minimum(), listing.bound()};
}

}  // namespace paceline
