#include "support/cluster_test.h"

#include <iostream>

#include "admin/process/poll.h"

namespace paceline {

LocalCluster& ClusterTest::StartCluster(const ClusterShape& shape, LaunchOptions options) {
  LocalCluster& started = cluster_.emplace(LocalCluster::Create(job(), shape, std::move(options)));
  started.Up();
  return started;
}

void ClusterTest::TearDown() {
  constexpr size_t kLines = 25;
  if (!cluster_ || !HasFailure()) return;
  for (const LocalNode& node : cluster_->nodes()) {
    if (node.kind == NodeKind::kEtcd) continue;
    std::cerr << "---- " << node.name << '\n' << LastLogLines(node, kLines) << '\n';
  }
}

Finished ClusterTest::Paceline(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), PacelineProgram());
  arguments.insert(arguments.end(), {"--job", job()});
  return RunToEnd(std::move(arguments));
}

bool Eventually(const std::function<bool()>& condition, Duration timeout) {
  return PollUntil(condition, timeout);
}

}  // namespace paceline
