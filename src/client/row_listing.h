#pragma once

#include <optional>
#include <vector>

#include "client/driver.h"
#include "core/model/listing.h"

namespace paceline {

// Fetches the pages of a pinned version's rows from all shards. Destroying it cancels it.
class RowListing {
 public:
  // Only a snapshot that is not a follower's `outlasts_reshard`.
  RowListing(Driver& driver, pb::ListQuery query, Version pinned, bool outlasts_reshard = true);
  RowListing(const RowListing&) = delete;
  RowListing& operator=(const RowListing&) = delete;
  ~RowListing();

  size_t shards() const { return queries_.size(); }
  bool done() const { return !read_; }
  // The job's minimum clock at that version, once a page has come.
  Clock minimum() const { return minimum_; }
  int64_t bound() const { return bound_; }  // Of that clock.
  // Each shard's next page, if it has one. The pages after those are on their way when it returns.
  // Throws SnapshotLost if no replica has both of the versions.
  std::vector<std::optional<ListedRows>> Next(Deadline deadline);

 private:
  void Ask(std::vector<Payload> queries);

  Driver& driver_;
  pb::ListQuery query_;
  Version pinned_;
  bool outlasts_reshard_;
  std::vector<Payload> queries_;  // The last that were asked.
  Clock minimum_ = 0;
  int64_t bound_ = kAsync;
  std::optional<uint64_t> read_;
};

// Throws InvalidArgument for a dense table.
pb::ListQuery QueryForKeys(const pb::TableSpec& table);
void AppendKeys(const ListedRows& listed, std::vector<uint64_t>& keys);

}  // namespace paceline
