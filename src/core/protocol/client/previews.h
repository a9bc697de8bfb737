#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/protocol/client/job_view.h"
#include "core/protocol/client/row_cache.h"
#include "core/protocol/host.h"

namespace paceline {

// A worker's side of previews. When steps take long to upload, it sends each primary the towers'
// part of a step first, as a hint, and reads what the towers will be with the fleet's hints.
class Previews {
 public:
  struct Answer {
    std::vector<Payload> slices;  // One a shard, or none if a primary had no preview in time.
    Freshness freshness;
  };

  Previews(Host& host, const JobView& job) : host_(host), job_(job) {}

  // Whether the coordinator asks for hints.
  bool wanted() const { return wanted_; }
  // Whether the last step came with them.
  bool in_use() const { return hint_.has_value(); }

  // `hints` has one slice a shard, or none. `suits` is whether the step could have had them.
  void OnPush(const pb::Step& step, std::vector<Payload> hints, bool suits);
  // Call whenever the last step is seen to be still on its way.
  void OnUploading() { upload_ = host_.Now() - pushed_; }
  void OnLockstepClock() { hint_.reset(); }
  void OnView(const pb::View::Fleet& fleet);
  // True if the coordinator should hear that every primary has the hint.
  bool OnMessage(Peer from, Message message);
  void FillBeat(pb::WorkerBeat& beat) const;

  // False if the present wave has no preview, or a primary has not answered the hint. It replaces
  // any earlier read.
  bool StartRead(const std::vector<Payload>& queries);
  std::optional<Answer> TakeRead();

 private:
  struct Read {
    std::vector<Peer> owed_by;  // For each shard, or 0.
    std::vector<Payload> slices;
    std::optional<Freshness> freshness;
    bool failed = false;
    Time deadline;
  };

  void OnReply(Peer from, Message message);

  Host& host_;
  const JobView& job_;
  bool wanted_ = false;
  uint64_t wave_ = 0;
  Duration longest_wait_{};

  std::optional<std::pair<MemberId, Clock>> hint_;
  std::set<Peer> owe_receipts_;
  bool suits_ = false;
  Time pushed_;
  Duration upload_{};
  Duration last_upload_{};

  std::optional<Read> read_;
  uint64_t reads_ = 0;
};

}  // namespace paceline
