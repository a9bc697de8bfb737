#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/task_pool.h"
#include "client/neighbours/channel.h"
#include "net/io_thread.h"
#include "protocol/client/session.h"

namespace paceline {

// Connects one user's workers on this machine that give the same name. Whichever binds that name's
// abstract socket is their steward, until it ends; the others connect to it.
class HostGroup final : public StewardHost {
 public:
  // Calls its argument under the session's lock.
  using WithSession = std::function<void(const std::function<void(Session&)>&)>;

  HostGroup(std::string_view job_id, std::string_view name, Peer self, WithSession with_session);
  ~HostGroup() override { Stop(); }

  void Start();
  void Stop();

  // To a neighbour, or to this worker itself. The payload must come from shared_memory().
  void Send(Peer to, Message message);

  // None if the address is in neither this worker's arena nor a present neighbour's.
  std::optional<ArenaPlace> PlaceOf(const void* address);

  void Run(std::function<void()> work, std::function<void()> done) override;
  void Schedule(Duration delay, std::function<void()> event) override;
  Parallel parallel() override { return std::bind_front(&TaskPool::ForEach, &*pool_); }
  BufferSource* shared_memory() override { return arena_.get(); }

 private:
  struct Link {
    std::shared_ptr<Channel> channel;
    Readiness readiness;
    Link(IoThread& thread, std::shared_ptr<Channel> opened);
  };

  void FindSteward();
  void Accept();
  bool Open(Descriptor socket);
  void Serve(std::list<Link>::iterator link);
  void Greet(const std::shared_ptr<Channel>& channel);
  void Deliver(Peer from, Message message);

  const std::string address_;
  const Peer self_;
  const WithSession with_session_;
  const std::shared_ptr<Arena> arena_ = std::make_shared<Arena>();

  std::mutex mutex_;
  std::map<Peer, std::shared_ptr<Channel>> channels_;

  std::optional<IoThread> thread_{std::in_place};
  std::list<Link> links_;
  // Only a steward has these.
  Descriptor listener_;
  std::optional<Readiness> arrivals_;
  std::optional<TaskPool> pool_;
};

}  // namespace paceline
