#pragma once

#include <map>
#include <vector>

#include "core/protocol/client/membership.h"
#include "core/protocol/client/reader.h"
#include "sim/oracle/history.h"

namespace paceline::sim {

// Judges everything that a client is told: each gate that opens, each ticket and each value.
class ClientOracle {
 public:
  // `limited` says that the shards can be full.
  ClientOracle(History& history, bool limited) : history_(history), limited_(limited) {}

  void OnBegin(const OpenStep& step, const pb::LedgerView& view);
  void OnFate(Peer session, const StepFate& fate);
  void OnOutcome(Peer session, uint64_t sequence, const pb::Command& command,
                 const pb::Outcome& outcome);
  void OnPassDone(const std::string& pass, uint64_t items, Version version);

  // A declaration that was refused must never take effect. Another of the same table may.
  struct Refusal {
    std::string table;
    Peer session = 0;
    uint64_t sequence = 0;
  };
  const std::vector<Refusal>& refusals() const { return refusals_; }

  // The oldest version that a read may return, if this worker or an observer starts it now.
  Version FloorFor(Peer worker) { return floors_[worker]; }
  Version FloorForObserver() const { return acknowledged_; }

  void OnRead(const Rows& values, const ReadResult& result, Version floor);
  // The further rules for a read inside a step.
  void OnStepRead(const OpenStep& step, const ReadResult& result);
  void OnSharedCopy(const OpenStep& step, const TableKeys& table, std::span<const float> values,
                    const SharedCopy& copy, Version floor);
  void OnPreview(Peer session, const OpenStep& step, const Rows& values, Version reported,
                 Version floor, bool has_older_parts);
  void OnCachedValue(Peer session, const OpenStep& step, const std::string& table, size_t cell,
                     float value, Version reported);

 private:
  void CheckStepReply(const OpenStep& step, const pb::ReadReply& reply);
  bool CouldBeCached(Peer session, const std::string& table, size_t cell, float value,
                     Version version);

  History& history_;
  bool limited_;
  std::vector<Refusal> refusals_;
  std::map<Peer, std::vector<StepId>> saved_;  // That each session was told of.
  std::map<Peer, Version> floors_;
  Version acknowledged_ = 0;
};

}  // namespace paceline::sim
