#include "apps/train/scorer.h"

#include <algorithm>
#include <cmath>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr size_t kBins = 1 << 16;
constexpr double kLogitLimit = 16;

}  // namespace

double LogLoss(double logit, bool clicked) {
  const double against = clicked ? -logit : logit;
  return std::max(against, 0.0) + std::log1p(std::exp(-std::abs(against)));
}

Scorer::Scorer() : bins_(kBins) {}

void Scorer::Add(double logit, bool clicked, double weight) {
  if (!std::isfinite(logit)) throw Error("the model has diverged: try a lower learning rate");
  const double position = (std::clamp(logit / kLogitLimit, -1.0, 1.0) + 1) / 2;
  Bin& bin = bins_[static_cast<size_t>(position * (kBins - 1))];
  (clicked ? bin.clicks : bin.others) += weight;
  loss_ += weight * LogLoss(logit, clicked);
}

Scores Scorer::Result() const {
  double clicks = 0;
  double others = 0;
  double ordered_pairs = 0;
  for (const Bin& bin : bins_) {
    ordered_pairs += bin.clicks * (others + bin.others / 2);
    clicks += bin.clicks;
    others += bin.others;
  }
  Scores scores{.log_loss = loss_ / (clicks + others)};
  if (clicks > 0 && others > 0) scores.auc = ordered_pairs / (clicks * others);
  return scores;
}

}  // namespace paceline
