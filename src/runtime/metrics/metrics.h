#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <vector>

namespace paceline {

// The figures of one scrape. Names get the prefix `paceline_`.
class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Samples of one name must be added one after another.
  void Gauge(const std::string& name, const std::string& help, auto value, Labels labels = {}) {
    Add(prometheus::MetricType::Gauge, name, help, std::move(labels)).gauge.value =
        static_cast<double>(value);
  }
  void Counter(const std::string& name, const std::string& help, auto value, Labels labels = {}) {
    Add(prometheus::MetricType::Counter, name + "_total", help, std::move(labels)).counter.value =
        static_cast<double>(value);
  }

  // In Prometheus's text format.
  std::string Text() const;

 private:
  prometheus::ClientMetric& Add(prometheus::MetricType type, const std::string& name,
                                const std::string& help, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace paceline
