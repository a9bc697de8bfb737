#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "core/base/block_pool.h"
#include "core/base/stall_meter.h"
#include "core/base/task_pool.h"
#include "core/base/writer_first_mutex.h"
#include "core/protocol/replica/replica_host.h"
#include "runtime/net/network_host.h"

namespace paceline {

// Runs a replica's state machine on real threads. The machine sits behind one mutex, which is never
// held while bytes are checked, summed, written, applied, read or sent.
class ThreadedHost final : public NetworkHost<ReplicaHost> {
 public:
  // Where the reads that a turn starts will run.
  enum class Reads : uint8_t {
    kInPool,
    kHereIfFree,  // Saves waking a thread, but never waits for an apply.
  };

  // `threads` bounds the reads at once, and the threads that share one sum or apply.
  ThreadedHost(const NetworkOptions& options, size_t threads);
  ~ThreadedHost() override { Stop(); }

  // Calls the state machine under its mutex, then sends and reads what it asked for.
  void TakeTurn(const std::function<void()>& call, Reads reads = Reads::kInPool);
  Parallel parallel();
  // Returns once nothing runs.
  void Stop();

  void Send(Peer to, Message message) override;
  void Run(Lane lane, std::function<void()> work, std::function<void()> done) override;
  int64_t FreeMemory() const override { return BlockPool::OfProcess().free_bytes(); }
  Duration TimeStalled() const override { return stalls_.total(); }

 private:
  struct Task {
    std::function<void()> work;
    std::function<void()> done;
  };
  struct Deferred {
    std::vector<std::pair<Peer, Message>> sends;
    std::vector<Task> reads;
  };

  void Flush(Deferred& deferred, Reads reads);
  template <typename Lock>
  void Perform(const Task& task, Lock lock);

  std::mutex machine_mutex_;
  static thread_local Deferred* turn_;  // Set while this thread holds a machine's mutex.
  WriterFirstMutex tables_mutex_;

  StallMeter stalls_;
  TaskPool helpers_;
  TaskPool sum_{"sum", 1};
  TaskPool log_{"log", 1};
  TaskPool apply_{"apply", 1};
  TaskPool chores_{"chores", 1};
  TaskPool snapshot_{"snapshot", 1};
  TaskPool read_;
};

}  // namespace paceline
