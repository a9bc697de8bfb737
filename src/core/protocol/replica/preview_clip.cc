#include "core/protocol/replica/preview_clip.h"

#include <algorithm>
#include <cmath>

#include "core/protocol/ledger/clipping.h"

namespace paceline {
namespace {

// Both are for a clock.
constexpr double kDecay = 0.5;
constexpr double kRiseOfLeast = 1.1;

}  // namespace

void NormEstimate::OnCommit(double own, double all, double share) {
  if (share == 0 || all == 0) return;
  const double kept = std::pow(kDecay, share);
  own_ = kept * own_ + own;
  all_ = kept * all_ + all;
  least_ = std::min(all / share, least_.value_or(all / share) * std::pow(kRiseOfLeast, share));
}

// Hints lack the cold rows, which can make most of a norm. Their part is steady, so the quietest
// round of late stands for it.
double NormEstimate::Of(double hinted, double share) const {
  return std::max(own_ > 0 ? hinted / own_ * all_ : hinted, least_.value_or(0) * share);
}

double PreviewClip::Next(const pb::Manifest& steps, const Payload& sum, const RoundScale& scale) {
  const double hinted = SquaredNormOf(traits_.SquaresOf(sum), scale);
  return ClipRound(past_, steps, estimate_.Of(hinted, scale.share), scale);
}

}  // namespace paceline
