#include "nodes/replica/threaded_host.h"

#include <absl/cleanup/cleanup.h>

#include <cstdlib>
#include <shared_mutex>

namespace paceline {
namespace {

using WriteLock = std::unique_lock<WriterFirstMutex>;
using ReadLock = std::shared_lock<WriterFirstMutex>;

// Nothing is unwound or flushed: the state machine must never hear that the work was done.
[[noreturn]] void StopProcess(const std::exception& cause) {
  spdlog::critical("{}. This replica stops, and has acknowledged nothing that it could not keep",
                   cause.what());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

thread_local ThreadedHost::Deferred* ThreadedHost::turn_ = nullptr;

ThreadedHost::ThreadedHost(const NetworkOptions& options, size_t threads)
    : NetworkHost(options), helpers_("helper", threads - 1), read_("read", threads) {}

void ThreadedHost::TakeTurn(const std::function<void()>& call, Reads reads) {
  Deferred deferred;
  const absl::Cleanup flush = [&] {
    turn_ = nullptr;
    Flush(deferred, reads);
  };
  const std::scoped_lock lock(machine_mutex_);
  turn_ = &deferred;
  call();
}

Parallel ThreadedHost::parallel() { return std::bind_front(&TaskPool::ForEach, &helpers_); }

void ThreadedHost::Stop() {
  network().Stop();
  for (TaskPool* pool : {&read_, &sum_, &log_, &apply_, &chores_, &snapshot_, &helpers_})
    pool->Stop();
}

void ThreadedHost::Send(Peer to, Message message) {
  if (turn_ == nullptr) return NetworkHost::Send(to, std::move(message));
  turn_->sends.emplace_back(to, std::move(message));
}

void ThreadedHost::Run(Lane lane, std::function<void()> work, std::function<void()> done) {
  PACELINE_CHECK(turn_ != nullptr);
  Task task{std::move(work), std::move(done)};
  const auto post = [&](TaskPool& pool, bool exclusive = false) {
    pool.Post([this, exclusive, task = std::move(task)] {
      Perform(task, exclusive ? WriteLock(tables_mutex_) : WriteLock());
    });
  };
  switch (lane) {
    case Lane::kSum:
      return post(sum_);
    case Lane::kLog:
      return post(log_);
    case Lane::kChores:
      return post(chores_);
    case Lane::kSnapshot:
      return post(snapshot_);
    case Lane::kApply:
      return post(apply_, /*exclusive=*/true);
    case Lane::kRead:
      return turn_->reads.push_back(std::move(task));
  }
}

void ThreadedHost::Flush(Deferred& deferred, Reads reads) {
  for (auto& [to, message] : deferred.sends) NetworkHost::Send(to, std::move(message));
  const bool here = reads == Reads::kHereIfFree && deferred.reads.size() == 1;
  for (Task& task : deferred.reads) {
    if (here && tables_mutex_.try_lock_shared()) {
      Perform(task, ReadLock(tables_mutex_, std::adopt_lock));
    } else {
      read_.Post([this, task = std::move(task)] { Perform(task, ReadLock(tables_mutex_)); });
    }
  }
}

template <typename Lock>
void ThreadedHost::Perform(const Task& task, Lock lock) {
  try {
    task.work();
    if (lock) lock.unlock();
    if (task.done) TakeTurn(task.done);
  } catch (const std::exception& failure) {
    StopProcess(failure);
  }
}

}  // namespace paceline
