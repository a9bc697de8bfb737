#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "admin/checkpoint/job_access.h"
#include "paceline/paceline.h"
#include "support/cluster_test.h"

namespace paceline {

// Each table's values, for every key that Train can touch.
using Weights = std::map<std::string, std::vector<float>>;

// Trains a table for every optimizer with one worker, "w", whose gradients depend only on the clock
// and on what it reads. So two runs that are in the same state stay equal to the bit.
void Train(const std::string& job, int clocks);
Weights WeightsOf(const std::string& job);

class CheckpointTest : public ClusterTest {
 protected:
  // Another cluster beside the test's own, which ends with the object.
  LocalCluster StartOther(const std::string& name, const ClusterShape& shape) const;
  static JobAccess AccessTo(const std::string& job) { return {job, 60s, "test"}; }
};

}  // namespace paceline
