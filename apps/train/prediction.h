#pragma once

#include <functional>
#include <span>
#include <string>

#include "apps/train/files/columns.h"
#include "apps/train/train_options.h"

namespace paceline {

// Gives each row's chance of a click, in order, all from one version of the job's model. The files
// are read through first, so a bad line gives no result at all.
void Predict(std::span<const std::string> paths, ColumnOptions columns, const TrainOptions& options,
             const std::function<void(double)>& sink);

}  // namespace paceline
