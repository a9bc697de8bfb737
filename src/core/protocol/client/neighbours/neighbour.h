#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "core/model/read_plan.h"
#include "core/protocol/client/neighbours/offers.h"

namespace paceline {

// Tables, as the aggregator read them.
struct SharedCopy {
  Payload parts;  // For PickValues. None if the worker must read them itself.
  std::vector<std::optional<pb::ReadReply>> replies;
};

// Takes a worker's steps and reads to the aggregator of its host. If there is none, or if it keeps
// the worker waiting, they go alone.
class Neighbour {
 public:
  using Key = Stager::Key;

  // `beat` sends the session's heartbeat at once.
  Neighbour(Host& host, AggregatorHost* aggregator_host, const JobView& job, Stager& stager,
            std::function<void()> beat);

  // The one that serves this worker, or 0.
  Peer aggregator() const { return aggregators_.InUse(); }
  // Whether a step would now go to an aggregator, if it lay in shared memory.
  bool OffersSteps() const { return offers_.Open(); }
  // As a Stager's, for steps. See Offers for the rest.
  void Add(Key key, StepParts parts, pb::Offer timing);
  void Remove(Key key);
  void Hurry(Key key, pb::Offer::Haste haste) { offers_.Hurry(key, haste); }
  bool Rides(Key key) const { return offers_.Rides(key); }
  // 0 if there is none that is well, or it could not see these slices.
  Peer AggregatorFor(const std::vector<Payload>& slices) const;
  bool Staged(Key key) const;
  std::string Refusal(Key key) const;
  TableId CrowdedTable(Key key) const { return offers_.Holds(key) ? 0 : stager_.CrowdedTable(key); }
  // Null unless the step is staged as part of a sum.
  const pb::Group* GroupOf(Key key) const { return offers_.GroupOf(key); }
  // Whether a step or a copy is with an aggregator that is making progress.
  bool Transferring() const;

  // Whether StartCopy would find an aggregator to ask.
  bool Copies(bool of_rows) const {
    return aggregators_.Best() != 0 && (!of_rows || host_.Now() >= rows_rest_until_);
  }
  // The tables that are sparse have some keys. None if there is no aggregator to ask.
  std::optional<uint64_t> StartCopy(std::span<const TableKeys> tables, MemberId member, Clock clock,
                                    const pb::Cohort& cohort);
  std::optional<SharedCopy> TakeCopy(uint64_t id);
  void CancelCopy(uint64_t id) { copies_.erase(id); }

  // An aggregator of 0 is given nothing more.
  void OnAggregator(Peer aggregator, size_t rank = 0);
  void OnSummed(Peer from, const pb::Summed& summed);
  void OnCopy(Peer from, Message message);
  void OnReceipts() { offers_.Dispatch(); }
  void OnHold(const pb::View::Hold& hold) { offers_.OnHold(hold); }
  void OnLayout() { offers_.OnLayout(); }
  void OnPlacement() { offers_.OnPlacement(); }
  void OnDisconnect(Peer peer);
  void Tick();

 private:
  struct Copy {
    AggregatorList::Wait wait;
    std::optional<SharedCopy> answer;
  };

  bool IsShared(const std::vector<Payload>& slices) const;
  void StopWaitingFor(Peer aggregator);

  Host& host_;
  AggregatorHost* aggregator_host_;
  const JobView& job_;
  Stager& stager_;
  AggregatorList aggregators_;
  Offers offers_;
  std::map<uint64_t, Copy> copies_;
  uint64_t last_copy_ = 0;
  Time rows_rest_until_;
};

}  // namespace paceline
