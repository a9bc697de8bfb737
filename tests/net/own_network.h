#pragma once

#include <sched.h>
#include <unistd.h>

#include <fstream>

#include "support/cluster_test.h"

namespace paceline {

// Moves this process, which must have one thread, to a network with only loopback and to mounts of
// its own.
inline bool EnterOwnNetwork() {
  const std::string own_user = "0 " + std::to_string(getuid()) + " 1";
  const std::string own_group = "0 " + std::to_string(getgid()) + " 1";
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/uid_map") << own_user;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/gid_map") << own_group;
  return RunToEnd({"ip", "link", "set", "lo", "up"}).exit_code == 0;
}

}  // namespace paceline
