// Every replica must get the same bits, so this uses only + - * / and sqrt.
#include "core/protocol/ledger/clipping.h"

#include <ranges>

#include "core/protocol/ledger/rules.h"

namespace paceline {
namespace {

constexpr double kTorchEpsilon = 1e-6;  // As in clip_grad_norm_.
constexpr double kAutoTimesRunningNorm = 2;
constexpr double kRunningClocks = 20;
constexpr int kMostRoundsKept = 64;
constexpr double kJump = 2;       // A swing grows by less in a clock,
constexpr double kFarAbove = 10;  // and stays within so many times the limit.
constexpr double kAlike = 2;      // Spikes are of one size if they differ by less.

using Round = pb::Clipping::Round;

// The automatic clip is for swings, which grow from clock to clock. A rare label makes a lone spike
// instead, and to cut each of those would teach the model that the label never comes. So a norm
// that jumps out of a calm passes if one of its size did so before, and fell back at once. See
// journal/rare-norms.md.
bool Jumps(double calm, double norm, double usual_limit) {
  return calm <= usual_limit && norm > usual_limit && norm > kJump * calm;
}

double SpikeAllowed(const pb::Clipping& past, const Round& round) {
  const Round& before = past.rounds(0);  // The label may come in two clocks in a row.
  if (!round.jumped() && !before.jumped()) return 0;
  const double norm = round.jumped() ? round.norm() : std::min(round.norm(), before.norm());
  const auto unlike = std::ranges::upper_bound(past.spikes(), kAlike * norm);
  if (unlike == past.spikes().begin()) return 0;
  return std::min(norm, *std::prev(unlike));
}

void NoteSpike(pb::Clipping& past, double norm) {
  auto& spikes = *past.mutable_spikes();
  const auto octave = [](double value) { return std::ilogb(value); };
  const auto alike = std::ranges::find(spikes, octave(norm), octave);
  if (alike != spikes.end()) {
    *alike = std::max(*alike, norm);
  } else {
    spikes.Add(norm);
    std::ranges::sort(spikes);
  }
}

// The running norm follows clipped norms, and so would take hundreds of clocks to reach gradients
// that stay far above it. If it is young, it has little to go by. Otherwise these may be a few bad
// batches, so it only doubles in each clock.
double CaughtUp(const pb::Clipping& past, const Round& round) {
  double least = round.squared_norm() / round.share();
  for (const Round& it : past.rounds()) least = std::min(least, it.squared_norm() / it.share());
  const double lasting = std::sqrt(least) / kAutoTimesRunningNorm;
  if (lasting <= kFarAbove * past.running_norm()) return past.running_norm();
  if (past.clocks() < kRunningClocks) return lasting;
  return std::min(lasting, past.running_norm() * (1 + round.share()));
}

double ClipFactor(const pb::Manifest& manifest, double norm, double auto_limit) {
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

void Remember(pb::Clipping& past, const Round& round, double usual_limit) {
  auto& rounds = *past.mutable_rounds();
  *rounds.Add() = round;
  int kept = 0;
  for (double held = 0; held < 1 && kept < std::min(rounds.size(), kMostRoundsKept);) {
    held += rounds[rounds.size() - ++kept].share();
  }
  for (const Round& gone : rounds | std::views::take(rounds.size() - kept)) {
    if (gone.jumped() && round.norm() <= usual_limit && gone.norm() > kJump * round.norm())
      NoteSpike(past, gone.norm());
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

double ClipRound(pb::Clipping& past, const pb::Manifest& manifest, const pb::Squares& squares,
                 const RoundScale& scale, uint32_t rules) {
  Round round;
  round.set_share(scale.share);
  round.set_squared_norm(squares.of_means() / (scale.clock_examples * scale.clock_examples) +
                         squares.of_sums());
  // Rounds with no gradient must not wear the running norm down to nothing.
  if (round.squared_norm() == 0 || scale.share == 0) return 1;
  const double norm = NormOfClock(past, round.squared_norm(), scale.share);
  double running_norm = past.running_norm();
  double spike = 0;
  if (rules >= kRulesWithRareNorms) round.set_norm(norm);
  if (rules >= kRulesWithRareNorms && !past.rounds().empty()) {
    running_norm = CaughtUp(past, round);
    round.set_jumped(Jumps(past.rounds(0).norm(), norm, kAutoTimesRunningNorm * running_norm));
    spike = SpikeAllowed(past, round);
  }
  const double usual = kAutoTimesRunningNorm * running_norm;
  const double factor = ClipFactor(manifest, norm, std::max(usual, spike));
  if (!scale.skipped.empty()) return factor;
  past.set_running_norm(running_norm);
  Remember(past, round, usual);
  FollowNorm(past, norm * factor, scale.share);
  return factor;
}

bool IsSound(const pb::Clipping& past) {
  const auto is_amount = [](double value) { return value >= 0 && std::isfinite(value); };
  return is_amount(past.running_norm()) && is_amount(past.clocks()) &&
         std::ranges::all_of(past.spikes(), is_amount) && std::ranges::is_sorted(past.spikes()) &&
         std::ranges::all_of(past.rounds(), [&](const pb::Clipping::Round& round) {
           return is_amount(round.squared_norm()) && is_amount(round.norm()) &&
                  is_amount(round.share()) && round.share() > 0;
         });
}

}  // namespace paceline
