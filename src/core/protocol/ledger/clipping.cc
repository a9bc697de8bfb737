// Every replica must get the same bits, so this uses only + - * / and sqrt.
#include "core/protocol/ledger/clipping.h"

#include <ranges>

namespace paceline {
namespace {

constexpr double kTorchEpsilon = 1e-6;  // As in clip_grad_norm_.
constexpr double kAutoTimesRunningNorm = 2;
constexpr double kRunningClocks = 20;
constexpr int kMostRoundsKept = 64;

void Remember(pb::Clipping& past, double squared_norm, double share) {
  auto& rounds = *past.mutable_rounds();
  pb::Clipping::Round& round = *rounds.Add();
  round.set_squared_norm(squared_norm);
  round.set_share(share);
  int kept = 0;
  for (double held = 0; held < 1 && kept < std::min(rounds.size(), kMostRoundsKept);) {
    held += rounds[rounds.size() - ++kept].share();
  }
  rounds.DeleteSubrange(0, rounds.size() - kept);
}

void FollowNorm(pb::Clipping& past, double clipped_norm, double share) {
  past.set_clocks(std::min(past.clocks() + share, kRunningClocks));
  const double weight = std::min(share / past.clocks(), 1.0);
  past.set_running_norm(past.running_norm() + weight * (clipped_norm - past.running_norm()));
}

}  // namespace

void AddPart(pb::Squares& sum, const pb::Squares& part) {
  sum.set_of_means(sum.of_means() + part.of_means());
  sum.set_of_sums(sum.of_sums() + part.of_sums());
}

// A few workers' mean is far noisier than the fleet's. To clip it as if it were the fleet's would
// hold back just the steps that saw a rare label.
double NormOfClock(const pb::Clipping& past, double squared_norm, double share) {
  for (const pb::Clipping::Round& round : std::views::reverse(past.rounds())) {
    const double taken = std::clamp(1 - share, 0.0, round.share());
    squared_norm += round.squared_norm() * (taken / round.share());
    share += taken;
  }
  return share > 0 ? std::sqrt(squared_norm / share) : 0;
}

double ClipFactor(const pb::Clipping& past, const pb::Manifest& manifest, double norm) {
  const double auto_limit = kAutoTimesRunningNorm * past.running_norm();
  double factor = 1;
  for (const pb::Step& step : manifest.steps()) {
    if (step.clip_norm() > 0) {
      factor = std::min(factor, step.clip_norm() / (norm + kTorchEpsilon));
    } else if (step.clip_norm() == kAutoClip && auto_limit > 0 && norm > auto_limit) {
      factor = std::min(factor, auto_limit / norm);
    }
  }
  return factor;
}

double ClipRound(pb::Clipping& past, const pb::Manifest& manifest, const pb::Squares& squares,
                 const RoundScale& scale) {
  const double squared_norm =
      squares.of_means() / (scale.clock_examples * scale.clock_examples) + squares.of_sums();
  // Rounds with no gradient must not wear the running norm down to nothing.
  if (squared_norm == 0 || scale.share == 0) return 1;
  const double norm = NormOfClock(past, squared_norm, scale.share);
  const double factor = ClipFactor(past, manifest, norm);
  if (!scale.skipped.empty()) return factor;
  Remember(past, squared_norm, scale.share);
  FollowNorm(past, norm * factor, scale.share);
  return factor;
}

bool IsSound(const pb::Clipping& past) {
  const auto is_amount = [](double value) { return value >= 0 && std::isfinite(value); };
  return is_amount(past.running_norm()) && is_amount(past.clocks()) &&
         std::ranges::all_of(past.rounds(), [&](const pb::Clipping::Round& round) {
           return is_amount(round.squared_norm()) && is_amount(round.share()) && round.share() > 0;
         });
}

}  // namespace paceline
