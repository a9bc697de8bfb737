#include "runtime/config/cgroup.h"

#include <gtest/gtest.h>

#include <fstream>

#include "admin/process/process.h"

namespace paceline {
namespace {

class Cgroup : public testing::Test {
 protected:
  void Put(const std::string& file, const std::string& text) const {
    create_directories((root() / file).parent_path());
    std::ofstream(root() / file) << text << '\n';
  }
  const std::filesystem::path& root() const { return folder_.path(); }

 private:
  TempFolder folder_;
};

TEST_F(Cgroup, TakesTheLowestOfMaxAndHighOnTheWayUp) {
  Put("proc/self/cgroup", "0::/a/b:c");
  Put("sys/fs/cgroup/a/b:c/memory.max", "max");
  Put("sys/fs/cgroup/other/memory.max", "1");
  EXPECT_EQ(CgroupMemoryLimit(root()), std::nullopt);
  Put("sys/fs/cgroup/a/memory.max", "900");
  EXPECT_EQ(CgroupMemoryLimit(root()), 900);
  Put("sys/fs/cgroup/a/b:c/memory.high", "700");
  EXPECT_EQ(CgroupMemoryLimit(root()), 700);
  EXPECT_EQ(CgroupThreadLimit(root()), std::nullopt);
}

TEST_F(Cgroup, ReadsVersionOne) {
  Put("proc/self/cgroup", "7:pids:/p\n5:cpu,cpuacct:/\n4:memory:/slurm/job\n0::/");
  Put("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  Put("sys/fs/cgroup/memory/slurm/job/memory.limit_in_bytes", "500");
  Put("sys/fs/cgroup/pids/p/pids.max", "40");
  EXPECT_EQ(CgroupMemoryLimit(root()), 500);
  EXPECT_EQ(CgroupThreadLimit(root()), 40);
}

TEST_F(Cgroup, FindsAContainersGroupAtTheTop) {
  Put("proc/self/cgroup", "4:memory:/docker/0123");
  Put("sys/fs/cgroup/memory/memory.limit_in_bytes", "300");
  EXPECT_EQ(CgroupMemoryLimit(root()), 300);
}

}  // namespace
}  // namespace paceline
