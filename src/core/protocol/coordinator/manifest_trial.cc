#include "core/protocol/coordinator/manifest_trial.h"

#include <algorithm>
#include <ranges>

namespace paceline {
namespace {

int CountEntries(const pb::Manifest& manifest) {
  return manifest.steps_size() + manifest.departures_size() + manifest.joins_size() +
         manifest.commands_size();
}

// The manifest with only the entries [begin, end), counted in the order that they are applied.
pb::Manifest WithEntries(pb::Manifest manifest, int begin, int end) {
  const auto trim = [&](auto& entries) {
    const int size = entries.size();
    const int last = std::clamp(end, 0, size);
    entries.DeleteSubrange(last, size - last);
    entries.DeleteSubrange(0, std::clamp(begin, 0, last));
    begin -= size;
    end -= size;
  };
  trim(*manifest.mutable_steps());
  trim(*manifest.mutable_departures());
  trim(*manifest.mutable_joins());
  trim(*manifest.mutable_commands());
  return manifest;
}

}  // namespace

std::optional<ManifestTrial::Failure> ManifestTrial::Try(const pb::Manifest& manifest) {
  std::optional<std::string> error = ErrorOf(manifest);
  if (!error) return std::nullopt;
  const auto counts = std::views::iota(0, CountEntries(manifest));
  const auto applies = [&](int count) { return !ErrorOf(WithEntries(manifest, 0, count)); };
  const auto fewest =
      static_cast<int>(std::ranges::partition_point(counts, applies) - counts.begin());
  spare_ = tip_;
  return Failure{*std::move(error), WithEntries(manifest, fewest - 1, fewest)};
}

std::optional<std::string> ManifestTrial::ErrorOf(const pb::Manifest& manifest) {
  if (spare_.round() != tip_.round()) spare_ = tip_;
  try {
    spare_.Apply(manifest);
    return std::nullopt;
  } catch (const std::exception& failure) {
    return failure.what();
  }
}

bool RemoveCulprit(pb::Manifest& manifest, const pb::Manifest& culprit, const std::string& error) {
  if (!culprit.steps().empty()) {
    // The other steps wait for the next round, since they may belong with this one.
    manifest = WithEntries(manifest, 0, 0);
    pb::Departure& death = *manifest.add_departures();
    death.set_member(culprit.steps(0).member());
    death.set_death("its step was refused, as " + error);
    return true;
  }
  if (!culprit.joins().empty()) {
    auto& joins = *manifest.mutable_joins();
    joins.erase(std::ranges::find(joins, culprit.joins(0).session(), &pb::Join::session));
    return true;
  }
  if (culprit.commands().empty() || !culprit.commands(0).refusal().empty()) return false;
  for (pb::Command& command : *manifest.mutable_commands()) {
    if (command.session() == culprit.commands(0).session() &&
        command.sequence() == culprit.commands(0).sequence()) {
      command.set_refusal("the command was refused, as " + error);
    }
  }
  return true;
}

}  // namespace paceline
