#pragma once

#include <limits>
#include <string_view>

#include "client/driver.h"
#include "client/loads_seen.h"
#include "core/model/slice.h"
#include "paceline/paceline.h"

namespace paceline {

constexpr Clock kLastClock = std::numeric_limits<Clock>::max();

// Declares the table of `start`, which may have no rows. Returns once the table is whole.
// Each of its commands begins as `base`.
void DeclareTable(Driver& driver, LoadsSeen& loads, const TableRows& start, Deadline deadline,
                  const pb::Command& base);

std::vector<TableInfo> ListTables(Driver& driver, Deadline deadline);

// Under the driver's lock. Throws InvalidArgument if the table has been dropped.
const pb::TableRecord& RecordOf(const Session& session, std::string_view name);

// See Worker::table_if_known and Worker::table_epoch.
std::optional<KnownTable> FindKnownTable(Driver& driver, std::string_view name);
Version TableEpoch(Driver& driver);

// These throw InvalidArgument if the job has no such table. The first asks the job, but needs no
// answer for a table that it knows. It waits while the table is loaded.
Table LookUpTable(Driver& driver, std::string_view name, Deadline deadline);
const pb::TableSpec& SpecOf(Driver& driver, const Table& table);
double RateOf(Driver& driver, const Table& table, Clock clock);

}  // namespace paceline
