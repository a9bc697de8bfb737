#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "model/table_spec.h"
#include "protocol/client/neighbours/steward_host.h"
#include "protocol/client/stager.h"

namespace paceline {

// Sums the steps that a host's workers offer within a short window, stages the sum, and tells them
// its group. There its part ends, so from then on nobody depends on it.
class SumSteward {
 public:
  SumSteward(Host& host, StewardHost& steward_host, const JobView& job, const Catalog& catalog,
             Stager& stager);

  void OnOffer(Peer from, Message message);
  void OnDisconnect(Peer peer);
  // Call when a receipt completes an item, and on each tick.
  void Review();

 private:
  struct Offerer {
    Stager::Key last;
    Time expected_until;
  };
  struct Step {
    Peer from;
    Stager::Key key;
  };
  struct Batch {
    std::vector<Step> steps;
    std::vector<std::vector<Payload>> slices;  // By shard.
    Version seen_version = 0;
    std::set<TableId> bf16;
    std::set<TableId> counted;  // For admission.
    std::vector<Payload> sums;
    size_t unsummed = 0;
    Time moved;  // When its neighbours were last told of progress.

    pb::Group group() const;
  };

  Duration Window(size_t bytes) const;
  bool AllHaveOffered() const;
  void Close();
  void Answer(const Batch& batch, bool staged);
  void Tell(const Batch& batch, pb::Summed summed);

  Host& host_;
  StewardHost& steward_host_;
  const JobView& job_;
  const Catalog& catalog_;
  Stager& stager_;
  std::map<Peer, Offerer> offerers_;
  std::shared_ptr<Batch> open_;
  std::vector<std::shared_ptr<Batch>> staging_;
};

}  // namespace paceline
