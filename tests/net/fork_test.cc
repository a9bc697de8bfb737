#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <latch>
#include <thread>

#include "core/base/time.h"
#include "runtime/net/credentials.h"
#include "runtime/net/openssl.h"

namespace paceline {
namespace {

TEST(Fork, WaitsUntilNoThreadIsInsideOpenSsl) {
  std::atomic<bool> inside = true;
  std::latch entered(1);
  const std::jthread user([&] {
    const OpenSslUse use;
    entered.count_down();
    std::this_thread::sleep_for(200ms);  // Time for a fork that does not wait.
    RandomId();                          // One use may lie within another.
    inside = false;
  });
  entered.wait();
  const pid_t child = fork();
  if (child == 0) {
    const uint64_t first = RandomId();
    _exit(inside || RandomId() == first ? EXIT_FAILURE : EXIT_SUCCESS);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace paceline
