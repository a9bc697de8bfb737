#pragma once

#include <algorithm>

#include "core/protocol/client/command_queue.h"
#include "core/protocol/client/job_view.h"

namespace paceline {

// What the job's stops mean to one worker. The ledger counts them, and notes the last member that
// the latest one has reached. Both numbers only grow.
//
// Ranks that decide together each ask for a stop, and a slow one's must not end the loops that the
// others have begun since. So it only extends the stop that has ended its own loop, to any workers
// that have connected meanwhile. Once those loops have saved a step, it might as well be meant for
// them, and the ledger refuses it. A request also counts as a stop that its worker has yet to
// hear of. A monitor's is then refused likewise, and a rank's is not, since it may only be late.
// Every other request is a new stop.
class Stops {
 public:
  Stops(const JobView& job, const CommandQueue& commands) : job_(job), commands_(commands) {}

  void OnFirstJoin(MemberId member) { first_member_ = member; }
  // The worker has asked for a step, whether or not it gets one.
  void OnLoop() {
    has_looped_ = is_rank_ = true;
    Heed();
  }
  // From now on, the stops so far show in the worker's activity.
  void Heed() { heeded_ = Latest(); }

  bool stopped() const { return Latest() > cleared_; }
  bool heeds_stop() const { return heeded_ > cleared_; }
  // For steps. One that overtook the worker's own stop must not have the ledger refuse that.
  uint64_t cleared() const { return std::min(cleared_, job_.ledger.stops()); }
  // That includes a stop of its own that has timed out, and has yet to take effect.
  void Clear() {
    const uint64_t latest = std::max(Latest(), commands_.StopsAskedFor());
    if (latest <= cleared_) return;
    has_looped_ = has_asked_ = false;
    cleared_ = latest;
  }

  pb::Command Request() const {
    const bool is_same = stopped() && has_looped_ && !has_asked_;
    const uint64_t stops = std::max(job_.ledger.stops(), cleared_);
    pb::Command command;
    command.mutable_stop()->set_seen(stops - (is_same ? 1 : 0));
    command.mutable_stop()->set_extends(is_same || !is_rank_);
    return command;
  }
  // A request has been granted, so the next is not for the same stop.
  void OnAsked() { has_asked_ = true; }

 private:
  uint64_t Latest() const {
    const bool is_reached = first_member_ != 0 && first_member_ <= job_.ledger.stopped_member();
    return is_reached ? job_.ledger.stops() : 0;
  }

  const JobView& job_;
  const CommandQueue& commands_;
  MemberId first_member_ = 0;
  uint64_t heeded_ = 0;
  uint64_t cleared_ = 0;
  bool is_rank_ = false;  // It has asked for a step, which a monitor never does.
  // Since it connected, or last cleared a stop.
  bool has_looped_ = false;
  bool has_asked_ = false;
};

}  // namespace paceline
