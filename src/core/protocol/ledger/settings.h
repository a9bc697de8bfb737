#pragma once

#include <string>

#include "core/model/size_limits.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

constexpr uint32_t kMaxWindow = 64;
constexpr size_t kMaxCursorBytes = 16 << 10;
constexpr size_t kMaxTables = 4096;
constexpr uint32_t kDepartedKept = 1000;  // Also for a job whose settings lack it.
constexpr int kMaxTunings = kMaxTables;   // In one step.

pb::Settings DefaultSettings();

// Also for a job whose settings lack it.
double QuorumOf(const pb::Settings& settings);

// Names the first setting that is out of range; empty if there is none.
std::string SettingsError(const pb::Settings& settings);

}  // namespace paceline
