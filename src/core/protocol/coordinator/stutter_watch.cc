#include "core/protocol/coordinator/stutter_watch.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "core/base/median.h"

namespace paceline {
namespace {

// With fewer, the others could not take a machine's duties without becoming the last themselves.
constexpr size_t kFewestMachines = 8;
constexpr double kStutterFactor = 2;
constexpr double kHarmlessShare = 0.03;  // Each wake is then under a millisecond late.
constexpr double kBusyLinkShare = 0.1;
constexpr double kWeightOfSpan = 0.2;
// So that one long stall is forgotten before it can make a verdict.
constexpr double kMostOfSpan = 0.25;

void Blend(double& mean, double share) {
  mean += kWeightOfSpan * (std::min(share, kMostOfSpan) - mean);
}

}  // namespace

void StutterWatch::OnMachine(const std::string& name, double stalled_share) {
  Blend(stalled_[name], stalled_share);
}

void StutterWatch::EndSpan(double link_share) {
  Blend(link_share_, link_share);
  const auto shares = std::views::values(stalled_);
  if (!shares.empty()) usually_stalled_ = LowerMedian(std::vector(shares.begin(), shares.end()));
}

bool StutterWatch::Stutters(const std::string& name) const {
  const auto own = stalled_.find(name);
  return stalled_.size() >= kFewestMachines && link_share_ < kBusyLinkShare &&
         own != stalled_.end() && own->second > kStutterFactor * usually_stalled_ + kHarmlessShare;
}

}  // namespace paceline
