#pragma once

#include "core/protocol/coordinator/client_roster.h"

namespace paceline {

// Measures the fleet as a whole, which is what each worker is judged against.
class FleetGauge {
 public:
  FleetGauge(Host& host, const Ledger& ledger, ClientRoster& clients);

  void Review();

  // 0 if unknown.
  float median_step_seconds() const { return median_step_seconds_; }
  // The same of those that train, but also 0 if there is no fleet to keep up with.
  float pace_seconds() const { return pace_seconds_; }
  // Their median step, which no single outage or stall lengthens. 0 if unknown.
  Duration usual_step() const { return usual_step_; }
  // Their median step with its input, as last known; 0 before that.
  Duration cycle() const { return cycle_; }
  // The lateness that a delay of the whole fleet excuses.
  Duration allowance() const { return allowance_; }

 private:
  void MeasurePace(const std::vector<Client*>& live);
  void MeasureSharedDelay(const std::vector<Client*>& live);

  Host& host_;
  const Ledger& ledger_;
  ClientRoster& clients_;
  Time reviewed_;
  float median_step_seconds_ = 0;
  float pace_seconds_ = 0;
  Duration usual_step_{};
  Duration cycle_{};
  Duration allowance_{};
};

}  // namespace paceline
