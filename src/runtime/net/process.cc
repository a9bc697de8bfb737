#include "runtime/net/process.h"

#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "core/base/check.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

sigset_t StopSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

}  // namespace

void RequireOpenFiles(size_t needed) {
  rlimit limit{};
  PACELINE_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_max < needed) {
    throw Error(fmt::format(
        "this process needs {} open files, but its limit is {}: raise it with `ulimit -n`, or with "
        "LimitNOFILE in a systemd unit",
        needed, limit.rlim_max));
  }
}

size_t OpenFileLimit() {
  rlimit limit{};
  PACELINE_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_cur;
}

void LogToStandardError(const std::string& name) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(name, std::make_shared<spdlog::sinks::stderr_sink_mt>()));
}

void BecomeNode(const std::string& name) {
  LogToStandardError(name);
  // Schedulers send a user's signals to every process of a job. Who wants one blocks it, and waits.
  for (const int signal : {SIGPIPE, SIGUSR1, SIGUSR2})
    PACELINE_CHECK(std::signal(signal, SIG_IGN) != SIG_ERR);
  const sigset_t signals = StopSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void WaitForStopSignal() {
  const sigset_t signals = StopSignals();
  int received = 0;
  sigwait(&signals, &received);
}

bool WaitForStopSignal(Duration timeout) {
  const sigset_t signals = StopSignals();
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  return sigtimedwait(&signals, nullptr, &limit) > 0;
}

}  // namespace paceline
