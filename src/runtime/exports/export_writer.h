#pragma once

#include "runtime/exports/export_chain.h"
#include "runtime/exports/known_changes.h"
#include "runtime/storage/file.h"

namespace paceline {

struct ExportSource {
  uint64_t version = 0;
  int64_t clock = 0;
  Catalog catalog;
  // Is called several times. It may give optimizer state and other tables too, which are left out.
  VisitVersion for_each_section;
  int64_t min_clock = 0;
  LearningRates rates = {};
  int64_t bound = -1;
  std::optional<ExportOrigin> origin = {};
  KnownChanges known = {};  // Since the export that an increment builds on.
};

struct Exported {
  uint64_t version = 0;
  uint64_t weights = 0;
  uint64_t removed_rows = 0;
  std::optional<uint64_t> since;
};

// With `earlier`, it writes an increment.
Exported WriteExport(const ExportSource& source, const ExportChain* earlier, const File& file);

}  // namespace paceline
