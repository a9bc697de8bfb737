#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <optional>

#include "admin/local_cluster/local_cluster.h"

namespace paceline {

// Gives a test a throwaway cluster of real processes. If the test fails, the end of each node's log
// is printed.
class ClusterTest : public testing::Test {
 protected:
  // Returns once the job can take pushes.
  LocalCluster& StartCluster(const ClusterShape& shape = {}, LaunchOptions options = {});
  void TearDown() override;

  LocalCluster& cluster() { return cluster_.value(); }
  std::string job() const { return folder_.path() / "job"; }
  // A place for the test's own files.
  const std::filesystem::path& scratch() const { return folder_.path(); }
  // Runs `paceline <arguments> --job <this job>`.
  Finished Paceline(std::vector<std::string> arguments) const;

 private:
  TempFolder folder_;
  std::optional<LocalCluster> cluster_;
};

// Polls until `condition` holds. False if it still does not at the timeout.
bool Eventually(const std::function<bool()>& condition, Duration timeout = 60s);

}  // namespace paceline
