#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/protocol/client/neighbours/aggregator_list.h"
#include "core/protocol/client/stager.h"

namespace paceline {

// True without any.
bool LieIn(const BufferSource* memory, const std::vector<Payload>& slices);

// A worker's steps on their way through an aggregator. It keeps each step's slices, so that a step
// whose group breaks up can join another, or be staged alone.
class Offers {
 public:
  using Key = Stager::Key;

  // `beat` sends the session's heartbeat at once.
  Offers(Host& host, AggregatorHost* aggregator_host, const JobView& job, Stager& stager,
         AggregatorList& aggregators, std::function<void()> beat);

  // Whether an aggregator would be offered a step now.
  bool Open() const;
  // Only a step that lies in shared memory can be offered. `timing` has the fields of its offers
  // that say how it keeps up with the waves.
  void Add(Key key, StepParts parts, bool is_shared, pb::Offer timing);
  void Remove(Key key);
  // Shortens the step's wait for its neighbours' steps.
  void Hurry(Key key, pb::Offer::Haste haste);
  // Whether it came late, and waits for its host's next sum.
  bool Rides(Key key) const;
  // False for a step that has been given to the stager.
  bool Holds(Key key) const { return steps_.contains(key); }
  // Null unless the step is staged as part of a sum.
  const pb::Group* GroupOf(Key key) const;
  bool Transferring() const;

  void OnSummed(Peer from, const pb::Summed& summed);
  void OnHold(const pb::View::Hold& hold);
  // The job has other servers, for which each step is cut and offered again.
  void OnLayout();
  void OnPlacement();
  void OnAggregatorLost(Peer aggregator);
  std::optional<AggregatorList::Wait> FindOverdue() const;
  // Call when an aggregator has been found, when a receipt completes an item, and on each tick.
  void Dispatch();

 private:
  struct Step {
    StepParts parts;
    uint32_t offers = 0;
    Version seen_version = 0;  // When it was pushed, which says what tables it means.
    Version reshaped_at = 0;
    pb::Offer timing;
    bool rides = false;
    AggregatorList::Wait wait;  // Names no aggregator unless an offer stands.
    std::optional<pb::Summed> summed;
    bool announced = false;  // It has had a `summed` since it was offered.
  };
  using Steps = std::map<Key, Step>;

  Message OfferOf(Key key, uint32_t attempt) const;
  void Disown(Peer aggregator, Key key, uint32_t attempt);
  void Offer(Key key, Step& step, Peer aggregator);
  void SendHaste(Key key, const Step& step);
  void End(Key key, Step& step, pb::Offer::End end);
  void Regroup(Steps::iterator first);

  Host& host_;
  AggregatorHost* aggregator_host_;
  const JobView& job_;
  Stager& stager_;
  AggregatorList& aggregators_;
  std::function<void()> beat_;
  Steps steps_;
  Time rest_until_;
  Time paused_until_;
};

}  // namespace paceline
