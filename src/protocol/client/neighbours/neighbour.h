#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "model/table_spec.h"
#include "protocol/client/row_cache.h"
#include "protocol/client/stager.h"

namespace paceline {

// Dense tables, as the steward read them.
struct SharedCopy {
  std::vector<Bytes> tables;  // None if the worker must read them itself.
  Freshness freshness;
};

// Takes a worker's steps and dense reads to the steward of its host. It keeps each step's slices,
// and stages them itself if there is no steward, or if anybody keeps it waiting.
class Neighbour {
 public:
  using Key = Stager::Key;

  // `beat` sends the session's heartbeat at once.
  Neighbour(Host& host, const JobView& job, Stager& stager, std::function<void()> beat);

  // As a Stager's, for steps.
  void Add(Key key, std::vector<Payload> slices);
  void Remove(Key key);
  bool Staged(Key key) const;
  std::string Refusal(Key key) const;
  // Null unless the step is staged as part of a sum.
  const pb::Group* GroupOf(Key key) const;
  // Whether a step or a copy is with a steward that is making progress.
  bool Transferring() const;

  // None if there is no steward to ask.
  std::optional<uint64_t> StartCopy(std::span<const TableKeys> tables);
  std::optional<SharedCopy> TakeCopy(uint64_t id);
  void CancelCopy(uint64_t id) { copies_.erase(id); }

  void OnSteward(Peer steward);
  void OnSummed(const pb::Summed& summed);
  void OnCopy(Message message);
  void OnHold(const pb::View::Hold& hold);
  void OnPlacement();
  void OnDisconnect(Peer peer);
  void Tick();

 private:
  struct Wait {
    Time since;
    Duration patience;
  };
  struct Offered {
    std::vector<Payload> slices;
    Wait wait;
    std::optional<pb::Summed> summed;
  };
  struct Copy {
    Wait wait;
    std::optional<SharedCopy> answer;
  };

  bool StewardIsWell() const;
  Wait WaitFor(size_t bytes) const;
  void StageAlone(const std::function<bool(Key, const Offered&)>& which);
  void StopWaiting();

  Host& host_;
  const JobView& job_;
  Stager& stager_;
  std::function<void()> beat_;

  Peer steward_ = 0;
  bool steward_owes_ = false;  // A wait ran out, and it has not been heard since.
  Time shun_until_;
  std::map<Key, Offered> offered_;
  std::map<uint64_t, Copy> copies_;
  uint64_t last_copy_ = 0;
};

}  // namespace paceline
