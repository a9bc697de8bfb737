// An export is one safetensors file of weights: `NAME` for a dense table, and `NAME.keys` with
// `NAME.values` for a sparse one. An increment has only what differs from an earlier export, and
// `NAME.removed` for the keys that have gone.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "core/model/table_spec.h"
#include "runtime/exports/row_changes.h"

namespace paceline {

inline std::string KeysName(const pb::TableSpec& spec) { return spec.name() + ".keys"; }
inline std::string ValuesName(const pb::TableSpec& spec) { return spec.name() + ".values"; }
inline std::string RemovedName(const pb::TableSpec& spec) { return spec.name() + ".removed"; }

// The header of a table's weights, with no rows yet.
SectionHeader WeightsOf(const pb::TableSpec& spec);

// Tells one state of a model from another, whether it is given whole or as increments.
struct ExportMark {
  uint64_t version = 0;
  std::optional<uint64_t> checksum;  // Of all weights. Format 1 has none.
};

struct ExportOrigin {
  std::string job_id;
  uint64_t history = 0;  // See OriginOf.
};

// After any `paceline lr`. A table that has none here has its declared one.
using LearningRates = std::map<TableId, double>;

// What the file's metadata says.
struct ExportHead {
  ExportMark mark;
  std::optional<ExportMark> since;  // Set in an increment.
  int64_t clock = 0;
  Catalog catalog;           // Every table, changed or not.
  int64_t min_clock = 0;     // The job's minimum. Release 0.3.0 did not record it.
  LearningRates rates = {};  // Likewise.
  int64_t bound = -1;        // Of `clock`. -1 in async, and before release 0.9.0.
  std::map<TableId, std::string> retyped = {};  // A model's buffers, with their types in it.
  // The job and the history whose version has just these weights. Empty for averages, and before
  // release 0.10.0.
  std::optional<ExportOrigin> origin = {};
};

// The tensor with a dense table's exact values. A retyped one has a rounded copy under its own
// name.
std::string DenseName(const ExportHead& head, const pb::TableSpec& spec);

using Metadata = std::map<std::string, std::string>;
Metadata EncodeExportHead(const ExportHead& head);
// Reads every earlier format too. Throws InvalidArgument.
ExportHead DecodeExportHead(const Metadata& metadata);

}  // namespace paceline
