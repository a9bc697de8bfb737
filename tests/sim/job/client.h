#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/client/session.h"
#include "sim/job/plan.h"
#include "sim/oracle/client_oracle.h"
#include "sim/world/process.h"

namespace paceline::sim {

// By host group and rank.
using Aggregators = std::map<std::pair<int, size_t>, const Process*>;

// What all clients of one job share.
struct Surroundings {
  World& world;
  Network& network;
  History& history;
  ClientOracle& oracle;
  const Plan& plan;
  std::vector<pb::Node> coordinators;
  Aggregators& aggregators;
};

// A program with a real session, which shows the oracle all that it is told. It runs only once.
class Client : public Hosted<Host>, private AggregatorHost {
 public:
  const Session& session() const { return *session_; }

 protected:
  struct PendingRead {
    uint64_t id = 0;
    std::vector<std::string> tables;
    ReadPlan plan;
    Version floor = 0;
    Version reshaped_at = 0;
  };
  struct Answer {
    Rows values;
    ReadResult result;
  };

  Client(const Surroundings& job, std::string name, Role role, std::string worker_name);

  // Called after every event, as a blocked call would look again.
  virtual void Advance() = 0;
  virtual void OnOutcome(const pb::Outcome& /*outcome*/) {}
  virtual void OnImagePiece(Peer /*from*/, const Message& /*message*/) {}

  void Submit(const pb::Command& command, std::vector<Payload> upload = {});
  // With random initial values, if `upload`.
  void Declare(const pb::TableSpec& spec, bool upload);
  // The history learns what the slices stand for.
  void Upload(const pb::Command& command, std::vector<Payload> slices, const Cells& values);
  bool commands_pending() const { return !commands_.empty(); }

  PendingRead StartRead(std::vector<std::string> tables, std::optional<Clock> clock, Version floor);
  // The answer has no values if one of the tables is gone.
  std::optional<Answer> TakeRead(const PendingRead& read);

  const Surroundings& job_;
  std::optional<Session> session_;
  MemberId reads_as_ = 0;  // The member that began a worker's latest step.
  size_t aggregator_ranks_ = 1;

 private:
  void Boot() override;
  void Halt() override {}
  void OnMessage(Sender from, Message message) override;
  void OnDisconnect(Peer peer) override { session_->OnDisconnect(peer); }
  void OnTick() override;
  void Run(std::function<void()> work, std::function<void()> done) override;
  void Schedule(Duration delay, std::function<void()> event) override {
    After(delay, std::move(event));
  }
  void SeekAggregators(size_t ranks) override {
    aggregator_ranks_ = std::max(aggregator_ranks_, ranks);
  }
  void Wake();

  std::string worker_name_;
  std::map<uint64_t, pb::Command> commands_;
};

}  // namespace paceline::sim
