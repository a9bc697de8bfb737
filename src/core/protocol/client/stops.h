#pragma once

#include <set>
#include <string>

#include "core/base/hash.h"
#include "core/protocol/client/command_queue.h"
#include "core/protocol/client/job_view.h"

namespace paceline {

// What the job's stops mean to one worker. A call reaches the workers that are connected then. Each
// name stops a worker once, whoever calls and however often. Each Clear takes back one stop, so a
// worker that is phases behind ends them one by one. See ledger/stops.h.
class Stops {
 public:
  Stops(const JobView& job, const CommandQueue& commands) : job_(job), commands_(commands) {}

  void OnFirstJoin(MemberId member) { first_member_ = member; }
  void OnView() {
    for (const pb::NamedStop& stop : job_.ledger.named_stops()) {
      if (Reaches(stop.last_member())) names_.insert(stop.name());
    }
    heard_ = job_.ledger.stops();
  }
  void OnPush() { cleared_at_push_ = cleared_; }
  // From now on, the stops so far show in the worker's activity.
  void Heed() { heeded_ = Count(); }

  uint64_t heard() const { return heard_; }
  bool stopped() const { return Count() > cleared_; }
  bool heeds_stop() const { return heeded_ > cleared_; }
  // Whether it has taken no step since its latest stop, cleared or not.
  bool has_stopped_since_push() const { return Count() > cleared_at_push_; }

  // These three include a stop of its own that has timed out, and has yet to take effect.
  bool IsAnyKnown() const { return stopped() || commands_.PendingStop() != nullptr; }
  bool IsFinal() const {
    const pb::Command::Stop* own = commands_.PendingStop();
    return Reaches(job_.ledger.finally_stopped_member()) || (own != nullptr && own->name().empty());
  }
  void Clear() {
    if (const pb::Command::Stop* own = commands_.PendingStop()) names_.insert(HashOf(own->name()));
    if (stopped()) ++cleared_;
  }

  // `name` is empty for a final stop.
  pb::Command Request(std::string name) const {
    pb::Command command;
    command.mutable_stop()->set_name(std::move(name));
    command.mutable_stop()->set_first_member(first_member_);
    return command;
  }

 private:
  bool Reaches(MemberId last) const { return first_member_ != 0 && first_member_ <= last; }
  uint64_t Count() const {
    return names_.size() + (Reaches(job_.ledger.finally_stopped_member()) ? 1 : 0);
  }

  const JobView& job_;
  const CommandQueue& commands_;
  MemberId first_member_ = 0;
  std::set<uint64_t> names_;  // Hashes, of the stops that have reached it.
  uint64_t heard_ = 0;
  uint64_t heeded_ = 0;
  uint64_t cleared_ = 0;
  uint64_t cleared_at_push_ = 0;
};

}  // namespace paceline
