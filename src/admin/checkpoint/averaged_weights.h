#pragma once

#include <map>

#include "admin/checkpoint/checkpoint.h"
#include "core/model/moving_average.h"

namespace paceline {

// Gives a checkpoint's sections as if no table kept an average, or with averages for weights.
class AveragedWeights {
 public:
  // Throws InvalidArgument if it is to be `averaged`, and the checkpoint has no average.
  AveragedWeights(const Checkpoint& checkpoint, bool averaged);

  void ForEachSection(const VisitSection& visit) const;

 private:
  const Checkpoint* checkpoint_;
  std::map<TableId, MovingAverage> averages_;  // Those that are wanted.
};

}  // namespace paceline
