#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/protocol/client/job_view.h"
#include "core/protocol/client/neighbours/aggregator_host.h"
#include "core/protocol/host.h"

namespace paceline {

// A host's end of the fast lane. For each wave it sends every primary one sum of its workers'
// hints, and fetches one preview for them all. A worker without neighbours is its own relay.
class PreviewRelay {
 public:
  // `answer_self` takes the replies for this session's own worker.
  PreviewRelay(Host& host, AggregatorHost* aggregator_host, const JobView& job,
               std::function<void(Message)> answer_self);

  void OnHint(Peer from, Message message);
  void OnRequest(Peer from, const pb::Preview::Request& request);
  void OnReply(Peer from, Message message);
  void Tick();

 private:
  struct Hint {
    pb::Step step;
    std::vector<Payload> slices;
  };
  struct Part {
    pb::Preview::Reply::Shard shard;
    Payload slice;
  };

  void SendHints();
  void Ask(const pb::Preview::Request& request);
  void Answer();
  void Share(Payload& slice);

  Host& host_;
  AggregatorHost* aggregator_host_;
  const JobView& job_;
  std::function<void(Message)> answer_self_;

  std::map<Peer, Hint> hints_;  // Not yet sent.
  Version reshaped_at_ = 0;     // Theirs.
  std::set<Peer> expected_;     // They have asked for this wave, and not yet hinted.

  Stamp wave_ = 0;
  Time asked_;
  Time deadline_;
  std::map<uint32_t, Part> parts_;
  std::vector<Peer> waiting_;
};

}  // namespace paceline
