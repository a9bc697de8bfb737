#include "cli/node/run_node.h"

#include <algorithm>

#include "job/home.h"
#include "job/own_name.h"

namespace paceline {

int RunNode(const std::string& job_path, const std::string& name,
            const std::function<void(const Job&, const std::string&)>& run) {
  Job job = LoadJob(job_path);
  SecretFor(Role::kNode, job.credentials.secret);  // Refuses weaker ones before any file is made.
  const auto prepare = [&](NodeSpec& node) {
    if (node.name == name) ListenBeyondOwnName(job.credentials, node);
  };
  std::ranges::for_each(job.coordinators, prepare);
  std::ranges::for_each(job.servers, prepare);
  const auto running = MarkAsRunning(job);
  run(job, name);
  return 0;
}

}  // namespace paceline
