#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "core/model/round_scale.h"
#include "core/protocol/ledger/ledger.h"
#include "core/protocol/replica/delta_traits.h"

namespace paceline {

// Judges the fleet's squared norm from one shard's hints, by that shard's part in the last rounds.
class NormEstimate {
 public:
  // Takes the shard's part of a committed round's squared norm, and all of it.
  void OnCommit(double own, double all, double share);
  double Of(double hinted, double share) const;

 private:
  double own_ = 0;
  double all_ = 0;
  std::optional<double> least_;  // Of late, for a whole clock.
};

// Clips a preview's waves as their commits will be. A clip that came a clock late would let a swing
// of the weights through, and feed it when it takes the move back. See journal/bursts-of-loss.md.
class PreviewClip {
 public:
  PreviewClip(const Ledger& ledger, const NormEstimate& estimate)
      : traits_(ledger.catalog()), past_(ledger.state().clipping()), estimate_(estimate) {}

  // The factor for the sum of the next wave's hints.
  double Next(const pb::Manifest& steps, const Payload& sum, const RoundScale& scale);

 private:
  DeltaTraits traits_;
  pb::Clipping past_;
  NormEstimate estimate_;
};

}  // namespace paceline
