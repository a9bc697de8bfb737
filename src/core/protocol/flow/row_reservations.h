#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "core/protocol/replica/served_shard.h"
#include "core/protocol/wire/staging_key.h"

namespace paceline {

// Sets room aside for the new rows of each slice, from its admission until it is applied, so that
// slices that race cannot pass a shard's limit together.
class RowReservations {
 public:
  struct Verdict {
    bool fits = false;
    TableId crowded_table = 0;  // If it would fit once enough rows of this one had expired.
  };
  struct Claim {
    StagingKey key;
    Payload slice;
    std::optional<TableId> declares;
    uint64_t limit = 0;
    std::function<void(Verdict)> verdict;
    Growth own_growth;  // Once it is measured.
  };

  RowReservations(ReplicaHost& host, ServedShard& served) : host_(host), served_(served) {}

  // Only a shard near its limit pays for looking keys up, and only then is the verdict late. A
  // slice with no new rows always fits.
  void Reserve(Claim claim);
  // The slice's values are needed no more.
  void KeepOnlyKeys(StagingKey key);
  // The slice is in the tables by this version, or never will be.
  void ReleaseAt(StagingKey key, Version version);
  void OnApplied();

 private:
  struct Reservation {
    Payload slice;  // Empty for a declaration, whose table cannot be looked up yet.
    std::optional<TableId> declares;
    size_t bytes = 0;  // An upper bound, or 0 if `joint_bytes_` covers it.
    std::optional<Version> ends_at;
    uint64_t serial = 0;
  };

  bool Fits(size_t growth, uint64_t limit) const;
  bool IsBeingDeclared(std::optional<TableId> table) const;
  void Accept(const Claim& claim, size_t bytes);
  void Refuse(const Claim& claim, const Growth& growth) const;
  void MeasureJointly();
  void OnJointGrowth(size_t growth, uint64_t last_serial, size_t table_bytes_before);

  ReplicaHost& host_;
  ServedShard& served_;
  std::map<StagingKey, Reservation> reservations_;
  uint64_t serial_ = 0;
  size_t own_bytes_ = 0;
  size_t joint_bytes_ = 0;       // Of several slices, with each new row counted once.
  std::deque<Claim> contested_;  // Each fits alone. The first is being measured with the others.
};

}  // namespace paceline
