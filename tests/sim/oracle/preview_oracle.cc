#include "sim/oracle/preview_oracle.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

namespace paceline::sim {
namespace {

constexpr double kHighestRate = 1.0 / 16;
constexpr double kRounding = 1e-4;
constexpr size_t kLongestTail = 18;

using Amounts = std::vector<double>;  // One for each additive cell.

double UpdateOf(const PushedStep& step, const std::string& table, size_t cell) {
  return step.updates.contains(table) ? step.updates.at(table)[cell] : 0;
}

// That of a sum is the sum of its parts'.
uint64_t Fingerprint(const Amounts& amounts) {
  uint64_t print = 0;
  for (const double amount : amounts)
    print = print * 0x9e3779b97f4a7c15 + static_cast<uint64_t>(amount);
  return print;
}

// All that the last steps can add up to, so that the search can turn back halfway.
struct Tail {
  explicit Tail(std::span<const Amounts> steps) : size(std::min(steps.size() / 2, kLongestTail)) {
    std::vector<uint64_t> prints = {0};
    for (const Amounts& step : steps.last(size)) {
      const uint64_t print = Fingerprint(step);
      for (size_t i = prints.size(); i > 0; --i) prints.push_back(prints[i - 1] + print);
    }
    sums.reserve(prints.size());
    sums.insert(prints.begin(), prints.end());
  }

  size_t size;
  absl::flat_hash_set<uint64_t> sums;
};

// No amount is negative, and `total` is the sum of all the `steps`. The search can be long, so it
// works in place. Amounts are whole numbers, so a failure leaves both exactly as they were.
bool IsSumOfSome(std::span<const Amounts> steps, Amounts& wanted, Amounts& total,
                 const Tail& tail) {
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (wanted[i] < 0 || wanted[i] > total[i]) return false;
  }
  if (steps.empty()) return true;
  if (steps.size() == tail.size && !tail.sums.contains(Fingerprint(wanted))) return false;
  std::ranges::transform(total, steps[0], total.begin(), std::minus{});
  std::ranges::transform(wanted, steps[0], wanted.begin(), std::minus{});
  if (IsSumOfSome(steps.subspan(1), wanted, total, tail)) return true;
  std::ranges::transform(wanted, steps[0], wanted.begin(), std::plus{});
  if (IsSumOfSome(steps.subspan(1), wanted, total, tail)) return true;
  std::ranges::transform(total, steps[0], total.begin(), std::plus{});
  return false;
}

// Gradients are positive, so each can only lower a weight, and by no more than this.
bool CouldBeTrained(double fall, std::span<const PushedStep* const> steps, size_t cell,
                    double slack) {
  double most = 0;
  for (const PushedStep* step : steps) {
    const double gradient = UpdateOf(*step, kWeights, cell);
    if (gradient != 0) most += kHighestRate * std::max(gradient, 1.0);
  }
  return fall >= -slack && fall <= most + slack;
}

// A preview stores its own update in 16 bits too.
double SlackOf(const ReferenceModel& model, size_t cell, float value) {
  const double packing = model.IsPacked(kWeights) ? kOneRounding * std::abs(value) : 0;
  return kRounding + packing + model.Slack(kWeights, cell);
}

bool IsBuiltOn(const History& history, Version version, const Rows& values, ShardIndex shard,
               std::span<const PushedStep* const> owed) {
  const ReferenceModel& model = history.at(version).model;
  std::vector<const PushedStep*> unsaved = history.Unsaved(version);
  std::vector<const PushedStep*> hinted;
  std::ranges::copy_if(owed, std::back_inserter(hinted),
                       [&](const PushedStep* step) { return step->saved_at > version; });
  std::erase_if(unsaved, [&](const PushedStep* it) { return std::ranges::count(hinted, it) > 0; });
  // A preview mostly holds the oldest, so the search takes those first.
  std::ranges::stable_sort(unsaved, {}, &PushedStep::seen_version);
  std::vector<Amounts> steps(unsaved.size());
  Amounts wanted;
  Amounts total;
  for (const auto& [table, cells] : values) {
    for (size_t cell = 0; cell < kCells; ++cell) {
      if (std::isnan(cells[cell])) continue;
      if (ShardOfCell(table, cell, shard.count) != shard.index) continue;
      if (!model.Has(table)) return false;
      const double rise = cells[cell] - model.Value(table, cell);
      if (table == kWeights) {
        if (!hinted.empty()) return false;  // Those steps may have left this row cold.
        if (!CouldBeTrained(-rise, unsaved, cell, SlackOf(model, cell, cells[cell]))) return false;
        continue;
      }
      wanted.push_back(rise);
      for (const PushedStep* step : hinted) wanted.back() -= UpdateOf(*step, table, cell);
      total.push_back(0);
      for (size_t i = 0; i < unsaved.size(); ++i)
        total.back() += steps[i].emplace_back(UpdateOf(*unsaved[i], table, cell));
    }
  }
  return IsSumOfSome(steps, wanted, total, Tail(steps));
}

std::optional<uint32_t> UnsoundShard(const History& history, const Rows& values, Version reported,
                                     uint32_t shards, std::span<const PushedStep* const> owed) {
  for (uint32_t shard = 0; shard < shards; ++shard) {
    Version version = reported;
    while (!IsBuiltOn(history, version, values, {shard, shards}, owed)) {
      if (++version > history.latest()) return shard;
    }
  }
  return std::nullopt;
}

}  // namespace

void RequireSoundPreview(const History& history, const Rows& values, Version reported,
                         std::span<const PushedStep* const> owed) {
  const uint32_t shards = history.ShardsAt(reported);
  const std::optional<uint32_t> shard = UnsoundShard(history, values, reported, shards, owed);
  const uint32_t later = history.ShardsAt(reported + 1);
  Require(!shard || (later != shards && !UnsoundShard(history, values, reported, later, owed)),
          "P2: shard {}'s preview is not version {} and unsaved steps, once each: {}",
          shard.value_or(0), reported, values);
}

}  // namespace paceline::sim
