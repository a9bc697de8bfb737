#pragma once

#include <optional>
#include <string>

#include "core/base/hash.h"
#include "core/protocol/client/command_queue.h"
#include "core/protocol/client/job_view.h"

namespace paceline {

// What the job's stops mean to one worker. See ledger/stops.h.
class Stops {
 public:
  Stops(const JobView& job, const CommandQueue& commands) : job_(job), commands_(commands) {}

  void OnFirstJoin(MemberId member) { first_member_ = member; }
  // A stop that was cleared ahead counts as cleared, unless another has come with it.
  void OnView() {
    if (!cleared_ahead_) return;
    const bool has_come =
        Latest() == cleared_ + 1 && job_.ledger.stop_name() == HashOf(*cleared_ahead_);
    if (has_come) ++cleared_;
    if (has_come || commands_.PendingStop() == nullptr) cleared_ahead_.reset();
  }
  void OnPush() { cleared_at_push_ = cleared_; }
  // From now on, the stops so far show in the worker's activity.
  void Heed() { heeded_ = Latest(); }

  bool stopped() const { return Latest() > cleared_; }
  bool heeds_stop() const { return heeded_ > cleared_; }
  // Whether it has taken no step since its latest stop, cleared or not.
  bool has_stopped_since_push() const { return Latest() > cleared_at_push_; }

  // These two include a stop of its own that has timed out, and has yet to take effect.
  bool IsFinal() const {
    const pb::Command::Stop* own = commands_.PendingStop();
    return Reaches(job_.ledger.finally_stopped_member()) || (own != nullptr && own->name().empty());
  }
  void Clear() {
    const pb::Command::Stop* own = commands_.PendingStop();
    if (own != nullptr) cleared_ahead_ = own->name();
    if (own != nullptr || stopped()) cleared_ = job_.ledger.stops();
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
  uint64_t Latest() const {
    return Reaches(job_.ledger.stopped_member()) ? job_.ledger.stops() : 0;
  }

  const JobView& job_;
  const CommandQueue& commands_;
  MemberId first_member_ = 0;
  uint64_t heeded_ = 0;
  uint64_t cleared_ = 0;
  uint64_t cleared_at_push_ = 0;
  std::optional<std::string> cleared_ahead_;  // The name of its own stop, which is on its way.
};

}  // namespace paceline
