#pragma once

#include <optional>

#include "core/base/time.h"

namespace paceline {

// Previews cost the servers work, so where one takes half as long as a commit, the fleet may be
// quicker without. Only trying tells. See journal/quicker-previews.md.
class PreviewTrial {
 public:
  // Of the whole fleet, so far.
  struct Totals {
    Time at;
    size_t workers = 0;
    double steps = 0;
    double transfer_seconds = 0;
  };

  // Call as each wave starts for which previews are worth a thought. `commit` is how long a wave's
  // round takes.
  void OnWave(const Totals& totals, Duration commit);
  bool previews() const { return previews_; }

 private:
  // Until then no rows are fetched early.
  static constexpr int kFirstWaves = 32;

  void Judge(double pace, Duration transfer, Duration commit);
  void Wait(int waves);

  bool previews_ = true;
  int waves_to_wait_ = kFirstWaves;  // Before the next spell is timed.
  int waves_timed_ = 0;
  Totals began_;
  std::optional<double> pace_to_beat_;  // While the other way is being tried.
  int lost_trials_ = 0;                 // In a row.
};

}  // namespace paceline
