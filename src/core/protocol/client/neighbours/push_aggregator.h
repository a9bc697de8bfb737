#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "core/model/table_spec.h"
#include "core/protocol/client/neighbours/gathering.h"
#include "core/protocol/client/stager.h"

namespace paceline {

// Sums the steps that a host's workers offer, keeps the sum staged, and tells them its group.
class PushAggregator {
 public:
  // `expect_read` is told whom a wave will release, since their steps are staged in time.
  PushAggregator(Host& host, AggregatorHost& aggregator_host, const JobView& job,
                 const Catalog& catalog, Stager& stager,
                 std::function<void(Peer, Stamp wave)> expect_read);

  void OnOffer(Peer from, Message message);
  void OnDisconnect(Peer peer);
  // Call when a receipt completes an item, when the placement changes, and on each tick.
  void Review();

 private:
  using OfferId = std::pair<Stager::Key, uint32_t>;  // With its attempt.
  struct Step {
    Peer from;
    OfferId id;
    Version seen_version = 0;
    Version reshaped_at = 0;
    pb::Cohort cohort;
    std::vector<Payload> slices;  // Until it is in a batch.
  };
  struct Batch {
    pb::Group group;
    std::vector<Step> steps;  // Those that still need it.
    size_t offered_bytes = 0;
    size_t sum_bytes = 0;
    Time since;  // When it was closed, or last announced.
    Version seen_version = 0;
    std::vector<Payload> sums;  // From when they are done until the stager has them.
    bool is_with_stager = false;
    std::optional<Stamp> announced;  // Under this placement.
  };
  struct Offerer {
    std::set<OfferId> seen;  // The latest.
    std::optional<Time> gone;
  };
  using Batches = std::list<std::shared_ptr<Batch>>;

  bool IsNew(Peer from, OfferId id);
  void Accept(Peer from, OfferId id, Message message);
  void Remove(const std::function<bool(const Step&)>& which, bool breaks_group);
  bool KnowsTablesOf(const Step& step) const;
  void Close();
  void Sum(const std::shared_ptr<Batch>& batch);
  void Announce(Batch& batch);
  Batches::iterator Disband(Batches::iterator batch);
  Batches::iterator Drop(Batches::iterator batch);
  void SendNotices();
  void Tell(const std::vector<Step>& steps, pb::Summed summed);

  Host& host_;
  AggregatorHost& aggregator_host_;
  const JobView& job_;
  const Catalog& catalog_;
  Stager& stager_;
  std::function<void(Peer, Stamp)> expect_read_;
  Gathering gathering_;
  std::map<Peer, Offerer> offerers_;
  std::vector<Step> open_;
  Batches batches_;  // Oldest first.
  Time noticed_;
};

}  // namespace paceline
