#include "testing/laggards/slow_spells.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "core/base/hash.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr double kShortestSpellSeconds = 0.001;
constexpr double kLargestDrawnFactor = 20;

// The random choices of one group. Spell i starts somewhere in the i-th period, so the spell that
// covers a moment is found without replaying those before it.
class GroupDraws {
 public:
  GroupDraws(const SlowSpellOptions& options, uint32_t group)
      : seed_(Mix(Mix(options.seed + 1) + group)), period_(options.spell_seconds) {}

  int64_t SpellAt(double time) const {
    if (std::isinf(period_)) return 0;
    auto spell = static_cast<int64_t>(time / period_) + 2;
    while (StartOf(spell) > time) --spell;
    return spell;
  }
  double EndOf(int64_t spell) const { return std::isinf(period_) ? kNever : StartOf(spell + 1); }
  uint32_t VictimOf(int64_t spell, uint32_t racks) const {
    return static_cast<uint32_t>(Draw(kVictim, spell) * racks);
  }
  // A Pareto law of shape 2 has twice its lowest value as its mean.
  double FactorOf(int64_t spell, double mean) const {
    const double drawn = mean / 2 / std::sqrt(1 - Draw(kFactor, spell));
    return std::clamp(drawn, 1.0, std::max(mean, kLargestDrawnFactor));
  }

 private:
  enum Purpose : uint8_t { kPhase, kStart, kVictim, kFactor };

  double Draw(Purpose purpose, int64_t spell) const {
    return UnitInterval(Mix(Mix(seed_ + purpose) + static_cast<uint64_t>(spell)));
  }
  double StartOf(int64_t spell) const {
    return (static_cast<double>(spell) + Draw(kStart, spell) - Draw(kPhase, 0)) * period_;
  }

  uint64_t seed_;
  double period_;
};

void Require(bool condition, const char* message) {
  if (!condition) throw InvalidArgument(message);
}

}  // namespace

SlowSpells::SlowSpells(const SlowSpellOptions& options, uint32_t workers)
    : options_(options), workers_(workers) {
  Require(options.share >= 0 && options.share <= 1, "the slow share must be from 0 to 1");
  Require(options.factor >= 1 && std::isfinite(options.factor), "the slowdown must be at least 1");
  Require(options.spell_seconds >= kShortestSpellSeconds, "slow spells must last 0.001 s or more");
  Require(options.rack >= 1, "a rack must hold at least one worker");
  racks_ = static_cast<uint32_t>((uint64_t{workers} + options.rack - 1) / options.rack);
  if (options.share > 0) {
    groups_ = std::max(1U, static_cast<uint32_t>(std::lround(options.share * racks_)));
  }
}

SlowSpells::Stretch SlowSpells::StretchAt(uint32_t worker, double time) const {
  if (groups_ == 0) return {.slowdown = 1, .end = kNever};
  const uint32_t rack = worker / options_.rack;
  const uint32_t group = rack % groups_;
  const uint32_t racks_in_group = (racks_ - group + groups_ - 1) / groups_;
  const GroupDraws draws(options_, group);
  const int64_t spell = draws.SpellAt(time);
  Stretch stretch{.slowdown = 1, .end = draws.EndOf(spell)};
  if (draws.VictimOf(spell, racks_in_group) == rack / groups_) {
    stretch.slowdown =
        options_.heavy_tailed ? draws.FactorOf(spell, options_.factor) : options_.factor;
  }
  return stretch;
}

double SlowSpells::SlowdownAt(uint32_t worker, double time) const {
  return StretchAt(worker, time).slowdown;
}

double SlowSpells::FinishTime(uint32_t worker, double start, double work) const {
  for (double time = start;;) {
    const Stretch stretch = StretchAt(worker, time);
    const double finish = time + work * stretch.slowdown;
    if (finish <= stretch.end) return finish;
    work -= (stretch.end - time) / stretch.slowdown;
    time = stretch.end;
  }
}

double SlowSpells::IdealWork(double from, double to, uint32_t first, uint32_t count) const {
  double work = 0;
  for (uint32_t worker = first; worker < first + count; ++worker) {
    for (double time = from; time < to;) {
      const Stretch stretch = StretchAt(worker, time);
      work += (std::min(stretch.end, to) - time) / stretch.slowdown;
      time = stretch.end;
    }
  }
  return work;
}

}  // namespace paceline
