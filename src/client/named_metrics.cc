#include "client/named_metrics.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <cmath>

namespace paceline {
namespace {

// Every beat of the worker carries them all.
constexpr size_t kMaxMetrics = 32;
constexpr size_t kMaxMetricNameBytes = 64;
// So that no sum overflows.
constexpr double kMaxMetricValue = 1e100;

void CheckMetric(const std::string& name, double value) {
  if (name.empty() || name.size() > kMaxMetricNameBytes) {
    throw InvalidArgument(fmt::format("a metric's name must have 1 to {} bytes, not {}",
                                      kMaxMetricNameBytes, name.size()));
  }
  if (std::ranges::any_of(name, [](unsigned char c) { return c < ' ' || c == 0x7f; }) ||
      !google::protobuf::internal::IsStructurallyValidUTF8(name)) {
    throw InvalidArgument("a metric's name must be UTF-8 text without control characters");
  }
  if (!(std::abs(value) <= kMaxMetricValue)) {
    throw InvalidArgument(fmt::format(
        "metric '{}' must be finite and within {}, not {}. Leave it out of a step that has none",
        name, kMaxMetricValue, value));
  }
}

}  // namespace

void CheckMetrics(const std::map<std::string, double>& metrics, Driver& driver) {
  if (metrics.empty()) return;
  for (const auto& [name, value] : metrics) CheckMetric(name, value);
  const size_t names = driver.With([&](Session& session) {
    const auto& known = session.membership().totals().metrics();
    return known.size() + std::ranges::count_if(metrics, [&](const auto& each) {
             return !known.contains(each.first);
           });
  });
  if (names > kMaxMetrics) {
    throw InvalidArgument(fmt::format(
        "with this push the worker would have reported {} names of metrics, and the limit is {}. "
        "Use the same names in every step",
        names, kMaxMetrics));
  }
}

}  // namespace paceline
