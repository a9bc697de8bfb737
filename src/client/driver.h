#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/interrupt.h"
#include "core/model/read_plan.h"
#include "core/protocol/client/session.h"
#include "paceline/paceline.h"
#include "runtime/net/network_host.h"

namespace paceline {

class HostGroup;
struct Job;
struct Load;

// The end of a call's timeout, shared by all of the call's waits.
using Deadline = std::optional<Time>;
Deadline DeadlineAfter(Timeout timeout);

// Runs a Session on the real network and clock, and lets callers block on it. It has two threads:
// one for the coordinators and the tick, and one for the replicas. Every function is thread-safe.
class Driver final : private NetworkHost<> {
 public:
  // `worker_name` is empty for an observer or an operator.
  Driver(const std::string& job, Role role, std::string worker_name = {},
         const WorkerOptions& options = {});
  ~Driver() override;

  // Closes the connections and ends the threads. Waits that are not over throw from then on.
  void Stop();
  bool stopped() const { return stopped_; }

  // `handler` runs under the lock after each view, before any waiter is woken.
  void OnView(std::function<void(Session&)> handler);
  // Likewise, at each of the session's ticks.
  void OnTick(std::function<void(Session&)> handler);

  // Calls `use` under the lock, so it must be brief.
  template <typename Use>
  auto With(Use use) {
    const std::scoped_lock lock(mutex_);
    return use(session_);
  }

  // Returns once `ready` has returned true, or rethrows what it throws. `ready` runs under the lock
  // after each event, on the thread that handled it, so the caller wakes only when it can go on.
  // At the deadline it throws Unavailable, and `what` completes "timed out waiting ...".
  void Await(std::string_view what, Deadline deadline, const std::function<bool(Session&)>& ready,
             bool needs_history = true);
  // For what the caller can do without. It gives up at the deadline, after `patience`, or as soon
  // as no coordinator can be reached, and then returns false.
  bool AwaitIfUp(std::string_view what, Deadline deadline, Duration patience,
                 const std::function<bool(Session&)>& ready);
  // What a wait that timed out now would blame.
  std::string Obstacle();

  // Each read must be ended, finished or not.
  void EndRead(uint64_t id);

  // Throws InvalidArgument if the ledger refuses the command. After a timeout the same call takes
  // up a write where it is, and any other write or a push follows it. A `fingerprint`, if given,
  // tells the same call in place of the command's own.
  pb::Outcome Run(std::string_view what, pb::Command command, Deadline deadline,
                  std::vector<Payload> upload = {}, uint64_t fingerprint = 0);
  // For a command that has been submitted. If this throws, the caller must abandon the command.
  pb::Outcome AwaitOutcome(std::string_view what, uint64_t command, Deadline deadline);
  // Learns a view and a catalog that hold all that has been acknowledged.
  // It also waits until `witness`, if that session is still there, knows what this one does.
  void Barrier(Deadline deadline, Peer witness = 0);
  // Likewise, unless the job is down or does not answer soon.
  void TryBarrier(Deadline deadline);

  // Sends `request` to every node, again and again, until `enough` accepts the latest status or
  // image piece from each node that has answered. One thread at a time may ask.
  using Replies = std::map<Peer, Message>;
  Replies Ask(std::string_view what, const std::vector<pb::Node>& nodes, const Message& request,
              Deadline deadline, const std::function<bool(const Replies&)>& enough);
  void Tell(const pb::Node& node, Message message);
  std::optional<Failure> LastFailure(const pb::Node& node) const {
    return network().LastFailure(PeerOfNode(node.name()));
  }
  bool Unreachable(const pb::Node& node) const;
  Time DueSince(const pb::Node& node) const { return network().DueSince(PeerOfNode(node.name())); }

  // Null unless this client knows the table to be whole. The result lives as long as the driver.
  const pb::TableSpec* FindTable(TableId id);

  // To standard error: standard output belongs to the user's program.
  void Log(std::string_view text) override;

  // Where such a load must lie for neighbours to see it. Null if it is not to go through a group.
  BufferSource* SharedMemoryFor(Load load) const;
  HostGroup* host_group() const { return host_group_.get(); }

  // Of the first view that it had. Use it under the lock.
  Version first_version() const { return first_version_; }
  const SessionConfig& config() const { return config_; }
  // See Session::shards. It needs no lock.
  uint32_t shards() const { return shards_; }
  bool has_links() const { return has_links_; }  // See Job::HasLinks.
  // Whether the last wait that blocked was interrupted or timed out.
  bool gave_up() const { return gave_up_; }

 private:
  struct Waiter {
    const std::function<bool(Session&)>& ready;
    bool needs_history = true;  // A request for a node's status does not.
    bool done = false;
    std::exception_ptr error;
    std::condition_variable wake;
  };

  Driver(const Job& job, Role role, std::string worker_name, const WorkerOptions& options,
         Peer session);

  void Send(Peer to, Message message) override;
  std::unique_ptr<HostGroup> MakeHostGroup(const Job& job, const std::string& name);
  void Handle(const std::function<void(Session&)>& event);
  void Fail(const std::exception& error);
  void OnMessage(Sender from, Message message);
  std::vector<Buffer> TakePlaces(const pb::Envelope& envelope);
  void Poll(Waiter& waiter);
  void FollowViews();
  void PollWaiters();
  void Block(std::string_view what, Deadline deadline, Waiter& waiter,
             std::unique_lock<std::mutex>& lock);
  void ThrowIfTurnedAway() const;
  std::optional<Failure> FailureOfAllCoordinators() const;
  std::string ObstacleUnderLock() const;

  const SessionConfig config_;
  const bool has_links_;
  std::mutex mutex_;
  std::unique_ptr<HostGroup> host_group_;
  Session session_;
  Version first_version_ = 0;
  std::vector<Waiter*> waiters_;
  std::function<void(Session&)> on_view_;
  std::pair<uint64_t, Version> viewed_;  // The session's views and version, when that last ran.
  std::function<void(Session&)> on_tick_;
  Replies replies_;
  std::optional<Error> failure_;
  std::atomic<uint32_t> shards_ = config_.shards;
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> gave_up_ = false;
};

}  // namespace paceline
