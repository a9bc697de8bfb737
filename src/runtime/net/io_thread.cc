#include "runtime/net/io_thread.h"

#include <csignal>
#include <memory>

#include "core/base/start_thread.h"

namespace paceline {

void IoThread::Start(const char* name, OnFailure on_failure) {
  thread_ = StartThread([this, name, on_failure = std::move(on_failure)] {
    sigset_t signals;
    sigfillset(&signals);
    for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGPROF}) sigdelset(&signals, fault);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    pthread_setname_np(pthread_self(), name);
    const auto keep_running = asio::make_work_guard(context_);
    if (!on_failure) {
      context_.run();  // Uncaught, an exception leaves its origin in the core dump.
      return;
    }
    try {
      context_.run();
    } catch (const std::exception& error) {
      on_failure(error);
    }
  });
}

void IoThread::Stop() {
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

void IoThread::After(Duration delay, std::function<void()> task) {
  auto timer = std::make_shared<asio::steady_timer>(context_, delay);
  timer->async_wait([timer, task = std::move(task)](asio::error_code) { task(); });
}

void IoThread::Every(Duration period, std::function<void()> task) {
  After(period, [this, period, task = std::move(task)]() mutable {
    task();
    Every(period, std::move(task));
  });
}

}  // namespace paceline
