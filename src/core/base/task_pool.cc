#include "core/base/task_pool.h"

#include <pthread.h>

#include <atomic>
#include <latch>
#include <memory>

#include "core/base/start_thread.h"

namespace paceline {
namespace {

// One ForEach. A helper that starts after the call has returned finds no index left.
class Loop {
 public:
  Loop(size_t count, const std::function<void(size_t)>& task)
      : count_(count), task_(task), unfinished_(static_cast<ptrdiff_t>(count)) {}

  void Help() {
    for (size_t i = next_++; i < count_; i = next_++) {
      try {
        task_(i);
      } catch (...) {
        if (!failed_.test_and_set()) failure_ = std::current_exception();
      }
      unfinished_.count_down();
    }
  }

  void Wait() {
    unfinished_.wait();
    if (failure_) std::rethrow_exception(std::move(failure_));
  }

 private:
  const size_t count_;
  const std::function<void(size_t)>& task_;
  std::atomic<size_t> next_ = 0;
  std::latch unfinished_;
  std::atomic_flag failed_;
  std::exception_ptr failure_;
};

}  // namespace

TaskPool::TaskPool(const std::string& name, size_t threads) : size_(threads) {
  for (size_t i = 0; i < threads; ++i) {
    threads_.push_back(StartThread([this](const std::stop_token& stop) { Serve(stop); }));
    pthread_setname_np(threads_.back().native_handle(), name.c_str());
  }
}

void TaskPool::Post(std::function<void()> task) {
  {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  posted_.notify_one();
}

void TaskPool::ForEach(size_t count, const std::function<void(size_t)>& task) {
  const auto loop = std::make_shared<Loop>(count, task);
  for (size_t i = 1; i < count && i <= size_; ++i) Post([loop] { loop->Help(); });
  loop->Help();
  loop->Wait();
}

void TaskPool::Stop() { threads_.clear(); }

void TaskPool::Serve(const std::stop_token& stop) {
  while (true) {
    std::unique_lock lock(mutex_);
    posted_.wait(lock, stop, [this] { return !tasks_.empty(); });
    if (stop.stop_requested()) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace paceline
