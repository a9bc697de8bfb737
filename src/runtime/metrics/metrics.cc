#include "runtime/metrics/metrics.h"

#include <prometheus/text_serializer.h>

namespace paceline {

std::string Metrics::Text() const { return prometheus::TextSerializer().Serialize(families_); }

prometheus::ClientMetric& Metrics::Add(prometheus::MetricType type, const std::string& name,
                                       const std::string& help, Labels labels) {
  const std::string full_name = "paceline_" + name;
  if (families_.empty() || families_.back().name != full_name) {
    families_.push_back({full_name, help, type});
  }
  prometheus::ClientMetric& sample = families_.back().metric.emplace_back();
  sample.label = std::move(labels);
  return sample;
}

}  // namespace paceline
