#include "admin/local_cluster/limits.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <fstream>
#include <string>

#include "paceline/errors.h"
#include "runtime/config/cgroup.h"
#include "runtime/net/process.h"

namespace paceline {
namespace {

constexpr size_t kThreadsPerNode = 12;
constexpr size_t kThreadsPerWorker = 3;
constexpr size_t kSpareFiles = 64;

void Require(size_t needed, size_t allowed, std::string_view what, std::string_view limit) {
  if (needed <= allowed) return;
  throw Error(fmt::format("this needs about {} {}, but {} allows {}; raise it or run fewer nodes",
                          needed, what, limit, allowed));
}

void RequireThreadsUnder(size_t needed, const std::string& file) {
  size_t allowed = 0;
  if (std::ifstream(file) >> allowed) Require(needed, allowed, "threads", file);
}

void RequireThreads(size_t needed) {
  rlimit limit{};
  getrlimit(RLIMIT_NPROC, &limit);
  Require(needed, limit.rlim_cur, "threads", "the process limit (ulimit -u)");
  RequireThreadsUnder(needed, "/proc/sys/kernel/threads-max");
  RequireThreadsUnder(needed, "/proc/sys/kernel/pid_max");

  Require(needed, CgroupThreadLimit().value_or(needed), "threads", "the control group's pids.max");
}

void RequirePorts(size_t needed) {
  size_t first = 0;
  size_t last = 0;
  if (std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first >> last) {
    Require(needed, last - first + 1, "local ports", "net.ipv4.ip_local_port_range");
  }
}

}  // namespace

void RequireRoomFor(size_t nodes, size_t workers) {
  // Everybody connects to each coordinator. Connections to different nodes can share a local port.
  RequireOpenFiles(nodes + workers + kSpareFiles);
  RequirePorts(nodes + workers);
  RequireThreads(nodes * kThreadsPerNode + workers * kThreadsPerWorker);
}

}  // namespace paceline
