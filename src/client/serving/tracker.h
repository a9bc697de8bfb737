#pragma once

#include <memory>
#include <optional>
#include <set>

#include "client/observer_state.h"
#include "client/serving/local_copy.h"
#include "core/base/task_pool.h"

namespace paceline {

// Takes a local copy from one snapshot of a job to the next. It keeps the last one open, since that
// is how the replicas know what has changed. If they must give one up during a fetch, they send
// newer rows instead, and the copy is published only once a later fetch has put those right. One
// thread at a time may use it.
class Tracker {
 public:
  // No `tables` means all.
  Tracker(const std::string& job, const std::vector<std::string>& tables, bool averaged);
  ~Tracker();

  // The version that a copy needs, to hold all that has been acknowledged.
  Version NeededVersion();
  // As of the last call of that.
  pb::Promotion Promotion() const;
  // Fetches a snapshot of the `needed` version, or one that is no older than `max_age`, or else the
  // newest that the job can give. None if it must be tried again. After an error it can be, too.
  std::optional<Model> Advance(Version needed, Duration max_age);
  // Frees what is no longer needed, here and on the servers.
  void Tidy();
  void Log(std::string_view text) { observer_->driver.Log(text); }
  // Any thread may ask.
  std::string Obstacle() const { return observer_->driver.Obstacle(); }
  // Likewise. How many views have shown that the job lacks steps which this has seen.
  uint64_t RefusedViews() const;
  // Throws if that is so now, and more than so many views have shown it.
  void ThrowIfRefused(uint64_t views) const;

 private:
  std::optional<Catalog> CatalogAt(Version version, LearningRates& rates);
  ServedClocks Fetch(const Catalog& catalog, Version since, Version version);

  std::shared_ptr<Observer::State> observer_;
  std::set<TableId> wanted_;
  std::shared_ptr<LocalCopy> copy_;
  TaskPool writers_;
  std::shared_ptr<Snapshot::State> held_;  // Null if the next version must come whole.
  std::shared_ptr<Snapshot::State> spent_;
  std::set<TableId> held_tables_;
  Version published_ = 0;
  Version newest_rows_ = 0;  // No row that has been fetched is of a later version.
  int mixed_fetches_ = 0;    // Since the last that could be published.
  bool has_asked_for_snapshot_ = false;
  bool first_rest_due_ = false;  // No spent snapshot is there to say it.
};

}  // namespace paceline
