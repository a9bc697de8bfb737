#pragma once

#include <CLI/CLI.hpp>

#include "admin/local_cluster/local_cluster.h"

namespace paceline {

// The options that say what a new job is made with.
void AddShapeOptions(CLI::App& app, ClusterShape& shape);
// At the interval that the folder has been given, or else by default for a job in memory.
void StartCheckpointsIfDue(LocalCluster& cluster);

}  // namespace paceline
