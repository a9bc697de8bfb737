#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "apps/train/click_model.h"
#include "paceline/paceline.h"
#include "testing/laggards/slow_spells.h"

namespace paceline {

enum class ReadPolicy : uint8_t { kAuto, kFresh, kCached, kPrefetched };

struct TrainOptions {
  std::string RowTable() const { return model + ".rows"; }
  std::string TowerTable() const { return model + ".tower"; }
  std::string ColumnTable() const { return model + ".columns"; }
  std::string AuditTable() const { return model + ".audit"; }

  std::string job;
  std::string model = "click";
  std::optional<std::string> reading_before;  // A digest of that which the files were read after.
  std::string worker_prefix;
  uint32_t workers = 4;
  uint64_t batch = 64;
  uint32_t epochs = 1;
  LearningOptions learning;
  bool catch_up = true;
  bool trim = true;
  bool preview = true;
  Bits bits = Bits::kAuto;
  ReadPolicy reads = ReadPolicy::kAuto;
  double step_seconds = 0;  // If positive, a whole batch's compute is padded to last this long.
  SlowSpellOptions spells{.share = 0};
  bool audit = false;  // Count every step and every example in an additive table.
  Timeout timeout = std::chrono::minutes(3);
};

}  // namespace paceline
