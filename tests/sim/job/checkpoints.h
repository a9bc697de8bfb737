// The simulated `paceline checkpoint` and `paceline restore --replace`.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/protocol/client/restore_script.h"
#include "sim/job/client.h"

namespace paceline::sim {

struct SavedJob {
  pb::LedgerState ledger;
  std::vector<Payload> pieces;  // Of every shard.
};

// Copies each shard from its primary, and gives a checkpoint up at the first trouble.
class Checkpointer : public Client {
 public:
  Checkpointer(const Surroundings& job, std::deque<SavedJob>& saved)
      : Client(job, "saver", Role::kOperator, ""), saved_(saved) {}

  // Does nothing while one is under way.
  void Take();

 private:
  struct Copy {
    Version version = 0;
    Time deadline;
    pb::Placement sources;
    SavedJob job;
    uint32_t shard = 0;
    uint64_t piece = 0;
  };

  void Advance() override;
  void OnOutcome(const pb::Outcome& outcome) override;
  void OnImagePiece(Peer from, const Message& message) override;
  Peer Source() const;
  void AskForPiece();

  std::optional<Copy> copy_;
  Time asked_at_;
  std::deque<SavedJob>& saved_;
};

// Rolls the job back, and ends once it has or is refused.
class Restorer : public Client {
 public:
  Restorer(const Surroundings& job, std::string name, const SavedJob& saved);

 private:
  void Advance() override;
  void OnOutcome(const pb::Outcome& outcome) override;

  RestoreScript script_;
  bool asked_ = false;
  bool begun_ = false;
  std::deque<std::pair<pb::Command, std::vector<Payload>>> unsent_;
};

}  // namespace paceline::sim
