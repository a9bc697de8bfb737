#include "core/protocol/ledger/settings.h"

#include <fmt/core.h>

#include <array>
#include <tuple>

namespace paceline {

pb::Settings DefaultSettings() {
  pb::Settings settings;
  settings.set_min_workers(1);
  settings.set_window(4);
  settings.set_silent_timeout(1);
  settings.set_idle_timeout(10);
  settings.set_stuck_timeout(10);
  settings.set_start_timeout(120);
  settings.set_max_round_delay(1);
  settings.set_rounds_per_clock(2);
  settings.set_replace_timeout(30);
  settings.set_departed_kept(kDepartedKept);
  settings.set_quorum(QuorumOf(settings));
  return settings;
}

double QuorumOf(const pb::Settings& settings) {
  return settings.has_quorum() ? settings.quorum() : 0.8;
}

std::string SettingsError(const pb::Settings& settings) {
  constexpr double kYear = 365 * 86400;
  pb::Settings all = DefaultSettings();
  all.MergeFrom(settings);
  using Limit = std::tuple<const char*, double, double, double>;
  const std::array limits = {
      Limit{"min_workers", all.min_workers(), 1, 1'000'000},
      Limit{"window", all.window(), 1, kMaxWindow},
      Limit{"silent_timeout", all.silent_timeout(), 0.2, kYear},
      Limit{"idle_timeout", all.idle_timeout(), 0.2, kYear},
      Limit{"stuck_timeout", all.stuck_timeout(), 0.2, kYear},
      Limit{"start_timeout", all.start_timeout(), 0.2, kYear},
      Limit{"replace_timeout", all.replace_timeout(), 1, kYear},
      Limit{"max_round_delay", all.max_round_delay(), 0, 60},
      Limit{"rounds_per_clock", all.rounds_per_clock(), 1, 1000},
      Limit{"quorum", all.quorum(), 0, 1},
      Limit{"departed_kept", all.departed_kept(), 0, 10'000},
  };
  for (const auto& [name, value, low, high] : limits) {
    if (value >= low && value <= high) continue;
    return fmt::format("{} must be between {} and {}, not {}", name, low, high, value);
  }
  return "";
}

}  // namespace paceline
