#include "client/tunings.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "client/catalog.h"
#include "core/model/optimizer.h"
#include "core/model/table_set.h"
#include "core/protocol/ledger/clipping.h"
#include "core/protocol/ledger/tables.h"

namespace paceline {
namespace {

struct Setting {
  double lr_scale = 1;
  std::optional<double> momentum;
  auto operator<=>(const Setting&) const = default;
};

using Settings = absl::flat_hash_map<std::string, Setting>;

Settings SettingsOf(Driver& driver, const std::vector<Tuning>& tunings) {
  Settings settings;
  for (const Tuning& tuning : tunings) {
    const pb::TableSpec& spec = SpecOf(driver, tuning.table);
    if (const std::string error = ScaleError(tuning.lr_scale); !error.empty()) {
      throw InvalidArgument(fmt::format("table '{}': {}", spec.name(), error));
    }
    CheckTuning(spec, /*lr=*/0, tuning.momentum);
    if (!settings.emplace(spec.name(), Setting{tuning.lr_scale, tuning.momentum}).second) {
      throw InvalidArgument(fmt::format("the push has two tunings for table '{}'", spec.name()));
    }
  }
  return settings;
}

}  // namespace

void ApplyTunings(Driver& driver, Clock clock, const PushOptions& options,
                  std::span<TableRows> rows, StepContents& step) {
  static_assert(kAutoClipNorm == kAutoClip);
  if (!IsClipNorm(options.clip_norm)) {
    throw InvalidArgument(
        fmt::format("clip_norm must be finite and positive, not {}", options.clip_norm));
  }
  Settings settings = SettingsOf(driver, options.tunings);
  // Hundreds of tables share a few settings, and every step's are kept in the round.
  std::map<Setting, std::vector<uint32_t>> groups;
  std::string& pushed = step.tables.emplace();
  driver.With([&](const Session& session) {
    for (TableRows& table : rows) {
      const TableId id = TableIdOf(table.spec->name());
      const uint32_t number = session.TableNumber(id);
      AddTable(pushed, number);
      const Setting& setting = settings[table.spec->name()];
      table.lr = RateAt(*session.RecordOf(id), clock) * options.lr_scale * setting.lr_scale;
      if (setting != Setting{}) groups[setting].push_back(number);
    }
  });
  step.lr_scale = options.lr_scale;
  step.clip_norm = options.clip_norm;
  for (auto& [setting, numbers] : groups) {
    pb::Tuning& tuning = step.tunings.emplace_back();
    tuning.set_first_table(std::ranges::min(numbers));
    for (const uint32_t number : numbers) {
      AddTable(*tuning.mutable_tables(), number - tuning.first_table());
    }
    if (setting.lr_scale != 1) tuning.set_lr_scale(setting.lr_scale);
    if (setting.momentum) tuning.set_momentum(*setting.momentum);
  }
}

}  // namespace paceline
