#pragma once

#include <CLI/CLI.hpp>

#include "admin/local_cluster/local_cluster.h"

namespace paceline {

// The options that say what a new job is made with.
void AddShapeOptions(CLI::App& app, ClusterShape& shape);

}  // namespace paceline
