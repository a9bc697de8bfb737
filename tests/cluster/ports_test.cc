// What arrives on a node's ports does not end it.
#include <sys/resource.h>

#include <deque>

#include "client/operator.h"
#include "cluster/cli_test.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

class Ports : public CliTest {};

TEST_F(Ports, ClientsLeaveAReplicaFilesOfItsOwn) {
  constexpr rlim_t kOpenFiles = 128;
  StartCluster({.shards = 1, .replicas = 1});
  const LocalNode& replica = cluster().node("shard0-a");
  const pid_t pid = cluster().Pid(replica.name).value();

  // Each of these rounds needs a new segment of the log.
  const std::vector<float> ones(5'000'000, 1);
  Worker worker = connect(job(), "w", 60s);
  const Table table = worker.dense("large", ones.size());
  const auto push = [&] { worker.begin(60s).push({{table, {}, ones}}).wait(60s); };
  push();
  const rlimit limit{kOpenFiles, kOpenFiles};
  ASSERT_EQ(prlimit(pid, RLIMIT_NOFILE, &limit, nullptr), 0);
  std::deque<Operator> clients;
  while (ReadFile(replica.log).find("raise `ulimit -n`") == std::string::npos) {
    ASSERT_LT(clients.size(), 4 * kOpenFiles);
    clients.emplace_back(job()).Survey({replica.ToProto()}, 200ms);
  }
  push();
  push();
  EXPECT_EQ(cluster().Pid(replica.name), pid);
}

}  // namespace
}  // namespace paceline
