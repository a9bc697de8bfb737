#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace paceline {

// Named threads that take tasks from one queue. With one thread, tasks run in order.
class TaskPool {
 public:
  TaskPool(const std::string& name, size_t threads);
  ~TaskPool() { Stop(); }

  void Post(std::function<void()> task);
  // A Parallel. The caller takes its share, so a busy or empty pool costs time but cannot block.
  // Throws what the first failing task threw, once all have ended.
  void ForEach(size_t count, const std::function<void(size_t)>& task);
  // Waits for the running tasks. Queued and later ones never run.
  void Stop();

 private:
  void Serve(const std::stop_token& stop);

  const size_t size_;
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<std::function<void()>> tasks_;
  std::vector<std::jthread> threads_;
};

}  // namespace paceline
